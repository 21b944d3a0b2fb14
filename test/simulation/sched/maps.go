package sched

import (
	"cmp"
	"iter"
	"maps"
	"reflect"
	"slices"
)

// These are the twins of a range over a map, and of names in package maps. Go gives each loop another order. Here the keys are sorted, and the
// loop begins at one that follows from the run so far.

func All[M ~map[K]V, K comparable, V any](m M) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		keys := slices.SortedFunc(maps.Keys(m), func(a, b K) int { return compare(reflect.ValueOf(a), reflect.ValueOf(b)) })
		first := int(scheduled % uint64(max(1, len(keys))))
		for k := range keys {
			key := keys[(first+k)%len(keys)]
			if value, still := m[key]; still && !yield(key, value) {
				return
			}
		}
	}
}

func Keys[M ~map[K]V, K comparable, V any](m M) iter.Seq[K] {
	return func(yield func(K) bool) { All(m)(func(key K, _ V) bool { return yield(key) }) }
}

func Values[M ~map[K]V, K comparable, V any](m M) iter.Seq[V] {
	return func(yield func(V) bool) { All(m)(func(_ K, value V) bool { return yield(value) }) }
}

func compare(a, b reflect.Value) (order int) {
	switch kind := a.Kind(); {
	case a.CanInt():
		return cmp.Compare(a.Int(), b.Int())
	case a.CanUint():
		return cmp.Compare(a.Uint(), b.Uint())
	case kind == reflect.String:
		return cmp.Compare(a.String(), b.String())
	case kind == reflect.Bool && a.Bool() != b.Bool():
		return map[bool]int{false: -1, true: 1}[a.Bool()]
	case kind == reflect.Array:
		for k := 0; k < a.Len() && order == 0; k++ {
			order = compare(a.Index(k), b.Index(k))
		}
	case kind == reflect.Struct:
		for k := 0; k < a.NumField() && order == 0; k++ {
			order = compare(a.Field(k), b.Field(k))
		}
	case kind != reflect.Bool:
		panic("a loop over a map cannot be repeated, as its keys have no order: " + a.Type().String())
	}
	return order
}
