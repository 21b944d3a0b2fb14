// Package sponge hashes inputs that differ only in their last eight bytes. Keccak absorbs an input block by block, so
// all that comes before the last block is absorbed once, and each hash then takes one permutation.
package sponge

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
)

const (
	// TailBytes is how much of an input may vary.
	TailBytes = 8

	stateWords = 25
	blockBytes = 136 // Keccak-256's rate
)

// Prefix is Keccak-256's state before its last permutation, for an input whose tail is zero.
type Prefix struct {
	words [stateWords]uint64
	// tailAt is where the tail begins in the last block.
	tailAt uint8
}

// Batch completes several hashes at once. It is for one goroutine.
type Batch struct {
	keccak *hashing.Batch
	// words are those of its states, with the lanes interleaved.
	words []uint64
	lanes int
	// sums has a place for each lane that is in use.
	sums []*common.Hash
}

var batches = sync.Pool{New: func() any {
	b := &Batch{keccak: hashing.NewBatch()}
	b.words, b.lanes = b.keccak.States()
	return b
}}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return batches.Get().(*Batch) }

// Finish writes the sums that are still owed, and gives the batch back.
func (b *Batch) Finish() {
	if len(b.sums) > 0 {
		b.squeeze()
	}
	batches.Put(b)
}

// Absorb returns the prefix of an input, whatever its tail. It panics unless the tail lies within the last block.
func Absorb(input []byte) Prefix {
	if len(input)%blockBytes < TailBytes {
		panic("sponge: the tail straddles two blocks")
	}
	b := NewBatch()
	defer b.Finish()
	clear(b.words)
	absorb := func(block []byte) {
		for w := range blockBytes / 8 {
			b.words[w*b.lanes] ^= binary.LittleEndian.Uint64(block[8*w:])
		}
	}
	for ; len(input) >= blockBytes; input = input[blockBytes:] {
		absorb(input)
		b.keccak.Permute()
	}
	var last [blockBytes]byte
	p := Prefix{tailAt: uint8(copy(last[:], input[:len(input)-TailBytes]))}
	last[len(input)] = 0x01
	last[blockBytes-1] |= 0x80
	absorb(last[:])
	for w := range p.words {
		p.words[w] = b.words[w*b.lanes]
	}
	return p
}

// Add hashes the input that ends with a tail, in little-endian order. The sum is written by [Batch.Finish] at the latest.
func (b *Batch) Add(p *Prefix, tail uint64, sum *common.Hash) {
	lane, lanes := b.words[len(b.sums):], b.lanes
	for w := range &p.words {
		lane[w*lanes] = p.words[w]
	}
	word, shift := int(p.tailAt/8), p.tailAt%8*8
	lane[word*lanes] ^= tail << shift
	lane[(word+1)*lanes] ^= tail >> (64 - shift)
	if b.sums = append(b.sums, sum); len(b.sums) == lanes {
		b.squeeze()
	}
}

func (b *Batch) squeeze() {
	b.keccak.Permute()
	for lane, sum := range b.sums {
		for w := range common.HashLength / 8 {
			binary.LittleEndian.PutUint64(sum[8*w:], b.words[w*b.lanes+lane])
		}
	}
	clear(b.sums)
	b.sums = b.sums[:0]
}
