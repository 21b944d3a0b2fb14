package safety

import (
	"fmt"
	"sort"

	"github.com/benbjohnson/immutable"

	"github.com/meridian-network/belay/api"
)

// settlement is what is agreed about the settlement chain.
type settlement struct {
	// blocks runs from the finalized block to the head.
	blocks   *immutable.List[api.Block]
	revision uint64
}

// postedBatch is a batch on settlement.
type postedBatch struct {
	Batch
	In api.Block
	// After is the chain's settled head once this batch is taken, or ignored.
	After uint64
}

func (s *settlement) finalized() api.Block { return s.blocks.Get(0) }
func (s *settlement) head() api.Block      { return s.blocks.Get(s.blocks.Len() - 1) }

func (s *settlement) has(b api.Block) bool {
	low := s.finalized().Number
	return b.Number >= low && b.Number <= s.head().Number && s.blocks.Get(int(b.Number-low)) == b
}

func (r *Settlement) apply(t *step) error {
	s := &t.settlement
	switch final := s.finalized(); {
	case r.Revision != s.revision:
		return ErrStale
	case r.Base.Number < final.Number:
		return fmt.Errorf("%w: the settlement node is behind", ErrStale)
	case r.Base.Number == final.Number && r.Base != final:
		return t.haltForBrokenFinality(r)
	case !s.has(r.Base) || r.Base.Number+uint64(len(r.Blocks)) < r.Base.Number:
		return fmt.Errorf("%w: base %v is not on settlement's branch", ErrInvalidRecord, r.Base)
	}
	head, final := s.head(), s.finalized()
	if err := t.followSettlement(r); err != nil {
		return err
	}
	if s.has(r.Finalized) {
		s.blocks = s.blocks.Slice(int(r.Finalized.Number-final.Number), s.blocks.Len())
	}
	if s.head() == head && s.finalized() == final {
		return ErrNoNews
	}
	s.revision++
	return nil
}

func (t *step) followSettlement(r *Settlement) error {
	s := &t.settlement
	shared, blocks := r.Base.Number, r.Blocks
	for len(blocks) > 0 && s.has(api.Block{Number: shared + 1, Hash: blocks[0].Hash}) {
		shared, blocks = shared+1, blocks[1:]
	}
	reorganized := shared < s.head().Number
	if reorganized {
		t.dropSettlementAbove(shared)
	}
	for _, b := range blocks {
		in := api.Block{Number: s.head().Number + 1, Hash: b.Hash}
		s.blocks = s.blocks.Append(in)
		for _, batch := range b.Batches {
			c, err := t.chain(batch.Chain)
			if err != nil {
				return err
			}
			c.batches = c.batches.Append(&postedBatch{Batch: batch, In: in})
		}
	}
	if reorganized {
		t.announceSoFar()
	}
	return nil
}

func (t *step) dropSettlementAbove(number uint64) {
	s := &t.settlement
	keep := int(number-s.finalized().Number) + 1
	t.blame(api.CauseSettlementReorg, api.ChainBlock{ChainID: t.network.Settlement.ID, Block: s.blocks.Get(keep)})
	s.blocks = s.blocks.Slice(0, keep)
	// Blocks that are no longer posted stay on their branches. Whether they are
	// still canonical is for each chain's next head to say.
	for i := range t.chains {
		c := &t.chains[i]
		kept := c.batchesBy(number)
		c.retakeFrom(kept)
		c.batches = c.batches.Slice(0, kept)
	}
}

// settle takes every batch not yet taken. Settlement outranks the sequencer, so a
// batch that differs from the branch rolls it back. That can invalidate posted
// blocks elsewhere, whose batches must then be taken again; hence the outer loop.
func (t *step) settle() {
	for again := true; again; {
		again = false
		for i := range t.chains {
			c := &t.chains[i]
			for conflict, found := c.takeBatches(); found; conflict, found = c.takeBatches() {
				t.overrule(i, conflict)
				again = true
			}
		}
	}
}

// overrule replaces a chain's branch, from a height, with the batch that conflicts with it.
func (t *step) overrule(i int, first uint64) {
	c := &t.chains[i]
	replaced, wasLive := c.at(first).Block, first <= c.live()
	t.rollBack(i, first, api.CauseSettlementConflict)
	c.takeBatches()
	if wasLive && c.Posted >= first {
		c.Owed = &api.Rebuild{FirstReplaced: replaced, RebuildOn: c.at(c.Posted).Block}
	}
}

// takeBatches takes batches in order, until one differs from the branch. It
// returns the height at which it does.
func (c *chain) takeBatches() (conflict uint64, found bool) {
	for ; int(c.Taken) < c.batches.Len(); c.Taken++ {
		batch := *c.batches.Get(int(c.Taken))
		if batch.After, found = c.take(batch.Batch); found {
			return batch.After + 1, true
		}
		c.Posted = batch.After
		c.batches = c.batches.Set(int(c.Taken), &batch)
	}
	return 0, false
}

// take returns the settled head after a batch. The batch counts only if it extends
// the settled head, and only up to its first invalid block.
func (c *chain) take(batch Batch) (after uint64, conflict bool) {
	after = c.Posted
	if batch.First != after+1 || batch.Parent != c.at(after).Hash {
		return after, false
	}
	for _, hash := range batch.Hashes {
		b := api.Block{Number: after + 1, Hash: hash}
		switch {
		case c.isInvalid(b) || b.Number == 0:
			return after, false
		case b.Number > c.top():
			c.extend(hash, 0)
			c.Revision++
		case !c.has(b):
			return after, true
		}
		after++
	}
	return after, false
}

// retakeFrom forgets the effect of the batches from an index on.
func (c *chain) retakeFrom(index int) {
	c.Taken = min(c.Taken, uint64(index))
	c.Posted = c.postedAfter(int(c.Taken))
}

// postedAfter returns the settled head after the first count batches.
func (c *chain) postedAfter(count int) uint64 {
	if count == 0 {
		return c.final()
	}
	return c.batches.Get(count - 1).After
}

// batchesBy counts the batches in settlement blocks up to a number.
func (c *chain) batchesBy(settlementNumber uint64) int {
	return sort.Search(c.batches.Len(), func(k int) bool { return c.batches.Get(k).In.Number > settlementNumber })
}

// postedBy returns the settled head as of a settlement block.
func (c *chain) postedBy(settlementNumber uint64) uint64 {
	return c.postedAfter(min(c.batchesBy(settlementNumber), int(c.Taken)))
}

// batchOf returns the index of the batch that posted a block, or Taken if none did.
func (c *chain) batchOf(number uint64) int {
	return sort.Search(int(c.Taken), func(k int) bool { return c.batches.Get(k).After >= number })
}
