package directory

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"gossipmap/internal/directory/attribute"
)

var (
	// defaultColumns are the columns of a CSV document without a header.
	defaultColumns = []string{nameID, nameAddress, nameRegion}
	// jsonStartPattern does not match a row that starts with an IPv6 address.
	jsonStartPattern  = regexp.MustCompile(`^(\{|\[([^0-9a-fA-F:]|$))`)
	quotedTextPattern = regexp.MustCompile(`"[^"]*"`)
)

// isComment also accepts the "sep=" line that spreadsheets write.
func isComment(line string) bool {
	return strings.HasPrefix(line, "#") || strings.HasPrefix(line, "sep=")
}

// detectSeparator returns the separator that is most frequent in the first row.
func detectSeparator(text []byte) rune {
	for line := range bytes.Lines(text) {
		if row := string(bytes.TrimSpace(line)); row != "" && !isComment(strings.TrimPrefix(row, `"`)) {
			if row = quotedTextPattern.ReplaceAllString(row, ""); !strings.ContainsAny(row, ",;\t|") {
				return ' '
			}
			return slices.MaxFunc([]rune(",;\t|"), func(a, b rune) int { return strings.Count(row, string(a)) - strings.Count(row, string(b)) })
		}
	}
	return ','
}

func newCSVReader(text []byte) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = detectSeparator(text), '#', -1
	reader.TrimLeadingSpace = reader.Comma != '\t'    // it would merge an empty field with the next
	reader.LazyQuotes = unicode.IsSpace(reader.Comma) // programs that write such columns escape nothing
	return reader
}

func (b *listingBuilder) addCSV(text []byte) error {
	var header, paths []string
	for reader := newCSVReader(text); ; {
		row, line, err := readRow(reader)
		if row == nil {
			return err
		}
		if paths == nil {
			if paths, header = b.findColumns(row); paths == nil {
				return fmt.Errorf("line %d is %.100q, expected a header with the columns %s and %s, or a row of id, address and region; "+
					"--directory-fields can name other columns", line, strings.Join(row, string(reader.Comma)), b.mapping.pathsByName[nameID], b.mapping.pathsByName[nameAddress])
			}
		}
		for len(paths) < len(row) && b.mapping.isPositional() {
			paths = append(paths, strconv.Itoa(len(paths)))
		}
		if !slices.Equal(row, header) { // concatenated files repeat the header
			if err := b.addRow(line, paths, row); err != nil {
				return err
			}
		}
	}
}

// findColumns returns the path of each column, or nil if firstRow is invalid, and firstRow if it is a header.
func (b *listingBuilder) findColumns(firstRow []string) (paths, header []string) {
	names := foldNames(firstRow)
	hasID, hasAddress := slices.Contains(names, b.mapping.pathsByName[nameID]), slices.Contains(names, b.mapping.pathsByName[nameAddress])
	switch {
	case b.mapping.isPositional():
		return []string{}, nil
	case hasAddress && (hasID || b.mapping.pathsByName[nameID] == addressPath):
		return names, firstRow
	case hasID || hasAddress || len(b.Fields) > 0 || len(firstRow) > len(defaultColumns) || len(firstRow) > 1 && !strings.Contains(firstRow[1], ":"):
		return nil, nil
	default:
		return defaultColumns, nil
	}
}

func (b *listingBuilder) addRow(line int, paths, row []string) error {
	if len(row) > len(paths) {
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
