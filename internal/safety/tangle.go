package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// Chains that collude can build any number of blocks of one timestamp, each consuming from the other's next. Such a
// tangle rises all at once, and all of it is in doubt if its top is. Neither may make the other chains wait while its
// blocks are read one by one. See stuck.go for a tangle that is still growing, and journal/bugs/d-tangle.md.

// tangleBlocks is far more than an honest chain builds in one second.
const tangleBlocks = 64

// fewEdges take less memory than the rest of their block.
const fewEdges = 64

// dropEdgesUpTo is called as blocks become cross-unsafe. They can never be on a cycle now, and edges would be most of
// a checkpoint. If very many rise at once, they leave the index, and those with few edges keep them until they are final.
func (s *State) dropEdgesUpTo(c *chain, height uint64) {
	edged := c.edged
	c.edged = edged.within(height, c.live())
	if height > c.Heads[api.CrossUnsafe]+tangleBlocks && s.rules >= Rules2 {
		s.dropManyEdges(c, edged.within(0, height))
		return
	}
	for n := c.Heads[api.CrossUnsafe] + 1; n <= height; n++ {
		if len(c.at(n).Edges) > 0 {
			c.update(n, func(b *block) { b.Edges = nil })
		}
	}
}

// lowerForAnswer is [lowering.resume], but may give a smaller consistent cut, which costs only a retry. A chain that
// has come down tangleBlocks times within one timestamp goes straight to the floor.
func (s *State) lowerForAnswer(ceiling, floor Cut, last lowering) {
	forcedBy := map[int]int{}
	pass := func() (moved bool) {
		last.keepStuck(s, ceiling)
		return s.lowerOnce(ceiling, floor, forcedBy)
	}
	if !pass() {
		return
	}
	for before, steps := slices.Clone(ceiling), make([]int, len(ceiling)); pass(); copy(before, ceiling) {
		s.skipTangles(before, ceiling, floor, steps)
	}
}

// skipTangles counts each chain's steps within a timestamp, given a ceiling from before and after one pass.
func (s *State) skipTangles(before, ceiling, floor Cut, steps []int) {
	for i, height := range ceiling {
		switch c := &s.chains[i]; {
		case height == before[i]:
		case c.slot(height).time() != c.slot(before[i]).time():
			steps[i] = 0
		case steps[i] < tangleBlocks:
			steps[i]++
		default:
			ceiling[i] = floor[i]
		}
	}
}
