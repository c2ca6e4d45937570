package directory

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// headerSampleRowCount is the number of rows whose field counts decide where the comment of a header starts.
const headerSampleRowCount = 1000

var (
	headerCommentPattern = regexp.MustCompile(`[ \t]#+(\s|$)`)
	// finalNumberSignPattern matches a last name such as "AS #".
	finalNumberSignPattern = regexp.MustCompile(`^ #\s*$`)
)

// quoteHeader returns text with quoted header names if a # that could start a comment is part of one.
// The header is the first row with keyColumn. columns are all names with a meaning, as results of attribute.Fold.
func quoteHeader(text []byte, keyColumn string, columns []string) []byte {
	reader, header := findHeader(text, keyColumn)
	offset, titleCount, separators := 0, 0, ",;\t|"
	if header != nil {
		separators = strings.Trim(string(reader.Comma), " ") // a name between spaces needs quotes
	}
	for line := range bytes.Lines(text) {
		offset += len(line)
		row, _, _ := readRow(newCSVReader(line)) // a title need not be valid CSV
		if len(row) > 0 && bytes.ContainsRune(line, '#') && (header == nil || slices.Equal(row, header)) {
			for _, separator := range separators {
				names := splitHeader(string(line), text[offset:], separator, columns)
				if len(names) > 1 && slices.Contains(foldNames(names), keyColumn) {
					return replaceHeader(text, line, names, separator)
				}
			}
		}
		if titleCount += min(1, len(row)); titleCount > maxTitleCount || slices.Contains(foldNames(row), keyColumn) {
			break
		}
	}
	return text
}

// splitHeader returns the names in line. It reads past a # only for one of columns, for the values of rows, or if nothing follows.
func splitHeader(line string, rows []byte, separator rune, columns []string) (names []string) {
	end := 0
	for _, match := range append(headerCommentPattern.FindAllStringIndex(line, -1), []int{len(line)}) {
		extended := splitFields(line[:match[0]], separator)
		paths, extendedPaths := foldNames(names), foldNames(extended)
		addsColumn := slices.ContainsFunc(columns, func(column string) bool {
			return column != nameRegion && column != nameAlternates && slices.Contains(extendedPaths, column) && !slices.Contains(paths, column)
		})
		if len(names) == 0 || addsColumn ||
			len(extended) == len(names) && finalNumberSignPattern.MatchString(line[end:]) && line[end-1] != '"' && !slices.Contains(columns, paths[len(paths)-1]) ||
			len(extended) > len(names) && hasExcessFields(rows, separator, len(names)) {
			names, end = extended, match[0]
		}
	}
	return names
}

// hasExcessFields reports whether at least half of the first rows have over columnCount fields, and one has a value there.
func hasExcessFields(rows []byte, separator rune, columnCount int) bool {
	rowCount, excessRowCount, hasValue := 0, 0, false
	for line := range bytes.Lines(rows) {
		fields := splitFields(string(removeComments(line, separator)), separator)
		if len(fields) == 0 || isComment(fields[0]) {
			continue
		}
		if len(fields) > columnCount {
			excessRowCount++
			excess := strings.TrimSpace(strings.Join(fields[columnCount:], ""))
			hasValue = hasValue || excess != "" && !isComment(excess)
		}
		if rowCount++; rowCount == headerSampleRowCount {
			break
		}
	}
	return hasValue && 2*excessRowCount >= rowCount
}

// replaceHeader replaces each line that equals header with the quoted names, if one of them has a #.
func replaceHeader(text, header []byte, names []string, separator rune) []byte {
	quotedNames := make([]string, len(names))
	for index, name := range names {
		quotedNames[index] = `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
	}
	replacement := []byte(strings.Join(quotedNames, string(separator)) + "\n")
	if !bytes.ContainsRune(replacement, '#') {
		return text
	}
	result := make([]byte, 0, len(text)+len(replacement))
	for line := range bytes.Lines(text) {
		if bytes.Equal(bytes.TrimSpace(line), bytes.TrimSpace(header)) {
			line = replacement
		}
		result = append(result, line...)
	}
	return result
}
