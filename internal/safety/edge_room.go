package safety

import (
	"math"
	"sort"

	"github.com/meridian-network/belay/api"
)

// A chain chooses how many edges its blocks have, and how long they stay below cross-unsafe. So each chain has room
// for only so many, and a message that needs another waits.
//
// A ring may need more than that before any of it can rise. But a block is ordered once all that its logs come after
// is in complete blocks. No later edge can put it on a cycle, so its own make room. Some chain of a ring always has
// room, or such a block, unless the edges that are known close a cycle.

// maxChainEdges is how many edges a chain's blocks may have before others wait for room.
const maxChainEdges = 1 << 20

// HasRoomForEdges reports whether a digest may give edges to a block of a chain. Those of later blocks never hold up
// the lowest that is undecided.
func (s *State) HasRoomForEdges(i int, number uint64) bool {
	c := &s.chains[i]
	if number > c.Matched+1 {
		return c.edged.countEdges() < maxChainEdges
	}
	last, crowded := c.lastInTheWay()
	return !crowded || s.isOrdered(i, last)
}

// makeRoomForEdges is called before a block of a chain gains some.
func (s *State) makeRoomForEdges(i int) {
	c := &s.chains[i]
	if last, crowded := c.lastInTheWay(); crowded && s.rules >= Rules3 && s.isOrdered(i, last) {
		c.dropEdges(c.edged.within(0, last), 0)
	}
}

// lastInTheWay returns the block up to which edges must go, if the matched blocks leave no room for the next one's.
func (c *chain) lastInTheWay() (last uint64, crowded bool) {
	low := c.Heads[api.CrossUnsafe]
	leavesRoom := func(k int) bool { return c.edged.within(low+uint64(k), c.Matched).countEdges() < maxChainEdges }
	if c.edged.countEdges() < maxChainEdges || leavesRoom(0) {
		return 0, false
	}
	return low + uint64(sort.Search(int(c.Matched-low), leavesRoom)), true
}

// isOrdered reports whether a block's logs come after none but those of matched blocks.
func (s *State) isOrdered(i int, number uint64) bool {
	r := ordering{State: s, cursors: make([]*cursor, len(s.chains))}
	r.through(i, position{number, math.MaxUint32}) // Live blocks are on no cycle.
	for j, reached := range r.cursors {
		if reached != nil && reached.block > s.chains[j].Matched {
			return false
		}
	}
	return true
}

// dropManyEdges frees the memory of some blocks whose edges no longer count, unless they have only a few.
func (s *State) dropManyEdges(c *chain, blocks *trie) {
	if s.rules >= Rules3 {
		c.dropEdges(blocks, fewEdges)
	}
}

// dropEdges takes the edges from those of some blocks that have more than so many.
func (c *chain) dropEdges(blocks *trie, over int) {
	hasMore := func(u *trie) bool { return u.mostEdges > over }
	for n, found := blocks.find(0, c.top(), hasMore); found; n, found = blocks.find(n, c.top(), hasMore) {
		c.update(n, func(b *block) { b.Edges = nil })
	}
}

func (u *trie) countEdges() int {
	if u == nil {
		return 0
	}
	return u.edges
}
