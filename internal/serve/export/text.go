package export

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"gossipmap/snapshot"
)

// column is a field of a row type, named by its parquet tag.
type column struct {
	name string
	// current and previous refer to the field in the formatter's two rows.
	current, previous reflect.Value
}

// textFormatter converts rows to text for CSV and GraphML. It formats only the
// fields that differ from the previous row.
type textFormatter[Row any] struct {
	columns           []column
	current, previous Row
	texts             []string
	escape            func(string) string
}

// newTextFormatter returns a formatter that applies escape to string fields.
func newTextFormatter[Row any](escape func(string) string) *textFormatter[Row] {
	f := &textFormatter[Row]{escape: escape}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Row]()) {
		if name, _, _ := strings.Cut(field.Tag.Get("parquet"), ","); name != "" {
			f.columns = append(f.columns, column{
				name:     name,
				current:  reflect.ValueOf(&f.current).Elem().FieldByIndex(field.Index),
				previous: reflect.ValueOf(&f.previous).Elem().FieldByIndex(field.Index),
			})
		}
	}
	for _, c := range f.columns {
		f.texts = append(f.texts, f.formatField(c.current))
	}
	return f
}

// formatRow returns one text for each column. The next call overwrites the slice.
func (f *textFormatter[Row]) formatRow(row Row) []string {
	f.previous, f.current = f.current, row
	for i, c := range f.columns {
		if !c.current.Equal(c.previous) {
			f.texts[i] = f.formatField(c.current)
		}
	}
	return f.texts
}

func (f *textFormatter[Row]) formatField(field reflect.Value) string {
	switch value := field.Addr().Interface().(type) {
	case *string:
		return f.escape(*value)
	case *float64:
		return strconv.FormatFloat(*value, 'g', -1, 64)
	case *snapshot.Time:
		return value.String()
	default:
		return fmt.Sprint(field)
	}
}
