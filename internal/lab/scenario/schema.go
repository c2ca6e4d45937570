package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// maxSchemaErrorCount bounds the report for a document that is not a scenario.
const maxSchemaErrorCount = 20

// checkSchema reports unknown keys and values of the wrong type by their full
// key. The YAML decoder names only Go types, and truncates 1.5 to the integer 1.
func checkSchema(v *validator, key string, node *yaml.Node, target reflect.Type) {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	isMapping := target.Kind() == reflect.Struct || target.Kind() == reflect.Map
	switch {
	case node.ShortTag() == "!!null" || len(v.errors) >= maxSchemaErrorCount:
	case node.Kind == yaml.MappingNode && isMapping:
		checkMapping(v, key, node, target)
	case node.Kind == yaml.SequenceNode && target.Kind() == reflect.Slice:
		for index, item := range node.Content {
			checkSchema(v, fmt.Sprintf("%s[%d]", key, index), item, target.Elem())
		}
	case node.Kind != yaml.ScalarNode:
		v.addError("line %d: %s must be %s", node.Line, cmp.Or(key, "the document"), describeType(target))
	case !canDecodeExactly(node, target):
		v.addError("line %d: %s is %.60q; expected %s", node.Line, cmp.Or(key, "the document"), node.Value, describeType(target))
	}
}

func checkMapping(v *validator, key string, node *yaml.Node, target reflect.Type) {
	for entry := range slices.Chunk(node.Content, 2) {
		name, value := entry[0], entry[1]
		childKey := strings.TrimPrefix(key+"."+name.Value, ".")
		if target.Kind() == reflect.Map {
			checkSchema(v, childKey, value, target.Elem())
			continue
		}
		fieldTypes := listFieldTypes(target)
		if fieldType, isKnown := fieldTypes[name.Value]; isKnown {
			checkSchema(v, childKey, value, fieldType)
		} else if len(v.errors) < maxSchemaErrorCount {
			v.addError("line %d: unknown key %q; expected one of %v", name.Line, childKey, slices.Sorted(maps.Keys(fieldTypes)))
		}
	}
}

func listFieldTypes(target reflect.Type) map[string]reflect.Type {
	fieldTypes := map[string]reflect.Type{}
	for field := range target.Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "-" {
			fieldTypes[name] = field.Type
		}
	}
	return fieldTypes
}

func canDecodeExactly(node *yaml.Node, target reflect.Type) bool {
	value := reflect.New(target)
	if node.ShortTag() == "!!float" && (value.Elem().CanInt() || value.Elem().CanUint()) {
		return false
	}
	if target == reflect.TypeFor[time.Duration]() && node.Value == "0" {
		node.SetString("0s") // the decoder requires a unit even for zero
	}
	return node.Decode(value.Interface()) == nil
}

func describeType(target reflect.Type) string {
	return map[reflect.Kind]string{
		reflect.Struct:  "a mapping",
		reflect.Map:     "a mapping",
		reflect.Slice:   "a list",
		reflect.String:  "a string",
		reflect.Bool:    "true or false",
		reflect.Int:     "an integer",
		reflect.Uint64:  "a non-negative integer",
		reflect.Float64: "a number",
		reflect.Int64:   "a duration with a unit, such as 300ms or 3s",
	}[target.Kind()]
}
