package directory

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"gossipmap/internal/directory/attribute"
)

const (
	maxTitleCount = 4
	// maxColumnShift bounds the work for a row with excess fields.
	maxColumnShift = 16
)

var (
	// defaultColumns are the columns of a CSV document without a header.
	defaultColumns = []string{nameID, nameAddress, nameRegion}
	// jsonStartPattern does not match a row that starts with an IPv6 address.
	jsonStartPattern  = regexp.MustCompile(`^(\{|\[([^0-9a-fA-F:]|$))`)
	quotedTextPattern = regexp.MustCompile(`"[^"]*"`)
	// commentedRowPattern matches a row of several fields, and its trailing comment.
	commentedRowPattern = regexp.MustCompile(`^(.*?[,;| \t].*?\S)\s+#+[\s\pL].*`)
)

// isComment also accepts the "sep=" line that spreadsheets write.
func isComment(line string) bool {
	return strings.HasPrefix(line, "#") || strings.HasPrefix(line, "sep=")
}

// detectSeparator returns the separator that is most frequent in the first row.
func detectSeparator(text []byte) rune {
	for line := range bytes.Lines(text) {
		if row := string(bytes.TrimSpace(line)); row != "" && !isComment(strings.TrimPrefix(row, `"`)) {
			if row = commentedRowPattern.ReplaceAllString(quotedTextPattern.ReplaceAllString(row, "x"), "$1"); !strings.ContainsAny(row, ",;\t|") {
				return ' '
			}
			return slices.MaxFunc([]rune(",;\t|"), func(a, b rune) int { return strings.Count(row, string(a)) - strings.Count(row, string(b)) })
		}
	}
	return ','
}

func newCSVReader(text []byte) *csv.Reader {
	separator := detectSeparator(text)
	reader := csv.NewReader(bytes.NewReader(removeComments(text, separator)))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = separator, '#', -1
	reader.TrimLeadingSpace = reader.Comma != '\t'    // it would merge an empty field with the next
	reader.LazyQuotes = unicode.IsSpace(reader.Comma) // programs that write such columns escape nothing
	return reader
}

func (b *listingBuilder) addCSV(text []byte) error {
	if !b.mapping.isPositional() {
		text = quoteHeader(text, b.mapping.pathsByName[nameAddress], slices.Collect(maps.Values(b.mapping.pathsByName)))
	}
	reader, header, paths, err := b.readHeader(text)
	keyPaths := []string{b.mapping.pathsByName[nameID], b.mapping.pathsByName[nameAddress]}
	ambiguities := findAmbiguousRows(text, reader.Comma, header, keyPaths)
	b.entryCount += len(ambiguities)
	for _, line := range slices.Sorted(maps.Keys(ambiguities)) {
		b.skipEntry("line", line, ambiguities[line])
	}
	if number := 0; len(ambiguities) > 0 {
		for line := range strings.Lines(string(text)) {
			if number++; ambiguities[number] != nil {
				b.matchSkippedRow(paths, splitLine(line, reader.Comma))
			}
		}
	}
	for source := newRowSource(reader, text); err == nil; {
		row, line, readErr := readRow(reader)
		if row == nil {
			return readErr
		}
		for len(paths) < len(row) && b.mapping.isPositional() {
			paths = append(paths, strconv.Itoa(len(paths)))
		}
		if ambiguities[line] == nil && !slices.Equal(row, header) { // concatenated files repeat the header
			err = b.addRow(line, paths, row, source)
		}
	}
	return err
}

// findAmbiguousRows returns, by line number, why a row below header has two readings.
// Each error continues the sentence "line 5". keyPaths are the required columns.
func findAmbiguousRows(text []byte, separator rune, header, keyPaths []string) map[int]error {
	if header == nil {
		return nil
	}
	keyIndex := slices.IndexFunc(foldNames(header), func(path string) bool { return slices.Contains(keyPaths, path) })
	ambiguities, number, isBelowHeader := map[int]error{}, 0, false
	for line := range strings.Lines(string(text)) {
		content, _, _ := strings.Cut(line, " #")
		switch number++; {
		case !isBelowHeader:
			row, _, _ := readRow(newCSVReader([]byte(line))) // a title need not be valid CSV
			isBelowHeader = slices.Equal(row, header)
		case strings.HasPrefix(strings.TrimSpace(line), "#"):
			if keyIndex > 0 && !strings.HasPrefix(strings.TrimSpace(line), "# ") && len(splitLine(line, separator)) > keyIndex {
				ambiguities[number] = errors.New("starts with #: quote its first value, or put a space after the # of a comment")
			}
		case separator == ' ' && strings.Contains(" "+strings.TrimRight(content, " \n"), "  "):
			if count := len(splitLine(string(removeComments([]byte(line), separator)), separator)); count < len(header) {
				ambiguities[number] = fmt.Errorf(`has %d of %d fields and consecutive spaces: write an empty field as ""`, count, len(header))
			}
		}
	}
	return ambiguities
}

func splitLine(line string, separator rune) []string {
	return splitFields(strings.TrimSpace(line), separator)
}

// splitFields also returns the empty fields that tabs enclose at the ends of line.
func splitFields(line string, separator rune) []string {
	reader := csv.NewReader(strings.NewReader(strings.Trim(line, " \n")))
	reader.Comma, reader.TrimLeadingSpace, reader.LazyQuotes = separator, separator != '\t', true
	row, _ := reader.Read() // readRow reports invalid CSV
	return row
}

// readHeader returns a reader of the rows after any titles and header, and the path of each column.
func (b *listingBuilder) readHeader(text []byte) (reader *csv.Reader, header, paths []string, err error) {
	if b.mapping.isPositional() {
		return newCSVReader(text), nil, nil, nil
	}
	idPath, addressPath := b.mapping.pathsByName[nameID], b.mapping.pathsByName[nameAddress]
	if reader, header = findHeader(text, addressPath); slices.Contains(foldNames(header), idPath) || header != nil && idPath == firstAddressPath {
		return reader, header, foldNames(header), nil
	}
	reader = newCSVReader(text)
	row, line, err := readRow(reader)
	row = b.mapping.removeRowComment(defaultColumns, row, newRowSource(reader, text))
	if err == nil && (header != nil || len(b.Fields) > 0 || len(row) > len(defaultColumns) || len(row) > 1 && !strings.Contains(row[1], ":")) {
		err = fmt.Errorf("line %d has %d fields, expected a header with the columns %s and %s, or a row of id, address and region; "+
			"--directory-fields can name other columns", line, len(row), idPath, addressPath) // the row can have an address or a credential
	}
	return newCSVReader(text), nil, defaultColumns, err
}

// findHeader returns the first row with the given column, after at most maxTitleCount other
// rows, and a reader of the later rows. Both are nil if there is no such row.
func findHeader(text []byte, column string) (*csv.Reader, []string) {
	offset, titleCount := 0, 0
	for line := range bytes.Lines(text) {
		row, _, _ := readRow(newCSVReader(line)) // a title need not be valid CSV
		if slices.Contains(foldNames(row), column) {
			blankLines := bytes.Repeat([]byte("\n"), bytes.Count(text[:offset], []byte("\n"))) // they keep the line numbers
			reader := newCSVReader(append(blankLines, text[offset:]...))
			_, _, _ = readRow(reader) // it equals row
			return reader, row
		}
		if offset, titleCount = offset+len(line), titleCount+min(1, len(row)); titleCount > maxTitleCount {
			break
		}
	}
	return nil, nil
}

func (b *listingBuilder) addRow(line int, paths, wholeRow []string, source rowSource) error {
	row := b.mapping.removeRowComment(paths, wholeRow, source)
	if end := min(len(wholeRow), len(paths)); len(row) < end && slices.ContainsFunc(paths[len(row):end], b.mapping.namesPeer) {
		b.matchSkippedRow(paths, wholeRow) // the comment may be data
	}
	if len(row) > len(paths) {
		b.entryCount++
		b.matchSkippedRow(paths, row)
		b.skipEntry("line", line, fmt.Errorf("has %d fields, expected at most %d", len(row), len(paths)))
		return nil
	}
	fields := make([]field, 0, len(row))
	for index, value := range row {
		if value != "" && paths[index] != "" { // pandas writes an index column without a name
			fields = append(fields, field{path: paths[index], value: value})
		}
	}
	return b.addEntry("line", line, fields)
}

// namesPeer reports whether path has an id or an address.
func (m fieldMapping) namesPeer(path string) bool {
	return path == m.pathsByName[nameID] || path == m.pathsByName[nameAddress] || path == m.pathsByName[nameAlternates]
}

// matchSkippedRow applies the opt-out list to a row whose columns can be shifted by its excess or missing fields.
func (b *listingBuilder) matchSkippedRow(paths, row []string) {
	row = row[:min(len(row), len(paths)+maxColumnShift)]
	idIndex, shift := slices.Index(paths, b.mapping.pathsByName[nameID]), len(row)-len(paths)
	for index, id := range row {
		if idIndex >= 0 && index >= idIndex+min(0, shift) && index <= idIndex+max(0, shift) {
			b.matchSkippedEntry(strings.TrimSpace(id), row)
		}
	}
}

func foldNames(row []string) []string {
	names := make([]string, len(row))
	for index, name := range row {
		names[index] = attribute.Fold(name)
	}
	return names
}

// readRow returns the next row with content, without trailing empty fields, or nil at the end.
func readRow(reader *csv.Reader) (row []string, line int, err error) {
	for len(row) == 0 || len(row) == 1 && isComment(row[0]) {
		if row, err = reader.Read(); errors.Is(err, io.EOF) {
			return nil, 0, nil
		} else if err != nil {
			return nil, 0, fmt.Errorf("invalid CSV: %w", err)
		}
		line, _ = reader.FieldPos(0)
		for index, field := range row {
			if !utf8.ValidString(field) || strings.ContainsRune(field, 0) {
				return nil, 0, fmt.Errorf("line %d is not UTF-8 text", line)
			}
			if _, rest, _ := strings.Cut(field, "\n"); strings.Count(rest, string(reader.Comma)) >= max(1, len(row)-1) {
				return nil, 0, fmt.Errorf("invalid CSV: a quote on line %d encloses further rows", line)
			}
			row[index] = strings.TrimSpace(field)
		}
		for len(row) > 0 && row[len(row)-1] == "" {
			row = row[:len(row)-1]
		}
	}
	return row, line, nil
}
