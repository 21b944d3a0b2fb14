package safety

import (
	"math"
	"math/bits"
	"slices"

	"github.com/meridian-network/belay/api"
)

// trie is an index of some of a chain's live blocks. There can be hundreds of thousands above Matched, and
// every cascade and every abandon must find the first that needs some block. To read them all would let one chain
// slow down every record. So would a search for cycles that read every block with edges. It is derived from the branch, and is in no checkpoint.
//
// It is an immutable binary trie on the blocks' numbers, in which each node sums up the blocks under it. The nil index is empty.
type trie struct {
	first, last uint64
	// reach and waits have, for each chain, the highest block that any of them links to, or waits for.
	reach, waits []uint64
	// inVain is like waits, for [Wait.InVain].
	inVain []uint64
	// digested is set if every block from first to last has a digest.
	digested bool
	// overtakable is set if any of them has declared a NextNotice.
	overtakable bool
	// These are set, in place of those, in the index of the blocks with edges. mostEdges is the most that one block has.
	furthest         furthest
	edges, mostEdges int
	low, high        *trie
}

// index notes a block that has joined the branch, or has changed.
func (c *chain) index(b *block) {
	if b.Number > c.Matched && b.Number <= c.live() {
		c.unmatched = c.unmatched.with(b.Number, leafOf(b))
	}
}

// reindex is for a branch that has been read from a checkpoint, or whose blocks have lost their digests.
func (c *chain) reindex() {
	c.unmatched, c.edged = nil, nil
	for n := c.Heads[api.CrossUnsafe] + 1; n <= c.live(); n++ {
		c.indexEdges(c.at(n))
	}
	for n := c.Matched + 1; n <= c.live(); n++ {
		c.index(c.at(n))
	}
}

func leafOf(b *block) *trie {
	if !b.Digested && len(b.Reach) == 0 && !b.overtakable() {
		return nil
	}
	leaf := &trie{first: b.Number, last: b.Number, reach: b.Reach, digested: b.Digested, overtakable: b.overtakable()}
	for _, w := range b.Waits {
		if w.InVain {
			leaf.inVain = higher(leaf.inVain, append(make([]uint64, w.Chain), math.MaxUint64)) // No block will do.
		}
		leaf.waits = higher(leaf.waits, append(make([]uint64, w.Chain), w.Number))
	}
	return leaf
}

func joined(low, high *trie) *trie {
	switch {
	case low == nil:
		return high
	case high == nil:
		return low
	}
	return &trie{
		first: low.first, last: high.last, reach: higher(low.reach, high.reach), waits: higher(low.waits, high.waits),
		furthest: slices.Clone(low.furthest).withAll(high.furthest), inVain: higher(low.inVain, high.inVain),
		edges: low.edges + high.edges, mostEdges: max(low.mostEdges, high.mostEdges),
		overtakable: low.overtakable || high.overtakable,
		digested:    low.digested && high.digested && low.last+1 == high.first, low: low, high: high,
	}
}

// with gives a block a new leaf, or none.
func (u *trie) with(number uint64, leaf *trie) *trie {
	if u == nil || u.first == number && u.last == number {
		return leaf
	}
	// The numbers under u differ only in their lowest bits, and the highest of those parts low from high.
	differing := bits.Len64(u.first ^ u.last)
	switch {
	case number>>differing < u.first>>differing:
		return joined(leaf, u)
	case number>>differing > u.first>>differing:
		return joined(u, leaf)
	case number>>(differing-1)&1 == 0:
		return joined(u.low.with(number, leaf), u.high)
	}
	return joined(u.low, u.high.with(number, leaf))
}

// within keeps the blocks above low, and up to high.
func (u *trie) within(low, high uint64) *trie {
	switch {
	case u == nil || u.last <= low || u.first > high:
		return nil
	case u.first > low && u.last <= high:
		return u
	}
	return joined(u.low.within(low, high), u.high.within(low, high))
}

// find returns the first block above low, and up to high, that passes a test. A node must pass if any block under it does.
func (u *trie) find(low, high uint64, test func(*trie) bool) (number uint64, found bool) {
	switch {
	case u == nil || u.last <= low || u.first > high || !test(u):
		return 0, false
	case u.first == u.last:
		return u.first, true
	}
	if number, found = u.low.find(low, high, test); found {
		return number, true
	}
	return u.high.find(low, high, test)
}

// digestedAbove returns the last of the blocks that follow a height, without a gap, and have a digest. With none, it is that height.
func (u *trie) digestedAbove(height uint64) uint64 {
	switch {
	case u == nil || u.last <= height || u.first > height+1:
		return height
	case u.digested:
		return u.last
	}
	return u.high.digestedAbove(u.low.digestedAbove(height))
}
