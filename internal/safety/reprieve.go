package safety

import (
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
)

// A block that was rolled back, and whose source then fell, is skipped as invalid if it is posted. No notice says so, as nothing
// falls. Its chain may therefore go back to it, and a cluster that was restored from an older backup may finalize it.
// So a restore reprieves such a block: it is only rolled back, and its batch is taken again.
// Once its chain's batches have been read, it is invalid again, unless a final one has it and all its sources may have been final too.

// reprieved is the Detail of such a block's fate meanwhile.
const reprieved = "it was skipped as invalid before a restore, and another restore may have finalized it"

// reprieve is such a block, and the fate that the backup gave it.
type reprieve struct {
	Block api.Block
	Fate  fate
	// Needs has the blocks that it had consumed from. A backup of an earlier version has only the one in Fate.
	Needs []Link `rlp:"optional"`
}

// isUnreported reports whether a gone block is invalid only by a link, and has had no notice for that.
// A derived chain's needs no reprieve, as it is judged afresh once it is safe.
func (c *chain) isUnreported(gone *block) bool {
	return gone.Fate.Invalid && gone.Fate.Notice == 0 && !slices.Contains(c.voided, gone.Hash) && !c.derived
}

// unreportedUpTo returns those that are above the finalized head, and no higher than a number.
func (c *chain) unreportedUpTo(number uint64) (blocks []*block) {
	it := c.gone.Iterator()
	for it.Seek(api.Block{Number: c.final() + 1}); !it.Done(); {
		_, gone, _ := it.Next()
		if gone.Number > number {
			break
		} else if c.isUnreported(gone) {
			blocks = append(blocks, gone)
		}
	}
	return blocks
}

// grantReprieves returns the blocks that stay cross-safe. The batches that counted in the place of a reprieved block may no longer do so.
func (t *step) grantReprieves() Cut {
	stays := t.cutOf(func(c *chain) uint64 { return c.Heads[api.CrossSafe] })
	for i := range t.chains {
		c := &t.chains[i]
		for _, gone := range c.unreportedUpTo(math.MaxUint64) {
			c.reprieves = append(slices.Clip(c.reprieves), reprieve{gone.Block, *gone.Fate, gone.Needs})
			rolledBack := *gone
			rolledBack.Fate = &fate{Cause: api.CauseRollback, Origin: api.ChainBlock{ChainID: c.id, Block: gone.Block}, Detail: reprieved, Notice: t.notices.base}
			c.remember(&rolledBack)
			c.retakeFrom(c.batchOf(gone.Number - 1))
		}
		trial := t.begin() // The batches are really taken only once the backup's links are gone.
		trial.takeBatches(i)
		stays[i] = min(stays[i], trial.chains[i].Posted)
	}
	t.lower(stays, t.cutOf((*chain).final))
	return stays
}

// endReprieve makes a reprieved block invalid again if it cannot have been final, and reports whether it has.
func (t *step) endReprieve() bool {
	for i := range t.chains {
		c := &t.chains[i]
		for k := 0; k < len(c.reprieves) && !t.settlement.stale && c.unread.Len() == 0; {
			r := c.reprieves[k]
			over := r.Block.Number <= c.final() || c.isInvalid(r.Block)
			spared := !over && c.mayHavePostedBy(r.Block, t.settlement.finalized().Number) && !t.ofSource(r, t.wasNeverFinal)
			if spared && t.ofSource(r, t.mayProveNeverFinal) {
				k++
				continue
			}
			c.reprieves = slices.Concat(c.reprieves[:k], c.reprieves[k+1:])
			switch {
			case over || spared:
				continue
			case c.has(r.Block):
				t.announceSoFar() // Its cause is that of a notice long past.
				t.invalidate(map[int]uint64{i: r.Block.Number}, r.Fate)
			default:
				c.rememberInvalid(r.Block, r.Fate)
			}
			return true
		}
	}
	return false
}

// ofSource puts a question about a reprieved block's sources, and reports whether it holds of any.
func (s *State) ofSource(r reprieve, holds func(Link) bool) bool {
	via := r.Fate.Via
	return via != nil && holds(Link{Chain: uint32(s.indexOf[via.ChainID]), Block: via.Block}) || slices.ContainsFunc(r.Needs, holds)
}

// stopsAtReprieved reports whether a batch in settlement's blocks up to a number is in conflict at a reprieved block.
// The backup had taken that batch as far as the block below, and a dead chain cannot end the conflict. So that part counts.
func (c *chain) stopsAtReprieved(settlementNumber uint64) bool {
	if c.Conflict == (api.Block{}) {
		return false
	}
	gone := c.findGone(c.Conflict)
	return gone != nil && gone.Fate.Detail == reprieved && c.batchesBy(settlementNumber) > int(c.Taken)
}

// mayHavePostedBy reports whether a batch that is not spent may have a block, in settlement's blocks up to a number.
func (c *chain) mayHavePostedBy(b api.Block, settlementNumber uint64) bool {
	for k, end := c.batchOf(c.final()+1), c.batchesBy(settlementNumber); k < end; k++ {
		if batch := c.batches.Get(k); batch.Shed || batch.above(b).First != batch.First {
			return true
		}
	}
	return false
}
