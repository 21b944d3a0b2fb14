package sponge

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"pgregory.net/rapid"
)

func TestSumsAreGoEthereums(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		got := make([]common.Hash, rapid.IntRange(0, 9).Draw(t, "inputs"))
		want, batch := make([]common.Hash, len(got)), NewBatch()
		for i := range got {
			size := rapid.IntRange(0, 5).Draw(t, "blocks")*blockBytes + rapid.IntRange(TailBytes, blockBytes-1).Draw(t, "rest")
			input, tail := rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "input"), rapid.Uint64().Draw(t, "tail")
			batch.Add(new(Absorb(input)), tail, &got[i])
			want[i] = crypto.Keccak256Hash(binary.LittleEndian.AppendUint64(input[:size-TailBytes], tail))
		}
		batch.Finish()
		for i := range got {
			if got[i] != want[i] {
				t.Fatalf("sum %d is %s, want %s", i, got[i], want[i])
			}
		}
	})
}
