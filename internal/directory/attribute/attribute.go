// Package attribute decides when two spellings are the same attribute name or value.
package attribute

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Clean returns text in Unicode form NFC, trimmed, with one space for each run of white space.
func Clean(text string) string {
	if isASCIIWord(text) {
		return text
	}
	return strings.Join(strings.Fields(norm.NFC.String(text)), " ")
}

// Fold returns a key that is equal for texts that differ only in case, spacing or Unicode form.
func Fold(text string) string {
	if isASCIIWord(text) {
		return strings.ToLower(text)
	}
	return Clean(cases.Fold().String(norm.NFKD.String(text)))
}

// isASCIIWord selects the fast path, which most ids, addresses and numbers take.
func isASCIIWord(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > unicode.MaxASCII })
}

// Spellings chooses one spelling for all texts with the same Fold. The zero value is ready for use.
type Spellings struct {
	byText, byKey map[string]string
}

// Unify returns the Clean form of the first text passed to it that has the Fold of text.
func (s *Spellings) Unify(text string) string {
	if chosen, found := s.byText[text]; found {
		return chosen
	}
	if s.byText == nil {
		s.byText, s.byKey = map[string]string{}, map[string]string{}
	}
	key := Fold(text)
	chosen, found := s.byKey[key]
	if !found {
		chosen = strings.Clone(Clean(text)) // text can be a part of a large string
		s.byKey[key] = chosen
	}
	s.byText[text] = chosen
	return chosen
}
