package directory

import (
	"index/suffixarray"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"gossipmap/internal/directory/attribute"
)

var (
	// These match the text before and after a substring that is only part of a word, as "relay 1" is in "relay 1.5".
	wordPrefixPattern = regexp.MustCompile(`[\pL\pN\pM][._-]?$`)
	wordSuffixPattern = regexp.MustCompile(`^[._-]?[\pL\pN\pM]`)
)

// optOutIndex finds the ids that contain delimiters in the text of an opt-out list. No splitting of a line
// can show where such an id ends, so each id is searched for instead. The zero value is empty.
type optOutIndex struct {
	// suffixes indexes the lines in the form of foldColumns.
	suffixes *suffixarray.Index
	// isComment has an element for each byte of suffixes.
	isComment []bool
	// listedEnds maps an offset to the end of the longest id of the directory that starts there.
	listedEnds map[int]int
}

func newOptOutIndex(lines []string) optOutIndex {
	var folded []byte
	var isComment []bool
	for _, line := range lines {
		content := removeOptOutComment(line)
		addLine := func(line, content string) {
			commentOffset := len(folded) + len(foldColumns(content))
			for folded = append(folded, foldColumns(line)+"\n"...); len(isComment) < len(folded); {
				isComment = append(isComment, len(isComment) >= commentOffset)
			}
		}
		if addLine(line, content); strings.Contains(content, `""`) { // CSV doubles a quote
			addLine(strings.ReplaceAll(line, `""`, `"`), strings.ReplaceAll(content, `""`, `"`))
		}
	}
	return optOutIndex{suffixarray.New(folded), isComment, map[int]int{}}
}

// foldColumns is attribute.Fold, except that it keeps each tab, which ends a column.
func foldColumns(text string) string {
	columns := strings.Split(text, "\t")
	for index, column := range columns {
		columns[index] = attribute.Fold(column)
	}
	return strings.Join(columns, "\t")
}

// findOccurrences returns the offsets outside comments at which id starts as whole words, and its folded length.
// It finds neither an id without a delimiter, which optOutList.contains matches, nor a ticket number.
func (x optOutIndex) findOccurrences(id string) (offsets []int, length int) {
	if x.suffixes == nil {
		return nil, 0
	}
	id = foldColumns(removeObfuscation(id))
	if !strings.ContainsFunc(id, isNameDelimiter) && !strings.ContainsAny(id, "[]") || referenceNumberPattern.FindString(id) == id {
		return nil, 0
	}
	const contextSize = 1 + utf8.UTFMax
	text := x.suffixes.Bytes()
	return slices.DeleteFunc(x.suffixes.Lookup([]byte(id), -1), func(start int) bool {
		end := start + len(id)
		return x.isComment[start] || wordPrefixPattern.Match(text[max(0, start-contextSize):start]) ||
			wordSuffixPattern.Match(text[end:min(len(text), end+contextSize)])
	}), len(id)
}

// addListedID must get every id of the directory before the first call of containsID.
func (x optOutIndex) addListedID(id string) {
	offsets, length := x.findOccurrences(id)
	for _, start := range offsets {
		x.listedEnds[start] = max(x.listedEnds[start], start+length)
	}
}

// containsID reports whether id occurs other than as part of a longer id of the directory.
func (x optOutIndex) containsID(id string) bool {
	offsets, length := x.findOccurrences(id)
	return slices.ContainsFunc(offsets, func(start int) bool {
		for earlier := max(0, start-maxFieldSize); earlier < start; earlier++ {
			if x.listedEnds[earlier] >= start+length {
				return false
			}
		}
		return x.listedEnds[start] <= start+length
	})
}
