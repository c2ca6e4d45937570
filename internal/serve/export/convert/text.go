package convert

import (
	"fmt"
	"reflect"
	"slices"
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

func listColumnFields(rowType reflect.Type) []reflect.StructField {
	return slices.DeleteFunc(reflect.VisibleFields(rowType), func(field reflect.StructField) bool { return field.Anonymous })
}

// textFormatter converts rows to text for CSV and GraphML. It formats only the
// fields that differ from the previous row.
type textFormatter struct {
	columns           []column
	current, previous reflect.Value
	texts             []string
	escape            func(string) string
}

// newTextFormatter returns a formatter for the type of zeroRow that applies escape to string fields.
func newTextFormatter(zeroRow any, escape func(string) string) *textFormatter {
	rowType := reflect.TypeOf(zeroRow)
	f := &textFormatter{escape: escape, current: reflect.New(rowType).Elem(), previous: reflect.New(rowType).Elem()}
	for _, field := range listColumnFields(rowType) {
		name, _, _ := strings.Cut(field.Tag.Get("parquet"), ",")
		f.columns = append(f.columns, column{name, f.current.FieldByIndex(field.Index), f.previous.FieldByIndex(field.Index)})
	}
	for _, c := range f.columns {
		f.texts = append(f.texts, f.formatField(c.current))
	}
	return f
}

// formatRow returns one text for each column. The next call overwrites the slice.
func (f *textFormatter) formatRow(row any) []string {
	f.previous.Set(f.current)
	f.current.Set(reflect.ValueOf(row))
	for i, c := range f.columns {
		if !c.current.Equal(c.previous) {
			f.texts[i] = f.formatField(c.current)
		}
	}
	return f.texts
}

func (f *textFormatter) formatField(field reflect.Value) string {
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
