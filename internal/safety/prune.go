package safety

import (
	"github.com/meridian-network/belay/api"
)

// goneBlocksKept is how far below the finalized head a gone block is remembered.
// It can never return by then, but an operator may still ask what became of it.
const goneBlocksKept = 2048

// prune raises the finalized level, and forgets what lies below it.
func (t *step) prune() {
	for i, height := range t.level(api.Finalized) {
		c := &t.chains[i]
		if height > c.final() {
			for n := c.final(); n < height; n++ {
				t.forgotten = append(t.forgotten, c.name(n))
			}
			c.finalize(height)
		}
		c.dropSpentBatches()
	}
}

// dropSpentBatches drops the first batches, as far as they are final or were ignored. What
// does not extend the finalized head, or begins with an invalid block, can never count.
func (c *chain) dropSpentBatches() {
	spent := c.batchOf(c.final() + 1)
	if spent > 0 {
		c.batches, c.Taken = c.batches.Slice(spent, c.batches.Len()), c.Taken-uint64(spent)
	}
	if c.Taken > 0 && c.batches.Get(0).First <= c.final() {
		// The first batch left straddles the finalized head.
		rest := *c.batches.Get(0)
		rest.Batch = rest.above(c.at(c.final()).Block)
		c.batches = c.batches.Set(0, &rest)
	}
}

func (c *chain) finalize(height uint64) {
	c.update(height, func(b *block) { b.Reach, b.Shown = nil, true })
	c.branch = c.branch.Slice(int(height-c.final()), c.branch.Len())
	c.Heads[api.Finalized] = height

	for b := range entries(c.gone) {
		if b.Number > height || height-b.Number <= goneBlocksKept {
			break
		}
		c.gone = c.gone.Delete(b)
	}
}

// Forgotten lists the final blocks that the last record made the core forget. The state before
// cannot tell them: one record may put posted blocks in the place of published ones, and finalize them.
func (s *State) Forgotten() []api.ChainBlock { return s.forgotten }
