// Package table reads text files and CSV as people and spreadsheets save them.
package table

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"gossipmap/internal/directory/attribute"
)

// Separators holds those of a table, in the order in which they are tried. A space is tried last.
const Separators = ",;\t|"

// maxTitleCount is the number of lines with content that can precede a header.
const maxTitleCount = 4

// ErrNumberSign is the Defect of a row that can also be a comment.
var ErrNumberSign = errors.New("can be a comment or a row: put a space after the # of a comment, or quote the first value")

// Table is a CSV document.
type Table struct {
	// Columns holds the names in the header as results of attribute.Fold, up to the last one that is not empty. It is nil without a header.
	Columns []string
	// HeaderLine is the line number of the header, or 0.
	HeaderLine int
	Separator  rune
	// lines keeps the line feeds.
	lines []string
}

// Row is a row with content.
type Row struct {
	Line int
	// Fields are trimmed. Below a header, a row without a Defect has one for each column.
	Fields []string
	// Defect, unless nil, continues the sentence "line 5".
	Defect error
}

// New takes a result of DecodeText. The header is the first line whose columns, under any separator, satisfy isHeader.
// Without a header, the separator is the one that gives the first row the most fields.
func New(text []byte, isHeader func(columns []string) bool) *Table {
	t := &Table{Separator: ' ', lines: slices.Collect(strings.Lines(string(text)))}
	var indexes []int
	for index := 0; index < len(t.lines) && len(indexes) <= maxTitleCount; index++ {
		if line := strings.Trim(t.lines[index], Separators+"\" \n"); line != "" && !strings.HasPrefix(line, "#") && !strings.HasPrefix(line, "sep=") {
			indexes = append(indexes, index)
		}
	}
	for _, separator := range Separators + " " {
		for _, index := range indexes {
			if columns := foldNames(splitLine(removeComment(t.lines[index]), separator)); isHeader(columns) {
				t.Columns, t.HeaderLine, t.Separator = columns, index+1, separator
				return t
			}
		}
	}
	maxFieldCount := 1
	for _, separator := range Separators {
		for _, index := range indexes[:min(1, len(indexes))] {
			if fieldCount := len(splitLine(removeComment(t.lines[index]), separator)); fieldCount > maxFieldCount {
				t.Separator, maxFieldCount = separator, fieldCount
			}
		}
	}
	return t
}

// removeComment removes trailing spaces, and the text from an unquoted " # ". It keeps the line feed.
func removeComment(line string) string {
	content := strings.TrimRight(line, " \n")
	for offset, isQuoted := 0, false; offset < len(content); offset++ {
		if isQuoted = isQuoted != (content[offset] == '"'); !isQuoted && strings.HasPrefix(content[offset:], " # ") {
			content = strings.TrimRight(content[:offset], " ")
		}
	}
	return content + "\n"
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = separator, '#', -1
	reader.TrimLeadingSpace = separator != '\t'    // it would merge an empty field with the next
	reader.LazyQuotes = unicode.IsSpace(separator) // programs that write such columns escape nothing
	return reader
}

// splitLine returns nil unless line is valid CSV, which a title or a comment need not be.
func splitLine(line string, separator rune) []string {
	reader := newReader(line, separator)
	reader.Comment = 0
	fields, err := reader.Read()
	if err != nil {
		return nil
	}
	return fields
}

func trimEmptyFields(fields []string) []string {
	for len(fields) > 0 && fields[len(fields)-1] == "" {
		fields = fields[:len(fields)-1]
	}
	return fields
}

func foldNames(fields []string) (names []string) {
	for _, name := range fields {
		names = append(names, attribute.Fold(name))
	}
	return trimEmptyFields(names)
}

// ReadRows yields the rows below the header, first those with ErrNumberSign. It ends after an error, which means invalid CSV or text.
func (t *Table) ReadRows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		text, ambiguousRows := t.removeComments()
		for _, row := range ambiguousRows {
			if !yield(row, nil) {
				return
			}
		}
		reader, firstFieldCount := newReader(text, t.Separator), 0
		for {
			row, err := t.readRow(reader)
			if errors.Is(err, io.EOF) {
				return
			}
			if err != nil {
				yield(row, err)
				return
			}
			if firstFieldCount == 0 {
				firstFieldCount = len(row.Fields)
			}
			if !yield(t.checkFieldCount(row, firstFieldCount), nil) {
				return
			}
		}
	}
}

// removeComments also empties the titles and the header, and keeps the line numbers. It returns the comment lines that can be rows.
func (t *Table) removeComments() (_ string, ambiguousRows []Row) {
	var text strings.Builder
	text.WriteString(strings.Repeat("\n", t.HeaderLine))
	for index, line := range t.lines[t.HeaderLine:] {
		if rest, isComment := strings.CutPrefix(strings.TrimSpace(line), "#"); isComment && strings.HasPrefix(strings.TrimLeft(line, " "), "#") {
			line = "#" + rest + "\n"
			if fields := splitLine(line, t.Separator); len(t.Columns) > 1 && len(fields) >= len(t.Columns) && !strings.HasPrefix(strings.TrimLeft(rest, "#"), " ") {
				ambiguousRows = append(ambiguousRows, Row{t.HeaderLine + index + 1, fields, ErrNumberSign})
			}
		}
		text.WriteString(removeComment(line))
	}
	return text.String(), ambiguousRows
}

// readRow skips empty rows, a comment or "sep=" line that a spreadsheet has saved as a row, and the repeated header of concatenated files.
func (t *Table) readRow(reader *csv.Reader) (row Row, err error) {
	for {
		if row.Fields, err = reader.Read(); err != nil {
			return row, fmt.Errorf("invalid CSV: %w", err)
		}
		row.Line, _ = reader.FieldPos(0)
		for index, field := range row.Fields {
			if !utf8.ValidString(field) || strings.ContainsRune(field, 0) {
				return row, fmt.Errorf("line %d is not UTF-8 text", row.Line)
			}
			if _, rest, _ := strings.Cut(field, "\n"); strings.Count(rest, string(t.Separator)) >= max(1, len(row.Fields)-1) {
				return row, fmt.Errorf("invalid CSV: a quote on line %d encloses further rows", row.Line)
			}
			row.Fields[index] = strings.TrimSpace(field)
		}
		values := trimEmptyFields(row.Fields)
		isComment := len(values) == 1 && (strings.HasPrefix(values[0], "# ") || strings.HasPrefix(values[0], "sep="))
		isHeader := slices.EqualFunc(values, t.Columns, func(value, column string) bool { return attribute.Fold(value) == column })
		if len(values) > 0 && !isComment && !isHeader {
			return row, nil
		}
	}
}

// checkFieldCount ignores excess fields that are empty. Without a header, only a last row without a line feed must be as long as the first.
func (t *Table) checkFieldCount(row Row, firstFieldCount int) Row {
	fieldCount := len(row.Fields)
	switch {
	case t.Columns == nil:
		if row.Line == len(t.lines) && !strings.HasSuffix(t.lines[row.Line-1], "\n") && fieldCount < firstFieldCount {
			row.Defect = fmt.Errorf("has %d of %d fields and no line ending, so it can be truncated", fieldCount, firstFieldCount)
		}
		row.Fields = trimEmptyFields(row.Fields)
	case fieldCount < len(t.Columns) || len(trimEmptyFields(row.Fields)) > len(t.Columns):
		row.Defect = fmt.Errorf("has %d fields, but the header has %d", fieldCount, len(t.Columns))
		if line := t.lines[row.Line-1]; strings.Contains(line, " # ") {
			row.Fields = splitLine(line, t.Separator) // the comment can be data
		}
	default:
		row.Fields = row.Fields[:len(t.Columns)]
	}
	return row
}
