package safety

import (
	"reflect"
	"slices"
)

// urgent are the kinds of record that are rare, and that stand between a rollback or a halt and those who must hear of it.
var urgent = []reflect.Type{
	reflect.TypeFor[Announce](), reflect.TypeFor[Rewind](), reflect.TypeFor[Fall](), reflect.TypeFor[Unpost](),
	reflect.TypeFor[Abandon](), reflect.TypeFor[Void](), reflect.TypeFor[Seal](), reflect.TypeFor[Halt](),
	reflect.TypeFor[SetRoute](),
}

// IsUrgent reports whether an encoded record is of such a kind. It decodes nothing.
func IsUrgent(data []byte) bool { return slices.Contains(urgent, kindOf(data)) }

// MayEndUnsealed reports whether an encoded record may seal the notices before it, or drop them. See [Unsealed].
func MayEndUnsealed(data []byte) bool {
	kind := kindOf(data)
	return kind == reflect.TypeFor[Seal]() || kind == reflect.TypeFor[Restarted]()
}

// kindOf returns nil for a record of no known kind.
func kindOf(data []byte) reflect.Type {
	if len(data) > datedPrefixBytes && data[0] == datedPrefix {
		data = data[datedPrefixBytes:]
	}
	if len(data) == 0 || int(data[0]) >= len(recordKinds) {
		return nil
	}
	return recordKinds[data[0]]
}
