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
		if c := &t.chains[i]; height > c.final() {
			c.finalize(height)
		}
	}
}

func (c *chain) finalize(height uint64) {
	c.update(height, func(b *block) { b.Reach = nil })
	c.branch = c.branch.Slice(int(height-c.final()), c.branch.Len())
	c.Heads[api.Finalized] = height

	spent := c.batchOf(height + 1)
	c.batches = c.batches.Slice(spent, c.batches.Len())
	c.Taken -= uint64(spent)
	if c.Taken > 0 {
		// The first batch left may straddle the new finalized head.
		rest := *c.batches.Get(0)
		rest.Hashes = rest.Hashes[height+1-rest.First:]
		rest.First, rest.Parent = height+1, c.at(height).Hash
		c.batches = c.batches.Set(0, &rest)
	}

	for it := c.gone.Iterator(); !it.Done(); {
		number, _, _ := it.Next()
		if number > height || height-number <= goneBlocksKept {
			break
		}
		c.gone = c.gone.Delete(number)
	}
}
