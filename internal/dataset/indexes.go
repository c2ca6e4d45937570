package dataset

import (
	"reflect"
	"slices"
	"sync"

	"gossipmap/internal/measurement"
)

// permutation maps each index of a roster to its index in the data set. A directory is often sorted by id,
// so the original indexes, or the order of any list of peers, would reveal the ids to anyone who has that directory.
// It keeps each peer within the roster change that has added it.
type permutation []measurement.PeerIndex

var (
	peerIndexType = reflect.TypeFor[measurement.PeerIndex]()
	// indexedTypes caches containsPeerIndex.
	indexedTypes sync.Map
)

func containsPeerIndex(t reflect.Type) bool {
	cached, isCached := indexedTypes.Load(t)
	if isCached {
		return cached.(bool)
	}
	result := t == peerIndexType
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		result = containsPeerIndex(t.Elem())
	case reflect.Map:
		result = containsPeerIndex(t.Key()) || containsPeerIndex(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			result = result || field.IsExported() && containsPeerIndex(field.Type)
		}
	}
	indexedTypes.Store(t, result)
	return result
}

// applyTo replaces every measurement.PeerIndex in the addressable value, and sorts every list by its peers.
// Reflection makes it cover the fields that records gain later. Only a list with a parallel one needs a case in reorderParallelList.
func (p permutation) applyTo(value reflect.Value) {
	switch {
	case value.Type() == peerIndexType:
		if index := value.Int(); index >= 0 && index < int64(len(p)) {
			value.SetInt(int64(p[index]))
		}
	case !containsPeerIndex(value.Type()), value.IsZero() && value.Kind() != reflect.Struct && value.Kind() != reflect.Array:
	case value.Kind() == reflect.Pointer:
		p.applyTo(value.Elem())
	case value.Kind() == reflect.Map:
		p.applyToMap(value)
	case value.Kind() == reflect.Struct:
		p.applyToStruct(value)
	default:
		p.applyToElements(value)
		sortByPeers(value)
	}
}

func (p permutation) applyToElements(list reflect.Value) {
	for index := range list.Len() {
		p.applyTo(list.Index(index))
	}
}

func (p permutation) applyToMap(value reflect.Value) {
	result := reflect.MakeMap(value.Type())
	for key, element := range value.Seq2() {
		pair := []reflect.Value{key, element}
		for index, original := range pair {
			pair[index] = reflect.New(original.Type()).Elem()
			pair[index].Set(original)
			p.applyTo(pair[index])
		}
		result.SetMapIndex(pair[0], pair[1])
	}
	value.Set(result)
}

func (p permutation) applyToStruct(value reflect.Value) {
	record := value.Addr().Interface()
	if membership, isMembership := record.(*measurement.Membership); isMembership {
		p.applyToMembership(membership)
		return
	}
	for index := range value.NumField() { //nolint:modernize // Value.Fields builds a StructField for each field of millions of records
		switch field := value.Field(index); {
		case !field.CanSet() || !containsPeerIndex(field.Type()):
		case field.Kind() == reflect.Slice:
			p.applyToElements(field)
			reorderParallelList(record, field.Addr().Interface(), sortByPeers(field))
		default:
			p.applyTo(field)
		}
	}
}

// applyToMembership chooses PeerCount anew, because it need not be the end of a roster change.
func (p permutation) applyToMembership(membership *measurement.Membership) {
	isMember, permuted := make([]bool, len(p)), measurement.Membership{}
	for index, newIndex := range p {
		if isMember[newIndex] = membership.Contains(measurement.PeerIndex(index)); isMember[newIndex] {
			permuted.PeerCount = max(permuted.PeerCount, int(newIndex)+1)
		}
	}
	for index := range measurement.PeerIndex(permuted.PeerCount) {
		if !isMember[index] {
			permuted.Excluded = append(permuted.Excluded, index)
		}
	}
	*membership = permuted
}

// sortByPeers sorts list stably by the peers that each element names outside its own lists, and returns the earlier index of each element.
func sortByPeers(list reflect.Value) []int {
	order, keys := make([]int, list.Len()), make([][]int64, list.Len())
	for index := range order {
		order[index], keys[index] = index, appendPeers(nil, list.Index(index))
	}
	slices.SortStableFunc(order, func(a, b int) int { return slices.Compare(keys[a], keys[b]) })
	reorderList(list, order)
	return order
}

func appendPeers(peers []int64, value reflect.Value) []int64 {
	switch {
	case value.Type() == peerIndexType:
		return append(peers, value.Int())
	case value.Kind() == reflect.Array:
		for index := range value.Len() {
			peers = appendPeers(peers, value.Index(index))
		}
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() { //nolint:modernize // Value.Fields builds a StructField for each field of millions of records
			peers = appendPeers(peers, value.Field(index))
		}
	}
	return peers
}

// reorderList leaves a list of another length than order unchanged, such as an optional one that is nil.
func reorderList(list reflect.Value, order []int) {
	if list.Len() != len(order) || slices.IsSorted(order) {
		return
	}
	original := reflect.MakeSlice(reflect.SliceOf(list.Type().Elem()), len(order), len(order))
	reflect.Copy(original, list)
	for index, earlierIndex := range order {
		list.Index(index).Set(original.Index(earlierIndex))
	}
}

// reorderParallelList updates the fields of record that refer to the elements of list, a pointer to one of its fields.
func reorderParallelList(record, list any, order []int) {
	switch r := record.(type) {
	case *measurement.Layer:
		if list == &r.Sources {
			reorderList(reflect.ValueOf(r.SourceLevels), order)
		} else if list == &r.Sinks {
			reorderList(reflect.ValueOf(r.SinkLevels), order)
		}
	case *measurement.HorizonRecord:
		reorderList(reflect.ValueOf(r.Held), order)
	case *measurement.Observation:
		if list == &r.Peers {
			r.InexactEchoes, r.InexactRoundTrips = reorderReferences(r.InexactEchoes, order), reorderReferences(r.InexactRoundTrips, order)
		} else if list == &r.Hits {
			r.InexactHits = reorderReferences(r.InexactHits, order)
		}
	}
}

// reorderReferences returns the new indexes of the referenced elements, in ascending order.
func reorderReferences(references []int32, order []int) (reordered []int32) {
	references = slices.Sorted(slices.Values(references))
	for index, earlierIndex := range order {
		if _, isReferenced := slices.BinarySearch(references, int32(earlierIndex)); isReferenced {
			reordered = append(reordered, int32(index))
		}
	}
	return reordered
}
