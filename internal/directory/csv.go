package directory

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// defaultColumns are the columns of a CSV document without a header.
var defaultColumns = []string{"id", "address", "region"}

// isComment also accepts the "sep=" line that spreadsheets write.
func isComment(line string) bool {
	return strings.HasPrefix(line, "#") || strings.HasPrefix(line, "sep=")
}

// detectSeparator returns the separator that is most frequent in the first row.
func detectSeparator(text []byte) rune {
	for line := range bytes.Lines(text) {
		if row := string(bytes.TrimSpace(line)); row != "" && !isComment(row) {
			if !strings.ContainsAny(row, ",;\t|") {
				return ' '
			}
			return slices.MaxFunc([]rune(",;\t|"), func(a, b rune) int { return strings.Count(row, string(a)) - strings.Count(row, string(b)) })
		}
	}
	return ','
}

func (b *listingBuilder) addCSV(text []byte) error {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = detectSeparator(text), '#', -1
	reader.TrimLeadingSpace = reader.Comma != '\t' // it would merge an empty field with the next
	var columns []string
	for {
		row, line, err := readRow(reader)
		if row == nil {
			return err
		}
		if columns == nil {
			if hasColumn(row, "id") && hasColumn(row, "address") {
				columns = row
				continue
			}
			if hasColumn(row, "id") || hasColumn(row, "address") || len(row) > len(defaultColumns) || len(row) > 1 && !strings.Contains(row[1], ":") {
				return fmt.Errorf("line %d is %.100q, expected a header with the columns id and address, or a row of id, address and region",
					line, strings.Join(row, string(reader.Comma)))
			}
			columns = defaultColumns
		}
		if err := b.addRow(line, columns, row); err != nil {
			return err
		}
	}
}

func (b *listingBuilder) addRow(line int, columns, row []string) error {
	if len(row) > len(columns) {
		b.skipRecord(line, fmt.Sprintf("has %d fields, expected at most %d", len(row), len(columns)))
		return nil
	}
	if slices.Equal(row, columns) { // concatenated files repeat the header
		return nil
	}
	var parsed record
	for index, value := range row {
		parsed.setField(columns[index], value)
	}
	return b.addRecord(line, parsed)
}

func hasColumn(row []string, name string) bool {
	return slices.ContainsFunc(row, func(field string) bool { return strings.EqualFold(field, name) })
}

// readRow returns the next row with content, without trailing empty fields, or nil at the end.
func readRow(reader *csv.Reader) (row []string, line int, err error) {
	for len(row) == 0 || isComment(row[0]) {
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
			row[index] = strings.TrimSpace(field)
		}
		for len(row) > 0 && row[len(row)-1] == "" {
			row = row[:len(row)-1]
		}
	}
	return row, line, nil
}
