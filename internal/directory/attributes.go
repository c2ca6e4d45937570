package directory

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"gossipmap/internal/directory/attribute"
)

// maxAttributeFileSize bounds the memory for a file of attributes.
const maxAttributeFileSize = 32 << 20

// attributeTable collects the rows of a file of attributes.
type attributeTable struct {
	// columns holds the names in header, as results of attribute.Fold.
	header, columns []string
	valueCount      int
	keyColumn       string
	idColumn        int
	attributesByID  map[string]map[string]string
}

// ReadAttributeFile reads a CSV file whose header has keyColumn, or id if that is empty. It returns the
// nonempty values of the other columns for each key. Unlike a listing, it fails on any invalid row.
func ReadAttributeFile(file io.Reader, keyColumn string) (map[string]map[string]string, error) {
	text, err := readLimited(file, maxAttributeFileSize)
	if err == nil {
		text, err = decodeText(text, maxAttributeFileSize)
	}
	if err != nil {
		return nil, err
	}
	table := attributeTable{keyColumn: cmp.Or(keyColumn, "id"), attributesByID: map[string]map[string]string{}}
	keyPath := attribute.Fold(table.keyColumn)
	text = quoteHeader(text, keyPath, []string{keyPath})
	reader, header := findHeader(text, keyPath)
	if header == nil {
		reader = newCSVReader(text) // its first row gives the error
	} else if err := table.setHeader(header); err != nil {
		return nil, err
	}
	if ambiguities := findAmbiguousRows(text, reader.Comma, header, []string{keyPath}); len(ambiguities) > 0 {
		line := slices.Min(slices.Collect(maps.Keys(ambiguities)))
		return nil, fmt.Errorf("line %d %w", line, ambiguities[line])
	}
	for {
		row, line, err := readRow(reader)
		switch {
		case err != nil:
			return nil, err
		case row == nil && len(table.attributesByID) == 0:
			return nil, errors.New("the file has no row of attributes")
		case row == nil:
			return table.attributesByID, nil
		case table.columns == nil:
			err = table.setHeader(row)
		case !slices.Equal(row, table.header): // concatenated files repeat the header
			err = table.addRow(row)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (t *attributeTable) setHeader(row []string) error {
	t.header, t.columns = row, foldNames(row)
	if t.idColumn = slices.Index(t.columns, attribute.Fold(t.keyColumn)); t.idColumn < 0 || len(row) < 2 || len(row) > 1+maxAttributeNameCount {
		return fmt.Errorf("%.100q is not a header with the key column %q and 1 to %d attribute names", strings.Join(row, ","), t.keyColumn, maxAttributeNameCount)
	}
	for index, name := range t.columns {
		if name != "" && slices.Contains(t.columns[:index], name) {
			return fmt.Errorf("the header has the column %q twice", row[index])
		}
	}
	return nil
}

// addRow ignores a column without a name, such as the index that pandas writes.
func (t *attributeTable) addRow(row []string) error {
	switch {
	case len(row) > len(t.columns):
		return fmt.Errorf("the row has %d fields, but the header has %d: quote a value that contains the separator", len(row), len(t.columns))
	case len(row) <= t.idColumn || row[t.idColumn] == "":
		return errors.New("the row has no id")
	case slices.ContainsFunc(row, isOversized):
		return fmt.Errorf("a field exceeds the limit of %d bytes", maxFieldSize)
	}
	id := row[t.idColumn]
	if t.attributesByID[id] == nil {
		t.attributesByID[id] = map[string]string{}
	}
	if t.valueCount += len(row) - 1; len(t.attributesByID) > MaxEntryCount || t.valueCount > maxAttributeValueCount {
		return fmt.Errorf("the file exceeds the limit of %d ids or %d values", MaxEntryCount, maxAttributeValueCount)
	}
	for index, value := range row {
		name := t.columns[index]
		if index == t.idColumn || name == "" || value == "" {
			continue
		}
		if previous, exists := t.attributesByID[id][name]; exists && attribute.Fold(previous) != attribute.Fold(value) {
			return fmt.Errorf("id %q has the %s %q, but an earlier row has %q", id, name, value, previous)
		}
		t.attributesByID[id][name] = value
	}
	return nil
}
