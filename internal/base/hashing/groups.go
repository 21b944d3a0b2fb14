package hashing

import "github.com/ethereum/go-ethereum/common"

// maxGroupedBlocks is the longest input that is hashed in a group. Longer ones seldom have a length in common.
const maxGroupedBlocks = 8

// group lists inputs of one length, at most one for each lane.
type group struct {
	inputs [maxLanes]int
	count  int
}

// sumInGroups hashes the inputs that fill the lanes with others of their length. It lists the rest.
func (b *Batch) sumInGroups(sums []common.Hash) {
	var groups [maxGroupedBlocks]group
	for i := range b.count() {
		blocks := b.blocksOf(i)
		if blocks > maxGroupedBlocks {
			b.rest = append(b.rest, i)
			continue
		}
		g := &groups[blocks-1]
		g.inputs[g.count] = i
		if g.count++; g.count < b.lanes {
			continue
		}
		for lane, k := range g.inputs[:b.lanes] {
			b.inputs[lane] = &b.blocks[b.starts[k]*blockBytes]
		}
		b.sum(&b.inputs, &b.sums, blocks)
		for lane, k := range g.inputs[:b.lanes] {
			putHash(sums[k][:], &b.sums[lane])
		}
		g.count = 0
	}
	for k := range groups {
		b.rest = append(b.rest, groups[k].inputs[:groups[k].count]...)
	}
}
