package convert

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"

	"gossipmap/snapshot"
)

// reservedCharacters would end a Parquet tag, or are invalid in a GraphML key.
var reservedCharacters = regexp.MustCompile(`[^\pL\p{Nd}_.-]`)

// formatAttributeColumn returns a name that no fixed column and no other attribute has.
func formatAttributeColumn(attribute string) string {
	return "attribute_" + reservedCharacters.ReplaceAllStringFunc(attribute, func(text string) string { return fmt.Sprintf(":%X", text) })
}

// newAttributeExtender returns a function that converts a Row to a struct with one more column
// for each attribute name of peers.
func newAttributeExtender[Row any](peers []snapshot.Peer) func(Row, map[string]string) any {
	union := map[string]string{}
	for _, peer := range peers {
		maps.Copy(union, peer.Attributes)
	}
	names, fixedFields := slices.Sorted(maps.Keys(union)), listColumnFields(reflect.TypeFor[Row]())
	fields := slices.Clone(fixedFields)
	for index, name := range names {
		tag := fmt.Sprintf("parquet:%q", formatAttributeColumn(name)+",dict")
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("Attribute", index), Type: reflect.TypeFor[string](), Tag: reflect.StructTag(tag)})
	}
	extendedType := reflect.StructOf(fields)
	return func(row Row, attributes map[string]string) any {
		extended, fixed := reflect.New(extendedType).Elem(), reflect.ValueOf(row)
		for index, field := range fixedFields {
			extended.Field(index).Set(fixed.FieldByIndex(field.Index))
		}
		for index, name := range names {
			extended.Field(len(fixedFields) + index).SetString(attributes[name])
		}
		return extended.Interface()
	}
}
