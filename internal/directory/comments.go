package directory

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

var (
	// commentPattern matches the start of a trailing comment, and numberSignPattern the exception "node # 5".
	commentPattern    = regexp.MustCompile(`^#+(\s|$)`)
	numberSignPattern = regexp.MustCompile(`^# \d+\s*([,;\t|]|$)`)
	// These match around the # of a comment within a value.
	addressCommentPattern = regexp.MustCompile(`(^|\s|:\d+|^\d+)#|#\s`)
	regionCommentPattern  = regexp.MustCompile(`\s#(\D|$)|^#([^\dA-Z]|$)`) // a spreadsheet writes errors such as #N/A
)

// commentScanner finds the comments of a CSV document that show without the meaning of its columns.
type commentScanner struct {
	separator byte
	// columnCount is the field count of the first row, or 0 before that row.
	columnCount int
	// These describe the current row, which a quoted value can continue over several lines.
	fieldIndex         int
	isQuoted, hasValue bool
}

// removeComments returns text without trailing comments, and without the indentation of comment lines. It keeps the line numbers.
func removeComments(text []byte, separator rune) []byte {
	if !bytes.Contains(text, []byte("#")) {
		return text
	}
	scanner, result := commentScanner{separator: byte(separator)}, make([]byte, 0, len(text)+1)
	for line := range bytes.Lines(text) {
		if trimmed := bytes.TrimSpace(line); !scanner.isQuoted && (len(trimmed) == 0 || isComment(string(trimmed))) {
			result = append(append(result, trimmed...), '\n')
			continue
		}
		if index := scanner.findComment(line); index >= 0 {
			line = slices.Concat(bytes.TrimRight(line[:index], " \t"), []byte("\n"))
		}
		if result = append(result, line...); !scanner.isQuoted {
			if scanner.columnCount == 0 {
				scanner.columnCount = scanner.fieldIndex + 1
			}
			scanner.fieldIndex, scanner.hasValue = 0, false
		}
	}
	return result
}

// findComment returns the index of the comment in line, or -1.
func (s *commentScanner) findComment(line []byte) int {
	for index, c := range line {
		switch {
		case c == '"' && (s.isQuoted || !s.hasValue || index > 0 && line[index-1] == '"'):
			s.isQuoted, s.hasValue = !s.isQuoted, true
		case s.isQuoted:
		case c == s.separator:
			s.fieldIndex, s.hasValue = s.fieldIndex+1, false
		case c == '#' && index > 0 && s.isCommentStart(line[index-1], line[index:]):
			return index
		case c != ' ' && c != '\t':
			s.hasValue = true
		}
	}
	return -1
}

// isCommentStart takes the rest of a line from an unquoted #, and the byte before it.
func (s *commentScanner) isCommentStart(previous byte, rest []byte) bool {
	switch {
	case s.hasValue && previous != ' ' && previous != '\t', !commentPattern.Match(rest):
		return false
	case s.separator == ' ':
		return true
	case !s.hasValue && s.columnCount == 0, numberSignPattern.Match(rest): // a header can have "# of links"
		return false
	default: // in a complete row, only the last column has a comment
		return s.fieldIndex+1 >= s.columnCount || s.fieldIndex+1+bytes.Count(rest, []byte{s.separator}) != s.columnCount
	}
}

// removeRowComment ends row at a # that cannot be data: in an address, a port or a region, or after the last column.
func (m fieldMapping) removeRowComment(paths, row []string) []string {
	for index, value := range row {
		if !strings.Contains(value, "#") {
			continue
		}
		var match []int
		switch {
		case index >= len(paths):
			if value[0] == '#' {
				return row[:index]
			}
		case paths[index] == "":
		case paths[index] == m.pathsByName[nameAddress], paths[index] == m.pathsByName[namePort]:
			match = addressCommentPattern.FindStringIndex(value)
		case paths[index] == m.pathsByName[nameRegion] && (len(row) != len(paths) || index == len(row)-1 || value[0] == '#'): // otherwise later values are data
			match = regionCommentPattern.FindStringIndex(value)
		}
		if match != nil {
			end := match[0] + strings.Index(value[match[0]:], "#")
			return append(row[:index], strings.TrimSpace(value[:end]))
		}
	}
	return row
}
