package format

import (
	"reflect"

	"github.com/ethereum/go-ethereum/rlp"
)

// DecodeMessage decodes a peer's message from RLP. The peer may run a later release, so it ignores the fields that such
// a release has added at the end of any struct. Nothing that is stored may be read in this way.
func DecodeMessage(data []byte, into any) error {
	if rlp.DecodeBytes(data, into) == nil {
		return nil
	}
	return rlp.DecodeBytes(knownPart(data, reflect.TypeOf(into)), into)
}

// knownPart returns an RLP value without the fields that its type lacks.
func knownPart(value []byte, of reflect.Type) []byte {
	if of.Kind() == reflect.Pointer {
		return knownPart(value, of.Elem())
	}
	var items, known []rlp.RawValue
	if rlp.DecodeBytes(value, &items) != nil {
		return value // It is no list.
	}
	switch of.Kind() {
	case reflect.Slice, reflect.Array:
		for _, item := range items {
			known = append(known, knownPart(item, of.Elem()))
		}
	case reflect.Struct:
		for field := range of.Fields() {
			encoded := field.IsExported() && field.Tag.Get("rlp") != "-"
			if encoded && len(known) < len(items) {
				known = append(known, knownPart(items[len(known)], field.Type))
			}
		}
	default:
		return value
	}
	part, _ := rlp.EncodeToBytes(known) // Raw values always have an encoding.
	return part
}
