package hashing

import "github.com/ethereum/go-ethereum/common"

// maxGroupedBlocks is the longest input that is hashed in a group. Longer ones seldom have a length in common.
const maxGroupedBlocks = 8

// group is up to eight inputs of one length, and where their sums go.
type group struct {
	inputs [maxLanes]*byte
	sums   [maxLanes]*common.Hash
	count  int
}

func (g *group) sum(blocks int) {
	for i := g.count; i < maxLanes; i++ {
		g.inputs[i], g.sums[i] = g.inputs[0], g.sums[0]
	}
	sumEight(&g.inputs, &g.sums, blocks, &roundConstants)
	g.count = 0
}

// sumInGroups does as [Batch.Sum] does. If an input is too long, it does nothing, and returns false.
func (b *Batch) sumInGroups(sums []common.Hash) bool {
	start := 0
	for _, end := range b.ends {
		if end-start > maxGroupedBlocks*blockBytes {
			return false
		}
		start = end
	}
	var groups [maxGroupedBlocks]group
	start = 0
	for i, end := range b.ends {
		blocks := (end - start) / blockBytes
		g := &groups[blocks-1]
		g.inputs[g.count], g.sums[g.count] = &b.blocks[start], &sums[i]
		g.count++
		if g.count == maxLanes {
			g.sum(blocks)
		}
		start = end
	}
	for i := range groups {
		if groups[i].count > 0 {
			groups[i].sum(i + 1)
		}
	}
	b.blocks, b.ends = b.blocks[:0], b.ends[:0]
	return true
}

// sumEight hashes eight padded inputs, each of that many blocks. It needs AVX-512.
//
//go:noescape
func sumEight(inputs *[maxLanes]*byte, sums *[maxLanes]*common.Hash, blocks int, roundConstants *[24]uint64)
