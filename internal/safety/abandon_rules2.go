package safety

import (
	"math"

	"github.com/meridian-network/belay/api"
)

// Before [Rules3] a derived chain could be abandoned, and a credit that was [Safe.Traced] then stood in for a
// [StillSafe]. Old logs must replay so.

// keepAtAbandon returns the highest block that an abandon does not roll back, given its [Abandon.Safe].
func (c *chain) keepAtAbandon(safe api.Block) uint64 {
	if !c.derived || !c.has(safe) {
		return c.Posted
	}
	return max(c.Posted, safe.Number)
}

// tracedBy returns the highest block that is still safe, or has a traced credit up to a settlement block.
func (c *chain) tracedBy(settlementNumber uint64) uint64 {
	for k := c.batchesBy(settlementNumber) - 1; k >= 0; k-- {
		if batch := c.batches.Get(k); batch.Traced {
			return max(batch.After, c.stillSafe())
		}
	}
	return c.stillSafe()
}

// hasUntraced reports whether a derived chain has a live, safe block with no such credit.
func (c *chain) hasUntraced() bool {
	return c.derived && c.tracedBy(math.MaxUint64) < min(Chain{c}.Safe(), c.live())
}

// retiredByRules2 reports whether a chain was retired before [Rules3]. Its traced credits go on counting, as its nodes
// are never asked again.
func (c *chain) retiredByRules2() bool { return Chain{c}.Retired() && c.Abandoned.RetiredFrom == 0 }
