package hashing

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// simdLane is one of the hashes in progress. It has the blocks from next to just below end left, and is idle if that is none.
type simdLane struct{ input, next, end int }

// sumInLanes hashes inputs of any lengths. A lane takes the next as soon as it is free. The longest go first, or they
// would end alone.
func (b *Batch) sumInLanes(sums []common.Hash) {
	slices.SortFunc(b.rest, func(i, k int) int { return b.blocksOf(k) - b.blocksOf(i) })
	var all [maxLanes]simdLane
	lanes := all[:b.lanes]
	for waiting, left := b.rest, len(b.rest); left > 0; {
		for k := range lanes {
			if lanes[k].next == lanes[k].end && len(waiting) > 0 {
				i := waiting[0]
				lanes[k], waiting = simdLane{i, b.starts[i], b.starts[i+1]}, waiting[1:]
				for w := range stateWords {
					b.words[w*b.lanes+k] = 0
				}
			}
		}
		blocks := b.advance(lanes)
		for k := range lanes {
			if l := &lanes[k]; l.next < l.end {
				if l.next += blocks; l.next == l.end {
					squeeze(&sums[l.input], b.words[k:], b.lanes)
					left--
				}
			}
		}
	}
}

// advance absorbs as many blocks as every busy lane has left. An idle lane absorbs the batch's first ones.
func (b *Batch) advance(lanes []simdLane) (blocks int) {
	blocks = math.MaxInt
	for k, l := range lanes {
		if b.inputs[k] = &b.blocks[0]; l.next < l.end {
			b.inputs[k], blocks = &b.blocks[l.next*blockBytes], min(blocks, l.end-l.next)
		}
	}
	b.absorb(&b.words, &b.inputs, blocks)
	return blocks
}
