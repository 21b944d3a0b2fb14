package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// A backup may have compared some of a block's messages with a chain that has since died, while the block waited for another.
// Nobody can compare those again. But that they match certain blocks is true in any history, so it counts again once those very
// blocks are final. No link comes back with it, so it can invalidate nothing. For blocks that were cross-unsafe, see redigest.go.

// comparison is what a block's digests had found. Every message of a chain that is not in Waits has matched a block at or below Reach.
// Those heights stand for the blocks that were live then, so they mean nothing above their chain's Unmoved.
type comparison struct {
	Reach []uint64
	Waits []uint32
}

func comparisonOf(chain int, b *block) *comparison {
	found := &comparison{Reach: slices.Clone(b.provenReach()), Waits: mapped(b.Waits, func(w Wait) uint32 { return w.Chain })}
	if chain < len(found.Reach) {
		found.Reach[chain] = 0 // A block's hash fixes its ancestors.
	}
	return found
}

// plus adds up two comparisons, of which the first may be nil.
func (c *comparison) plus(other *comparison) *comparison {
	if c == nil {
		return other
	}
	compared := func(chain uint32) bool { return !slices.Contains(c.Waits, chain) }
	return &comparison{Reach: higher(c.Reach, other.Reach), Waits: slices.DeleteFunc(slices.Clone(other.Waits), compared)}
}

// completes reports whether a comparison has all that a block's present digests lack.
func (c *comparison) completes(b *block) bool {
	bothWait := func(w Wait) bool { return slices.Contains(c.Waits, w.Chain) }
	return len(c.Waits) == 0 || b.Digested && !slices.ContainsFunc(b.Waits, bothWait)
}

// keepComparisonsAside comes just before the blocks that are not cross-unsafe lose their digests.
func (s *State) keepComparisonsAside() {
	unmoved := s.cutOf(func(c *chain) uint64 { return c.Unmoved })
	for i := range s.chains {
		c := &s.chains[i]
		for n := c.Heads[api.CrossUnsafe] + 1; n <= c.live(); n++ {
			c.update(n, func(b *block) {
				if b.Compared != nil && unmoved.escape(b.Compared.Reach) >= 0 {
					b.Compared = nil
				}
				if b.Digested {
					b.Compared = b.Compared.plus(comparisonOf(i, b))
				}
			})
		}
		c.Unmoved = c.live()
	}
}

// takeComparisonsBack completes each chain's next blocks, as far as they are posted for good and a backup had compared what they lack
// with blocks that are now final. It reports whether there was one.
func (t *step) takeComparisonsBack() (took bool) {
	for i := range t.chains {
		for c := &t.chains[i]; c.Matched < c.Posted && t.mayTakeBack(c, c.at(c.Matched+1)); took = true {
			c.update(c.Matched+1, (*block).markComplete)
			c.raiseMatched()
		}
	}
	return took
}

func (s *State) mayTakeBack(c *chain, b *block) bool {
	if b.Compared == nil || !b.Compared.completes(b) || s.mayHavePostedMore(c) || b.Number > s.postedForGood(c) {
		return false
	}
	return s.cutOf(func(source *chain) uint64 { return min(source.Unmoved, source.final()) }).escape(b.Compared.Reach) < 0
}

// markComplete drops what a block keeps only while it waits.
func (b *block) markComplete() {
	b.Digested, b.Waits, b.Pieces, b.Unsure, b.Compared = true, nil, nil, nil, nil
}
