package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// Settlement does not say which of two posted rivals fell, so a restore asks the chain's nodes. Where it could not, the chain is
// Uncompared. It then stays Stale and finalizes nothing, until all its batches are known and hold no rivals.
// If they do hold some, the operator voids the one that the chain left.

// WithUncompared returns a state that has just been restored, with one more chain whose nodes were not compared with its batches.
func (s *State) WithUncompared(index int) *State {
	next := s.clone()
	next.chains[index].Uncompared = true
	return next
}

// noteCompared ends that wait for each chain that has no rivals, and reports whether there was one.
func (t *step) noteCompared() (ended bool) {
	for i := range t.chains {
		if c := &t.chains[i]; c.Uncompared && !t.mayHaveRivals(c) {
			c.Uncompared, ended = false, true
		}
	}
	return ended
}

func (s *State) anyUncompared() bool {
	return slices.ContainsFunc(s.chains, func(c chain) bool { return c.Uncompared })
}

// mayHaveRivals reports whether a restored chain may have posted two blocks for one place.
func (s *State) mayHaveRivals(c *chain) bool {
	return s.settlement.stale || c.unread.Len() > 0 || s.postedRivals(c) != nil
}

// mayBeARival reports whether an uncompared chain may have posted a block after one that conflicts with it.
// Batches for which there is no room are not waited for, as the conflict is what keeps them out.
func (s *State) mayBeARival(c *chain, b api.Block) bool {
	held := *c
	if !c.hasRoom() {
		held.unread = c.unread.Slice(0, 0)
	}
	return c.Uncompared && (s.settlement.stale || held.mayBePosted(b))
}

// postedRivals returns the first block that the batches settle, and one in a later batch that would count if it were invalid, or else nil.
// Only final batches are looked at, as no other can have made a block final.
func (s *State) postedRivals(c *chain) []api.Block {
	settled := []api.Block{c.at(c.final()).Block}
	fell := func(b api.Block) bool { return c.isInvalid(b) || slices.Contains(c.voided, b.Hash) }
	for _, batch := range listed(c.batches)[:c.batchesBy(s.settlement.finalized().Number)] {
		below := batch.First - 1 - c.final()
		if batch.First <= c.final() || below >= uint64(len(settled)) || settled[below].Hash != batch.Parent {
			continue
		}
		extends := below == uint64(len(settled)-1)
		for k, hash := range batch.Hashes {
			b := api.Block{Number: batch.First + uint64(k), Hash: hash}
			if fell(b) || !extends && b == settled[below+1] {
				break
			} else if !extends {
				return []api.Block{settled[below+1], b}
			}
			settled = append(settled, b)
		}
	}
	return nil
}

// Rivals returns two posted blocks of which a restored cluster cannot tell which fell, or nil. It waits until one is voided.
func (s *State) Rivals(index int) []api.Block {
	if c := &s.chains[index]; c.Uncompared && !s.settlement.stale {
		return s.postedRivals(c)
	}
	return nil
}
