package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// A claim is what a notice says of the chains and settlement. All of it, "but for blocks built since on those that it
// replaces", must be true of one moment, after every other block that it names was published or posted.
type claim struct {
	*trial
	notice *notice
	// down are the blocks that must have fallen, and posted has sets of which one block must be on settlement.
	down   []*block
	posted [][]*block
	// from is when the last block that it names appeared.
	from moment
}

// judgeMoment tests a notice as a whole, each of whose parts is true of some moment.
func (t *trial) judgeMoment(found *findings, n *notice, answer string) {
	c := t.claimOf(n)
	if len(n.replaced) > 0 && !found.holds(ruleOneMoment, slices.ContainsFunc(c.moments(), c.trueOf)) {
		truth := fmt.Sprintf("at no moment since %s had all of its blocks fallen", t.clock(c.from))
		if len(c.posted) > 0 {
			truth += ", with their rival on settlement"
		}
		found.explain(ruleOneMoment, n.received, answer, "%s", truth)
	}
}

func (t *trial) claimOf(n *notice) *claim {
	c := &claim{trial: t, notice: n}
	for _, b := range n.replaced {
		// Where either outcome is right, the notice's word makes it so. That goes for what is built on it too.
		chosen := slices.ContainsFunc(b.falls, func(f *fall) bool { return f.chosenBy == n && !f.takenBack() })
		if !chosen {
			c.down = append(c.down, b)
		}
		if !slices.Contains(n.replaced, b.parent) {
			c.from = max(c.from, b.appeared)
		}
	}
	for _, part := range n.Chains {
		blocks := t.replacedBy(part)
		if blocks == nil {
			continue
		}
		first := blocks[0]
		if on := first.chain.find(part.RebuildOn); on != nil && !on.under(blocks[len(blocks)-1]) {
			c.posted = append(c.posted, []*block{on})
		}
		if f := first.fallBy(n.received); n.Cause == api.CauseSettlementConflict && n.rolledBack(first) && (f == nil || !f.invalid) {
			c.posted = append(c.posted, t.displacers(n, first))
		}
	}
	return c
}

// takenBack reports whether the block fell only because a notice told of a rollback that was already over.
func (f *fall) takenBack() bool { return !f.invalid && f.cascade.takenBack }

// moments returns the last moment of each stretch in which the claim may be true.
func (c *claim) moments() []moment {
	moments := []moment{c.notice.received}
	for _, b := range c.down {
		for _, f := range b.falls {
			moments = append(moments, f.over)
		}
	}
	for _, b := range slices.Concat(c.posted...) {
		for _, page := range b.pages {
			moments = append(moments, page.left...)
		}
	}
	slices.Sort(moments)
	return slices.Compact(moments)
}

func (c *claim) trueOf(at moment) bool {
	n, w, source := c.notice, c.window(at, at), c.byID[c.notice.Fault.ChainID]
	if source == nil || len(c.posted) > 0 {
		source = c.settler
	}
	stands := func(b *block) bool {
		builtSince := b.appeared > w.to
		return !builtSince && !slices.ContainsFunc(b.falls, func(f *fall) bool { return f.chosenBy != n && w.overlaps(window{f.at, f.over}) })
	}
	unposted := func(set []*block) bool {
		return !slices.ContainsFunc(set, func(b *block) bool { return c.onSettlement(b, w) })
	}
	return c.from <= w.to && w.from <= n.received && c.recentEnough(n, source, w.to) &&
		!slices.ContainsFunc(c.down, stands) && !slices.ContainsFunc(c.posted, unposted)
}

// onSettlement reports whether a batch named b at some moment of w, whether or not it counted.
func (t *trial) onSettlement(b *block, w window) bool {
	return slices.ContainsFunc(b.pages, func(page *block) bool {
		return !t.settler.moves.always(w, func(head *block) bool { return !page.under(head) })
	})
}
