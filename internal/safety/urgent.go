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
func IsUrgent(data []byte) bool {
	if len(data) > datedPrefixBytes && data[0] == datedPrefix {
		data = data[datedPrefixBytes:]
	}
	return len(data) > 0 && int(data[0]) < len(recordKinds) && slices.Contains(urgent, recordKinds[data[0]])
}
