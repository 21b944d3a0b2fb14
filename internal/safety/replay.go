package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// A cluster that was restored from a backup, or was down for long, reads settlement's history
// after the fact. That history does not say which posted blocks were invalid at the time.
//
// Say that B1 consumed a log of A1, and was posted. A1 was rolled back, so B1 became invalid,
// and chain B posted B1' in its place, which was finalized. Today no node may serve B1, or the
// same log may be back in A1', so that B1 looks sound. Taking B1 would make B1' invalid.
//
// A batch is late if it was already final when it was recorded. A posted block is contested if
// a later batch posts a sibling of it, and either batch is late. Then the chain's nodes decide,
// by the next head that they show: the block is settled if they hold it, and invalid if they hold
// another. While settlement is behind, any late batch may be about to be contested.

// contests lists the batches that are not yet taken, by the block that they build on.
type contests map[api.Block][]int

// findContests returns nil unless one of those batches is late, which is nearly always.
func (c *chain) findContests() contests {
	late := false
	for k := int(c.Taken); k < c.batches.Len() && !late; k++ {
		late = c.batches.Get(k).Late
	}
	if !late {
		return nil
	}
	found := contests{}
	for k := int(c.Taken); k < c.batches.Len(); k++ {
		batch := c.batches.Get(k)
		parent := api.Block{Number: batch.First - 1, Hash: batch.Parent}
		found[parent] = append(found[parent], k)
	}
	return found
}

// over reports whether a block of the batch being taken, the child of the settled head, is contested.
func (found contests) over(c *chain, batch *postedBatch, b api.Block) bool {
	return found != nil && slices.ContainsFunc(found[c.at(c.Posted).Block], func(k int) bool {
		later := c.batches.Get(k)
		return k > int(c.Taken) && (batch.Late || later.Late) && len(later.Hashes) > 0 && later.Hashes[0] != b.Hash
	})
}

func (c *chain) fateOfSuperseded(b api.Block) fate {
	return fate{
		Cause: api.CauseSettlementConflict, Origin: api.ChainBlock{ChainID: c.id, Block: b},
		Detail: "its chain left it and posted another block, in history that this cluster did not see",
	}
}
