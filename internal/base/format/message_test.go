package format

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
)

type part struct{ Number uint64 }

type whole struct {
	Name    string
	Skipped int `rlp:"-"`
	Bytes   []byte
	One     *part `rlp:"nil"`
	None    *part `rlp:"nil"`
	Many    []part
	Last    uint64 `rlp:"optional"`
}

func TestDecodeMessageIgnoresFieldsAddedAtAnyDepth(t *testing.T) {
	longer := func(n uint64) []any { return []any{n, "added"} }
	data, _ := rlp.EncodeToBytes([]any{"a", []byte{1, 2}, longer(3), []any{}, []any{longer(4), longer(5)}, uint64(6), longer(7)})
	var got whole
	want := whole{Name: "a", Bytes: []byte{1, 2}, One: &part{3}, Many: []part{{4}, {5}}, Last: 6}
	if err := DecodeMessage(data, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, malformed := range [][]byte{nil, data[:len(data)-1], append(data, 0), {0xc1, 'a'}} {
		if DecodeMessage(malformed, new(whole)) == nil {
			t.Errorf("%x is taken for a message", malformed)
		}
	}
}
