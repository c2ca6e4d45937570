package directory

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"gossipmap/internal/directory/table"
)

// maxColumnShift bounds the work for a row with excess fields.
const maxColumnShift = 16

// defaultColumns are the columns of a CSV document without a header.
var defaultColumns = []string{nameID, nameAddress, nameRegion}

func (b *listingBuilder) addCSV(text []byte) error {
	idPath, addressPath := b.mapping.pathsByName[nameID], b.mapping.pathsByName[nameAddress]
	document := table.New(text, func(columns []string) bool {
		return !b.mapping.isPositional() && slices.Contains(columns, addressPath) && (idPath == firstAddressPath || slices.Contains(columns, idPath))
	})
	paths := document.Columns
	for row, err := range document.ReadRows() {
		if err != nil {
			return err
		}
		for b.mapping.isPositional() && len(paths) < len(row.Fields) {
			paths = append(paths, strconv.Itoa(len(paths)))
		}
		if paths == nil {
			if len(b.Fields) > 0 || len(row.Fields) > len(defaultColumns) || len(row.Fields) < 2 || !strings.ContainsAny(row.Fields[1], ":/") {
				return fmt.Errorf("line %d has %d fields, expected a header with the columns %s and %s, or a row of id, address and region; "+
					"--directory-fields can name other columns", row.Line, len(row.Fields), idPath, addressPath) // the row can have an address or a credential
			}
			paths = defaultColumns
		}
		if errors.Is(row.Defect, table.ErrNumberSign) && (paths[0] == idPath || paths[0] == addressPath) {
			continue // a row that is commented out
		}
		if err := b.addRow(paths, row); err != nil {
			return err
		}
	}
	return nil
}

func (b *listingBuilder) addRow(paths []string, row table.Row) error {
	if row.Defect == nil && len(row.Fields) > len(paths) {
		row.Defect = fmt.Errorf("has %d fields, expected at most %d", len(row.Fields), len(paths))
	}
	if row.Defect != nil {
		b.entryCount++
		b.skipEntry("line", row.Line, row.Defect)
		b.matchSkippedRow(paths, row.Fields)
		return nil
	}
	fields := make([]field, 0, len(row.Fields))
	for index, value := range row.Fields {
		if value != "" && paths[index] != "" { // pandas writes an index column without a name
			fields = append(fields, field{path: paths[index], value: value})
		}
	}
	return b.addEntry("line", row.Line, fields)
}

// matchSkippedRow applies the opt-out list to a row whose columns can be shifted by its excess or missing fields.
func (b *listingBuilder) matchSkippedRow(paths, values []string) {
	values = values[:min(len(values), len(paths)+maxColumnShift)]
	idIndex, shift := slices.Index(paths, b.mapping.pathsByName[nameID]), len(values)-len(paths)
	for index, id := range values {
		if idIndex >= 0 && index >= idIndex+min(0, shift) && index <= idIndex+max(0, shift) {
			b.matchSkippedEntry(strings.TrimSpace(id), values)
		}
	}
}
