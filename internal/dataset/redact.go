package dataset

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"gossipmap/internal/directory/address"
)

const redactedText = "[removed]"

var (
	// peerReferencePattern matches what the mapper's own messages have of a peer: its quoted id, or its original index.
	peerReferencePattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|\b(?:peers?|sink|source) \d+\b`)
	// identifierPattern matches a host name, and a run of letters and digits that can be a part of an id.
	identifierPattern = regexp.MustCompile(`[\pL\pN]\.\pL{2}|[\pL\pN]{5}\d[\pL\pN]|[\pL\pN]\d[\pL\pN]{5}`)
	wordPattern       = regexp.MustCompile(`\S+`)
)

// removePeerReferences takes a message of the mapper.
func removePeerReferences(message string) string {
	return peerReferencePattern.ReplaceAllString(message, redactedText)
}

// containsID reports whether text is an id, or has one between punctuation or spaces.
func (p *pseudonymizer) containsID(text string) bool {
	text = strings.ToLower(text)
	isPunctuation := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	parts := append(strings.FieldsFunc(text, isPunctuation), text, strings.TrimFunc(text, isPunctuation))
	return slices.ContainsFunc(parts, func(part string) bool { return p.isID[part] || p.isID[strings.TrimPrefix(part, "0x")] })
}

// redactOperatorText removes each id of the map, and each word that can be an address or an id.
func (p *pseudonymizer) redactOperatorText(text string) string {
	for id := range p.isID {
		if strings.ContainsFunc(id, unicode.IsPunct) || strings.ContainsFunc(id, unicode.IsSpace) {
			if strings.Contains(strings.ToLower(text), id) {
				text = regexp.MustCompile(`(?i)\S*`+regexp.QuoteMeta(id)+`\S*`).ReplaceAllString(text, redactedText)
			}
		}
	}
	return wordPattern.ReplaceAllStringFunc(text, func(word string) string {
		if address.ContainsIP(word) || identifierPattern.MatchString(word) || p.containsID(word) {
			return redactedText
		}
		return word
	})
}
