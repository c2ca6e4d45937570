package directory

import (
	"bytes"
	"encoding/csv"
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
	// errorValuePattern matches a whole value that a spreadsheet writes for a failed formula.
	errorValuePattern = regexp.MustCompile(`(?i)^#(n/?a|name\?|(div/0|null|num|ref|value|error|spill|calc)!)$`)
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

// rowSource shows how the latest row of reader is written in lines, those of its document.
type rowSource struct {
	reader *csv.Reader
	lines  [][]byte
}

// newRowSource leaves lines empty if text has no #.
func newRowSource(reader *csv.Reader, text []byte) rowSource {
	if !bytes.ContainsRune(text, '#') {
		return rowSource{reader: reader}
	}
	return rowSource{reader, bytes.Split(text, []byte("\n"))}
}

// splitAtField splits the line of the field with index at the start of that field.
func (s rowSource) splitAtField(index int) (before, after []byte) {
	number, column := s.reader.FieldPos(index)
	line := s.lines[number-1]
	offset := min(column-1, len(line))
	return line[:offset], line[offset:]
}

func (s rowSource) isQuoted(index int) bool {
	_, after := s.splitAtField(index)
	return bytes.HasPrefix(after, []byte(`"`))
}

// canContinueComment reports whether the field with index is unquoted and follows a space, as a word of a comment does.
func (s rowSource) canContinueComment(index int) bool {
	before, _ := s.splitAtField(index)
	return bytes.HasSuffix(before, []byte(" ")) && !s.isQuoted(index)
}

// countFields includes the empty fields that readRow removes.
func (s rowSource) countFields() int {
	_, line := s.splitAtField(0)
	return len(splitFields(string(line), s.reader.Comma))
}

// removeRowComment returns row without a comment at an unquoted # that cannot be data: in an address, a port or a region,
// or after the last column. It does not change row, which is the latest of source.
func (m fieldMapping) removeRowComment(paths, row []string, source rowSource) []string {
	for index, value := range row {
		if !strings.Contains(value, "#") || source.isQuoted(index) {
			continue
		}
		isErrorValue := source.reader.Comma != ' ' && errorValuePattern.MatchString(value)
		hasLaterData := index+1 < len(row) && len(row) <= len(paths) && (!source.canContinueComment(index+1) || isErrorValue)
		var match []int
		switch {
		case index >= len(paths):
			if value[0] == '#' {
				return row[:index]
			}
		case paths[index] == "":
		case paths[index] == m.pathsByName[nameAddress], paths[index] == m.pathsByName[namePort]:
			match = addressCommentPattern.FindStringIndex(value)
		case paths[index] == m.pathsByName[nameRegion] && !hasLaterData &&
			(index == len(paths)-1 || value[0] == '#' || len(row) != len(paths) && source.countFields() != len(paths)):
			match = regionCommentPattern.FindStringIndex(value)
		}
		if match != nil {
			row = slices.Clone(row)
			if row[index] = strings.TrimSpace(value[:match[0]+strings.Index(value[match[0]:], "#")]); !hasLaterData {
				return row[:index+1]
			}
		}
	}
	return row
}
