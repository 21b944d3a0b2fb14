package safety

import (
	"sort"

	"github.com/meridian-network/belay/api"
)

// postedBatch is a batch on settlement.
type postedBatch struct {
	Batch
	In api.Block
	// After is the chain's settled head once this batch is taken, or ignored.
	After uint64
	// Late is set if settlement had already finalized the batch when it was recorded. See replay.go.
	Late bool `rlp:"optional"`
	// Tally is a running count of the hashes in the chain's batches, up to the end of this one.
	Tally uint64 `rlp:"optional"`
}

// settle takes every batch that can be taken. That displaces no live block, which only a [Trial] does.
func (t *step) settle() {
	for i := range t.chains {
		t.settleChain(i)
	}
}

// settleChain changes no other chain.
func (t *step) settleChain(i int) {
	c := &t.chains[i]
	// An invalid block stays on the branch only for as long as the chain itself is on it.
	if first := max(c.live(), c.Shown) + 1; first <= c.top() {
		t.rollBack(i, first, api.CauseSettlementConflict)
		c.Revision++
	}
	t.takeBatches(i)
	c.reviewOwed()
}

// takeBatches takes a chain's batches in order, until one must wait. A batch counts
// only if it extends the settled head, and only up to its first invalid block.
func (t *step) takeBatches(i int) {
	c := &t.chains[i]
	if c.Paused {
		return
	}
	contests := c.findContests()
	for ; !c.Paused && int(c.Taken) < c.batches.Len(); c.Taken++ {
		batch := *c.batches.Get(int(c.Taken))
		if batch.First == c.Posted+1 && batch.Parent == c.at(c.Posted).Hash {
			for k := 0; k < len(batch.Hashes) && t.take(i, &batch, contests); k++ {
				if c.Posted++; c.at(c.Posted).Declared {
					c.update(c.Posted, (*block).dropDeclaredLinks)
				}
			}
		}
		batch.After = c.Posted
		c.batches = c.batches.Set(int(c.Taken), &batch)
	}
}

// take reports whether a batch's next block, the child of the settled head, is settled.
// If it is not, it is invalid, or else the batch is paused.
func (t *step) take(i int, batch *postedBatch, contests contests) bool {
	c := &t.chains[i]
	b := api.Block{Number: c.Posted + 1, Hash: batch.Hashes[c.Posted+1-batch.First]}
	if b.Number <= c.Corroborated && c.isLive(b) {
		return true
	}
	switch contested := contests.over(c, batch, b); {
	case c.isInvalid(b):
		return false
	case contested && t.justHeard == c && b.Number <= c.Shown:
		c.rememberInvalid(b, c.fateOfSuperseded(b))
		return false
	case contested || batch.Late && t.settlement.behind:
		c.Paused = true
		return false
	case c.isLive(b):
		return true
	case b.Number <= c.live():
		c.Paused, c.Rival = true, b
		return false
	}
	// The block displaces nothing, or only invalid blocks, so it need not be proven first.
	t.rollBack(i, b.Number, api.CauseSettlementConflict)
	c.extend(b.Hash, 0)
	c.Revision++
	return true
}

// reconsider has those batches taken again whose effect may have changed: one
// that is paused, and those with blocks that are not corroborated.
func (c *chain) reconsider() {
	if c.Paused {
		c.retakeFrom(int(c.Taken) - 1)
	}
	c.retakeFrom(c.batchOf(c.Corroborated + 1))
}

// retakeFrom forgets the effect of the batches from an index on.
func (c *chain) retakeFrom(index int) {
	if index < int(c.Taken) {
		c.Taken, c.Posted = uint64(index), c.postedAfter(index)
		c.Paused, c.Rival = false, api.Block{}
	}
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
