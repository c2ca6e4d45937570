package directory

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"gossipmap/internal/directory/attribute"
	"gossipmap/internal/directory/table"
)

// maxAttributeFileSize bounds the memory for a file of attributes.
const maxAttributeFileSize = 32 << 20

// ErrTooLarge means that a document exceeds its limit of bytes.
var ErrTooLarge = table.ErrTooLarge

// ReadAttributeFile reads a CSV file whose header has keyColumn, or id if that is empty. It returns the
// nonempty values of the other columns for each key. Unlike a listing, it fails on any invalid row.
func ReadAttributeFile(file io.Reader, keyColumn string) (map[string]map[string]string, error) {
	text, err := table.ReadLimited(file, maxAttributeFileSize)
	if err == nil {
		text, err = table.DecodeText(text, maxAttributeFileSize)
	}
	if err != nil {
		return nil, err
	}
	keyColumn = attribute.Fold(cmp.Or(keyColumn, nameID))
	document := table.New(text, func(columns []string) bool { return len(columns) > 1 && slices.Contains(columns, keyColumn) })
	if err := checkAttributeColumns(document.Columns, keyColumn); err != nil {
		return nil, err
	}
	attributesByID, idIndex, valueCount := map[string]map[string]string{}, slices.Index(document.Columns, keyColumn), 0
	for row, err := range document.ReadRows() {
		if err != nil {
			return nil, err
		}
		if errors.Is(row.Defect, table.ErrNumberSign) && idIndex == 0 {
			continue // a row that is commented out
		}
		if err := addAttributeRow(attributesByID, document.Columns, idIndex, row); err != nil {
			return nil, fmt.Errorf("line %d %w", row.Line, err)
		}
		if valueCount += len(row.Fields) - 1; len(attributesByID) > MaxEntryCount || valueCount > maxAttributeValueCount {
			return nil, fmt.Errorf("the file exceeds the limit of %d ids or %d values", MaxEntryCount, maxAttributeValueCount)
		}
	}
	if len(attributesByID) == 0 {
		return nil, errors.New("the file has no row of attributes")
	}
	return attributesByID, nil
}

func checkAttributeColumns(columns []string, keyColumn string) error {
	if columns == nil || len(columns) > 1+maxAttributeNameCount {
		return fmt.Errorf("the file has no header with the key column %q and 1 to %d attribute names", keyColumn, maxAttributeNameCount)
	}
	for index, name := range columns {
		if name != "" && slices.Contains(columns[:index], name) {
			return fmt.Errorf("the header has the column %q twice", name)
		}
	}
	return nil
}

// addAttributeRow ignores a column without a name, such as the index that pandas writes. Its error continues the sentence "line 5".
func addAttributeRow(attributesByID map[string]map[string]string, columns []string, idIndex int, row table.Row) error {
	switch {
	case row.Defect != nil:
		return row.Defect
	case row.Fields[idIndex] == "":
		return errors.New("has no id")
	case slices.ContainsFunc(row.Fields, isOversized):
		return fmt.Errorf("has a field over %d bytes", maxFieldSize)
	}
	id := row.Fields[idIndex]
	if attributesByID[id] == nil {
		attributesByID[id] = map[string]string{}
	}
	for index, value := range row.Fields {
		name := columns[index]
		if index == idIndex || name == "" || value == "" {
			continue
		}
		if previous, exists := attributesByID[id][name]; exists && attribute.Fold(previous) != attribute.Fold(value) {
			return fmt.Errorf("gives id %q the %s %q, but an earlier row has %q", id, name, value, previous)
		}
		attributesByID[id][name] = value
	}
	return nil
}
