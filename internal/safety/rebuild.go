package safety

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// A chain owes a rebuild for one of two reasons. If it is on an invalid block, it must rebuild on that
// block's parent. If it is astray, on other blocks than its settled ones, it must rebuild on the settled head.

// demandSoundTop tells a chain to rebuild if it has gone back to an invalid block. Its blocks from a height up are new to the branch.
func (t *step) demandSoundTop(c *chain, joined uint64) {
	if c.top() == c.live() {
		c.Owed = nil
		return
	}
	first := c.at(c.live() + 1)
	t.demand(c, api.Rebuild{FirstReplaced: first.Block, RebuildOn: c.at(c.live()).Block}, first.Fate)

	// A posted block that was skipped has had no notice of its own. It must not get one each time it is shown.
	for n := joined; n <= c.top(); n++ {
		if f := c.at(n).Fate; f != nil && f.Notice == 0 {
			told := *f
			told.Notice = cmp.Or(uint64(c.Owed.Notice), t.nextNotice())
			c.update(n, func(b *block) { b.Fate = &told })
		}
	}
}

// demandSettledBranch tells a chain whose blocks differ from its settled ones to rebuild on those,
// once the first of those is known to be sound. If it proves invalid instead, the chain was right.
func (t *step) demandSettledBranch(c *chain, h *Head, differs int) {
	t.announceSoFar()
	first := h.block(differs)
	if first.Number > min(c.Sound, c.Posted) {
		if c.Owed != nil && c.Owed.FirstReplaced != first && !c.has(c.Owed.FirstReplaced) {
			c.Owed = nil // It was about blocks that the chain has left.
		}
		c.remind(h, differs)
		return
	}
	conflict := &fate{Cause: api.CauseSettlementConflict, Origin: api.ChainBlock{ChainID: c.id, Block: first}}
	if t.demand(c, api.Rebuild{FirstReplaced: first, RebuildOn: c.at(c.Posted).Block}, conflict) {
		conflict.Notice = t.nextNotice()
	}
	for k := max(differs, 0); k < len(h.Headers); k++ {
		b := h.block(k)
		firstReported := conflict.Notice > 0 && !c.isInvalid(b) && !c.reportedGone(b)
		if !c.has(b) && (c.findGone(b) == nil || firstReported) {
			c.remember(&block{Block: b, Time: h.Headers[k].Time, Fate: conflict})
		}
	}
}

// demand gives a chain a notice of its own, and reports that it did, unless the chain already owes that rebuild.
func (t *step) demand(c *chain, rebuild api.Rebuild, why *fate) bool {
	if c.Owed != nil && c.Owed.FirstReplaced == rebuild.FirstReplaced && c.Owed.RebuildOn == rebuild.RebuildOn {
		return false
	}
	// A notice has one entry for each chain, so a rollback's goes out first.
	t.announceSoFar()
	t.blame(why.Cause, why.Origin)
	c.Owed = &rebuild
	return true
}

// remind finds the first invalid block among the headers from an index on, which are off the
// branch. The chain still owes the rebuild that a notice told it of, and needs no second one.
func (c *chain) remind(h *Head, from int) {
	for k := from; k < len(h.Headers) && c.Owed == nil; k++ {
		if f := c.fateOf(h.block(k)); f != nil && f.Invalid && f.Notice > 0 {
			c.Owed = &api.Rebuild{FirstReplaced: h.block(k), RebuildOn: h.block(k - 1), Notice: hexutil.Uint64(f.Notice)}
		}
	}
}

// reviewOwed withdraws an order to rebuild on a settled head that is no longer settled.
// If the chain is still off the settled branch, its next head earns it a new one.
func (c *chain) reviewOwed() {
	switch owed := c.Owed; {
	case owed == nil || owed.RebuildOn.Number < owed.FirstReplaced.Number: // The chain is not astray.
	case c.owesUntold() && c.Posted >= owed.FirstReplaced.Number:
		c.Owed = &api.Rebuild{FirstReplaced: owed.FirstReplaced, RebuildOn: c.at(c.Posted).Block}
	case owed.RebuildOn.Number > c.Posted || owed.RebuildOn.Number > c.final() && !c.has(owed.RebuildOn):
		c.Owed = nil
	}
}
