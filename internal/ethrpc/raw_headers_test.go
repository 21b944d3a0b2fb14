package ethrpc

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

func TestRawHeadersTakeBoundedMemory(t *testing.T) {
	var kept RawHeaders
	for n := range int64(100) {
		header, _ := rlp.EncodeToBytes(&types.Header{Number: big.NewInt(n), Extra: make([]byte, 100<<10)})
		if kept.Add(header); len(kept.byBlock)*len(header) > maxRawHeadersBytes {
			t.Fatalf("it holds %d headers of 100 kB", len(kept.byBlock))
		}
	}
	if kept.ForgetBelow(100); len(kept.byBlock) != 0 || kept.bytes != 0 {
		t.Errorf("it still holds %d headers, and counts %d bytes", len(kept.byBlock), kept.bytes)
	}
}

func TestRawHeaderThatIsSpoiledInMemoryIsReadAgain(t *testing.T) {
	node := newNode(t)
	c, want := follow(t, "http", node), node.branch[0].want()
	for range 2 {
		header, time, err := c.RawHeader(t.Context(), want.Block())
		var decoded types.Header
		if err != nil || time != want.Time || rlp.DecodeBytes(header, &decoded) != nil || decoded.Hash() != want.Hash {
			t.Fatalf("it gives timestamp %d, and a header with hash %v: %v", time, decoded.Hash(), err)
		}
		header[10] ^= 1
	}
}
