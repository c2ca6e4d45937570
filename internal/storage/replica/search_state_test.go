package replica

import (
	"cmp"
	"encoding/binary"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"go.etcd.io/raft/v3/tracker"
)

// ignoredFields are shared by the copies of a loop, and are no part of its fingerprint. They are resources and clocks.
var ignoredFields = []string{
	"incarnation", "shared", "log", "link", // loop
	"storage", "logger", "randomizedElectionTimeout", // Raft
	"atomicMessageInfo", "sizeCache", // protobuf
}

var fieldIndexCache sync.Map

// listFieldIndexes returns the indexes of the fields of structType that hold state.
func listFieldIndexes(structType reflect.Type) (indexes []int) {
	if cached, isCached := fieldIndexCache.Load(structType); isCached {
		return cached.([]int)
	}
	for field := range structType.Fields() {
		if !slices.Contains(ignoredFields, field.Name) && field.Type.Kind() != reflect.Func && field.Type.Size() > 0 {
			indexes = append(indexes, field.Index[0])
		}
	}
	fieldIndexCache.Store(structType, indexes)
	return indexes
}

// copyReferences replaces everything that value refers to by a copy. Raft has no call that copies a node.
func copyReferences(value reflect.Value) {
	if value.IsZero() {
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(copyValue(value.Elem()).Addr())
	case reflect.Struct:
		for _, index := range listFieldIndexes(value.Type()) {
			if field := value.Field(index); field.Kind() >= reflect.Array {
				copyReferences(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()) // settable although unexported
			}
		}
	case reflect.Array:
		for index := range value.Len() {
			copyReferences(value.Index(index))
		}
	case reflect.Slice:
		copied := reflect.Zero(value.Type())
		for _, element := range value.Seq2() {
			copied = reflect.Append(copied, copyValue(element))
		}
		value.Set(copied)
	case reflect.Map:
		copied := reflect.MakeMap(value.Type())
		for key, element := range value.Seq2() {
			copied.SetMapIndex(key, copyValue(element))
		}
		value.Set(copied)
	}
}

func copyValue(value reflect.Value) reflect.Value {
	copied := reflect.New(value.Type()).Elem()
	copied.Set(value)
	copyReferences(copied)
	return copied
}

// appendFingerprint appends an encoding of everything that value refers to.
func appendFingerprint(output []byte, value reflect.Value) []byte {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if value.IsNil() {
			return append(output, 0)
		}
		return appendFingerprint(append(output, 1), value.Elem())
	case reflect.Struct:
		if value.Type() == reflect.TypeFor[tracker.Inflights]() {
			return output // it has an effect only when it is full, which no search reaches
		}
		for _, index := range listFieldIndexes(value.Type()) {
			output = appendFingerprint(output, value.Field(index))
		}
	case reflect.Array, reflect.Slice, reflect.String:
		output = binary.AppendUvarint(output, uint64(value.Len()))
		for index := range value.Len() {
			output = appendFingerprint(output, value.Index(index))
		}
	case reflect.Map:
		output = binary.AppendUvarint(output, uint64(value.Len()))
		for _, key := range slices.SortedFunc(value.Seq(), func(a, b reflect.Value) int { return cmp.Compare(a.Uint(), b.Uint()) }) {
			output = appendFingerprint(appendFingerprint(output, key), value.MapIndex(key))
		}
	case reflect.Bool:
		return strconv.AppendBool(output, value.Bool())
	case reflect.Int, reflect.Int32, reflect.Int64:
		return binary.AppendVarint(output, value.Int())
	default:
		return binary.AppendUvarint(output, value.Uint())
	}
	return output
}
