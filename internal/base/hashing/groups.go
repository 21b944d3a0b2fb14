package hashing

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

// maxGroupedBlocks is the longest input that is hashed in a group. Longer ones seldom have a length in common.
const maxGroupedBlocks = 8

// group is inputs of one length, at most one for each lane, and where their sums go.
type group struct {
	inputs [maxLanes][]byte
	sums   [maxLanes]*common.Hash
	count  int
}

// sumGroup hashes a group, whose inputs have that many blocks, and empties it. Spare lanes repeat the first.
func (b *Batch) sumGroup(g *group, blocks int) {
	for i := g.count; i < b.lanes; i++ {
		g.inputs[i], g.sums[i] = g.inputs[0], g.sums[0]
	}
	b.sumFullGroup(g, blocks)
	g.count = 0
}

// sumFour hashes a full group of four.
func (b *Batch) sumFour(g *group, blocks int) {
	words := (*[25 * 4]uint64)(b.narrow.Initialize(false))
	clear(words[:])
	for at := 0; at < blocks*blockBytes; at += blockBytes {
		block := func(lane int) *[blockBytes]byte { return (*[blockBytes]byte)(g.inputs[lane][at:]) }
		first, second, third, fourth := block(0), block(1), block(2), block(3)
		for w := range blockBytes / 8 {
			words[4*w] ^= binary.LittleEndian.Uint64(first[8*w:])
			words[4*w+1] ^= binary.LittleEndian.Uint64(second[8*w:])
			words[4*w+2] ^= binary.LittleEndian.Uint64(third[8*w:])
			words[4*w+3] ^= binary.LittleEndian.Uint64(fourth[8*w:])
		}
		b.permute()
	}
	for lane, sum := range g.sums[:4] {
		for w := range common.HashLength / 8 {
			binary.LittleEndian.PutUint64(sum[8*w:], words[4*w+lane])
		}
	}
}

// sumInGroups hashes inputs of one length in step. With AVX-512 their states stay in registers. It lists the long ones.
func (b *Batch) sumInGroups(sums []common.Hash) {
	var groups [maxGroupedBlocks]group
	start := 0
	for i, end := range b.ends {
		input, blocks := b.blocks[start:end], (end-start)/blockBytes
		start = end
		if blocks > maxGroupedBlocks {
			b.long = append(b.long, i)
			continue
		}
		g := &groups[blocks-1]
		g.inputs[g.count], g.sums[g.count] = input, &sums[i]
		g.count++
		if g.count == b.lanes {
			b.sumGroup(g, blocks)
		}
	}
	for i := range groups {
		if groups[i].count > 0 {
			b.sumGroup(&groups[i], i+1)
		}
	}
}
