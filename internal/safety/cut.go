package safety

import (
	"slices"
	"sort"

	"github.com/meridian-network/belay/api"
)

// Cut is one height for each chain. It is consistent if no block in it reaches a
// block outside it.
type Cut []uint64

// cutOf collects one height from each chain.
func (s *State) cutOf(height func(*chain) uint64) Cut {
	cut := make(Cut, len(s.chains))
	for i := range s.chains {
		cut[i] = height(&s.chains[i])
	}
	return cut
}

// escape returns a chain on which a reach goes beyond the cut, or -1.
func (cut Cut) escape(reach []uint64) int {
	for i, height := range reach {
		if height > cut[i] {
			return i
		}
	}
	return -1
}

// lower turns a ceiling, in place, into the largest consistent cut under it.
// floor is any consistent cut under the ceiling; a high one only saves time.
//
// For each chain that it lowered, it returns the chain that last forced it down.
// Following these always ends at a chain that the ceiling itself held down: a
// block falls only after the block that it reaches has fallen.
func (s *State) lower(ceiling, floor Cut) (forcedBy map[int]int) {
	forcedBy = map[int]int{}
	for moved := true; moved; {
		moved = false
		for i := range s.chains {
			c := &s.chains[i]
			if ceiling[i] == floor[i] || ceiling.escape(c.at(ceiling[i]).Reach) < 0 {
				continue
			}
			fit := sort.Search(int(ceiling[i]-floor[i]-1), func(k int) bool {
				return ceiling.escape(c.at(floor[i]+1+uint64(k)).Reach) >= 0
			})
			first := floor[i] + 1 + uint64(fit)
			forcedBy[i] = ceiling.escape(c.at(first).Reach)
			ceiling[i] = first - 1
			moved = true
		}
	}
	return forcedBy
}

// closure returns the smallest consistent cut that holds a live block: all that
// the block depends on.
func (s *State) closure(chainIndex int, number uint64) Cut {
	cut := s.cutOf((*chain).final)
	cut[chainIndex] = number
	for moved := true; moved; {
		moved = false
		for i := range s.chains {
			for j, height := range s.chains[i].at(cut[i]).Reach {
				if height > cut[j] {
					cut[j], moved = height, true
				}
			}
		}
	}
	return cut
}

// ceiling returns how high a chain could be at a level, if it depended on no other.
func (s *State) ceiling(c *chain, level api.Level) uint64 {
	switch level {
	case api.CrossUnsafe:
		return c.Matched
	case api.CrossSafe:
		return min(c.Heads[api.CrossUnsafe], c.Posted)
	default:
		return min(c.Heads[api.CrossSafe], c.postedBy(s.settlement.finalized().Number))
	}
}

// level returns the cut at a level, given the heads of the level below.
func (s *State) level(level api.Level) Cut {
	cut := s.cutOf(func(c *chain) uint64 { return s.ceiling(c, level) })
	floor := s.cutOf(func(c *chain) uint64 { return c.Heads[level] })
	if cut.escape(floor) >= 0 {
		floor = s.cutOf((*chain).final)
	}
	s.lower(cut, floor)
	return cut
}

// promote brings the two middle levels up to date. Finality is left to prune, which acts on it.
func (t *step) promote() {
	for i, height := range t.level(api.CrossUnsafe) {
		c := &t.chains[i]
		for n := c.Heads[api.CrossUnsafe] + 1; n <= height; n++ {
			// It can never be on a cycle now, and edges would be most of a checkpoint.
			if len(c.at(n).Edges) > 0 {
				c.update(n, func(b *block) { b.Edges = nil })
			}
		}
		c.Heads[api.CrossUnsafe] = height
	}
	for i, height := range t.level(api.CrossSafe) {
		t.chains[i].Heads[api.CrossSafe] = height
	}
}

// Observation says what a validator has lately heard of one chain.
type Observation struct {
	// Through is the highest block of the branch that the chain's nodes, or settlement's, have shown it.
	Through uint64
	// Heard is whether the chain's own nodes were heard, and agree with the branch.
	Heard bool
}

// Vouch returns the blocks whose whole support has been observed: every block that
// they depend on or wait for. An undigested block could depend on anything, so
// it is left out.
func (s *State) Vouch(observed []Observation) Cut {
	floor := s.cutOf((*chain).final)
	cut := make(Cut, len(s.chains))
	for i, w := range observed {
		cut[i] = max(floor[i], min(w.Through, s.chains[i].live()))
	}
	unheard := func(w Wait) bool {
		return !observed[w.Chain].Heard || cut[w.Chain] < min(w.Number, s.chains[w.Chain].live())
	}
	for moved := true; moved; {
		moved = false
		s.lower(cut, floor)
		for i := range s.chains {
			c := &s.chains[i]
			for n := c.Matched + 1; n <= cut[i]; n++ {
				if b := c.at(n); !b.Digested || slices.ContainsFunc(b.Waits, unheard) {
					cut[i], moved = n-1, true
				}
			}
		}
	}
	return cut
}
