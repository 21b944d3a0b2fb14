package judge

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A derived chain's "posted blocks are those that agree of its nodes call safe". Honest nodes call a block safe only
// while it is on their branch, and its batch on settlement. So its batches count as any chain's do, but only that far.

// noteSafe notes on each block of a derived chain when agree nodes had first called it safe.
func (c *chain) noteSafe(records []*history.Safe) {
	slices.SortStableFunc(records, func(a, b *history.Safe) int { return cmp.Compare(a.At, b.At) })
	heads := make([]steps[*block], len(c.nodes))
	for _, r := range records {
		if i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == r.Node }); i >= 0 {
			heads[i].set(r.At, c.shownAs(r.Block.Number, r.Block.Hash))
		}
	}
	for b, at := range firstCovered(heads, c.agree) {
		b.calledSafe = at
	}
}

// mayCount reports whether a batch can now settle b.
func (r *replay) mayCount(b *block) bool {
	return !b.chain.Derived || (b.calledSafe <= r.now && b.under(b.chain.published))
}

// unpost takes a derived chain's settled head down to its published branch: "A chain that leaves a posted block does
// not roll it back, unless it is derived."
func (r *replay) unpost(c *chain) {
	c.settled, c.settledFinally = fork(c.settled, c.published), fork(c.settledFinally, c.published)
	r.unsettled = true
}

// revive brings back what has become sound: "A safe block that was not voided, and what is built on it, is judged
// afresh by the Rules, against its sources' present branches." Blocks may need each other, so it begins with all that
// could come back, and leaves out those that lack support until none does.
func (r *replay) revive() {
	var blocks []*block
	for _, c := range r.chains {
		if c.Derived && c.published.invalid && !c.abandoned(r.now) {
			blocks = append(blocks, r.fallenOnSafe(c)...)
		}
	}
	for count := -1; count != len(blocks); {
		candidates := slices.Clone(blocks)
		count, blocks = len(blocks), slices.DeleteFunc(blocks, func(b *block) bool { return !b.soundAfresh(candidates) })
	}
	for _, b := range blocks {
		b.invalid, r.unsettled = false, true
		if b.under(b.chain.tip()) {
			r.join(b)
		}
	}
}

// fallenOnSafe returns the invalid blocks of a chain's published branch, if the lowest of them is safe.
func (r *replay) fallenOnSafe(c *chain) []*block {
	sound := c.published
	for sound.invalid {
		sound = sound.parent
	}
	blocks := branch(sound, c.published)
	if blocks[0].calledSafe > r.now || !r.onSettlement(blocks[0], window{r.now, r.now}) {
		return nil
	}
	return blocks
}

// soundAfresh reports whether nothing would be against b, if some invalid blocks came back with it.
func (b *block) soundAfresh(with []*block) bool {
	comesBack := func(other *block) bool { return slices.Contains(with, other) }
	lacks := func(n need) bool {
		met := n.source() != nil || slices.ContainsFunc(slices.Collect(n.blocks(n.all)), comesBack)
		return !met && (n.lost() != nil || n.passedBy(n.chain.tip()) || n.chain.abandon != nil)
	}
	voided := slices.ContainsFunc(b.named, func(n *notice) bool {
		return n.followed && n.Cause == api.CauseVoided && n.Fault.Block.Hash == b.hash
	})
	parentStands := !b.parent.invalid || comesBack(b.parent)
	return parentStands && !voided && !b.wrong && !b.circular && !slices.ContainsFunc(b.needs, lacks)
}

// dateFinality notes from when Belay must show each block as finalized, if that may be later than the truth.
func (t *trial) dateFinality() {
	for _, b := range t.blocks {
		restsOnDerived := slices.ContainsFunc(t.chains, func(c *chain) bool { return c.Derived && b.reach[c.index] > 0 })
		if b.level != api.Finalized || !restsOnDerived {
			continue
		}
		safeSince := never
		for _, step := range slices.Backward(b.levels) {
			if step.value < api.CrossSafe {
				break
			}
			safeSince = step.at
		}
		b.surelyFinal = t.creditFinal(safeSince)
	}
}

// surely returns the highest block, of b and those under it, that must seem to have b's level at that moment.
func (b *block) surely(level api.Level, at moment) *block {
	for level == api.Finalized && b.surelyFinal > at {
		b = b.parent
	}
	return b
}
