package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// Settlement does not say which of two posted rivals fell. A restore asks the chain's nodes, and has the operator void the one that
// the chain left. But it may be told to skip a chain, any node may be behind, and the chain may rebuild afterwards. So the core takes
// nobody's word that there are none. Each restored chain is Uncompared until its batches are known and hold no rivals, and again if
// some appear while it is Behind. Meanwhile it stays Stale, and finalizes only what is known to be below all rivals, abandoned or not.
// Only a void chooses between them,
// or the proof that the first has a wrong message, or that either is misplaced.

// noteCompared begins or ends that wait for each chain, and reports whether any has changed.
func (t *step) noteCompared() (changed bool) {
	for i := range t.chains {
		c := &t.chains[i]
		// No more batches fit until some of these blocks are final. The chain's nodes have shown them all.
		full := min(c.known(), c.Posted)-c.final() >= maxPostedBlocks
		waits := c.Behind && (c.Uncompared && c.unread.Len() > 0 && !full || t.finalRivals(c) != nil)
		c.Uncompared, changed = waits, changed || waits != c.Uncompared
	}
	return changed
}

func (s *State) anyUncompared() bool {
	return slices.ContainsFunc(s.chains, func(c chain) bool { return c.Uncompared })
}

// mayHaveRivals reports whether a restored chain may have posted two blocks for one place.
func (s *State) mayHaveRivals(c *chain) bool {
	return s.settlement.stale || c.unread.Len() > 0 || s.finalRivals(c) != nil
}

// mayBeARival reports whether an uncompared chain may have posted a block after one that conflicts with it.
// Batches for which there is no room are not waited for, as the conflict is what keeps them out.
func (s *State) mayBeARival(c *chain, b api.Block) bool {
	if s.rules >= Rules4 && s.hasRivalsOnlyAbove(c, b.Number) {
		return false
	}
	held := *c
	if !c.hasRoom() {
		held.unread = c.unread.Slice(0, 0)
	}
	return c.Uncompared && (s.settlement.stale || held.mayBePosted(b))
}

// hasRivalsOnlyAbove reports whether all of a chain's batches are known, and its lowest rivals are above a height.
func (s *State) hasRivalsOnlyAbove(c *chain, number uint64) bool {
	if !c.Uncompared || s.settlement.stale || c.unread.Len() > 0 {
		return false
	}
	rivals := s.finalRivals(c)
	return rivals != nil && rivals[0].Number > number
}

// finalRivals looks only at final batches, as no other can have made a block final.
func (s *State) finalRivals(c *chain) []api.Block { return c.rivalsIn(s.finalBatches(c)) }

func (s *State) finalBatches(c *chain) []*postedBatch {
	return listed(c.batches)[:c.batchesBy(s.settlement.finalized().Number)]
}

// rivalsIn returns the first block that some batches settle, and one in a later batch that would count if it were invalid, or else nil.
func (c *chain) rivalsIn(batches []*postedBatch) []api.Block {
	rivals, _ := c.findRivals(batches)
	return rivals
}

// findRivals also returns the index of the batch that begins with the second. Of several pairs it takes the lowest, and of those the earliest.
func (c *chain) findRivals(batches []*postedBatch) (rivals []api.Block, index int) {
	settled, last := []api.Block{c.slot(c.final()).id()}, c.FinalBatch
	fell := func(b api.Block) bool { return c.isInvalid(b) || slices.Contains(c.voided, b.Hash) }
	for place, batch := range batches[:lastOverlap(batches)+1] {
		below := batch.First - 1 - c.final()
		if batch.First <= c.final() || below >= uint64(len(settled)) || settled[below].Hash != batch.Parent {
			continue
		}
		if !batch.mayFollow(last) {
			continue
		}
		extends := below == uint64(len(settled)-1)
		for k, hash := range batch.Hashes {
			b := api.Block{Number: batch.First + uint64(k), Hash: hash}
			if fell(b) || !extends && (b == settled[below+1] || c.readElsewhere(b)) {
				break
			} else if !extends {
				if rivals == nil || b.Number < rivals[0].Number {
					rivals, index = []api.Block{settled[below+1], b}, place
				}
				break
			}
			settled, last = append(settled, b), batch.name()
		}
	}
	return rivals, index
}

// belowRivals returns the highest block of an uncompared chain that is posted for good, whichever rivals are voided.
func (s *State) belowRivals(c *chain) uint64 {
	if s.settlement.stale || c.unread.Len() > 0 {
		return c.final()
	} else if rivals := s.finalRivals(c); rivals != nil {
		return min(rivals[0].Number-1, c.countsBy(s.settlement.finalized().Number))
	}
	return c.final()
}

// batchOfSecondRival returns the index of the batch that begins with a block, if that is the second of [State.Rivals], and has no other place.
func (s *State) batchOfSecondRival(c *chain, b api.Block) (index int, found bool) {
	if !c.Uncompared || s.settlement.stale || c.has(b) || b == c.Conflict {
		return 0, false
	}
	rivals, index := c.findRivals(s.finalBatches(c))
	return index, rivals != nil && rivals[1] == b
}

// lastOverlap returns the index of the last batch that begins no higher than an earlier one ends, or -1. It spares a walk through every hash.
func lastOverlap(batches []*postedBatch) int {
	last, next := -1, uint64(0)
	for k, batch := range batches {
		if batch.First < next {
			last = k
		}
		next = max(next, batch.First+uint64(len(batch.Hashes)))
	}
	return last
}

// readElsewhere reports whether a posted hash is that of a block whose header has another number. Its batch can then never count.
func (c *chain) readElsewhere(posted api.Block) bool {
	b, read := (Chain{c}).FindRead(posted.Hash)
	return read && b != posted
}

// PostedElsewhere reports whether a batch has a block's hash at another number. One of the two is misplaced, and a void would undo both.
func (v Chain) PostedElsewhere(b api.Block) bool {
	return slices.ContainsFunc(listed(v.c.batches), func(batch *postedBatch) bool {
		k := slices.Index(batch.Hashes, b.Hash)
		return k >= 0 && batch.First+uint64(k) != b.Number
	})
}

// Rivals returns two posted blocks of which a restored cluster cannot tell which fell, or nil. It waits until one is voided.
func (s *State) Rivals(index int) []api.Block {
	if c := &s.chains[index]; c.Uncompared && !s.settlement.stale {
		return s.finalRivals(c)
	}
	return nil
}

// isFirstRival reports whether a block is the first of those. It may be refuted though its chain is Stale, as no log can have finalized a wrong message.
func (s *State) isFirstRival(index int, b api.Block) bool {
	rivals := s.Rivals(index)
	return rivals != nil && rivals[0] == b
}
