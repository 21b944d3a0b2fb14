package judge

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
)

// follow lets a notice choose, wherever the promises allow two outcomes.
func (r *replay) follow(n *notice) {
	r.following, n.followed = n, true
	defer func() { r.following = nil }()
	if c := r.byID[n.Fault.ChainID]; c != nil {
		r.since = r.now - unseenFor
		r.followVoid(n)
		r.followFault(n, c)
		r.resolve()
		r.since = r.now
	}
	// The notice's own cause comes first. Most of its blocks then fall by the rules, whatever excuses they had.
	replaced := slices.SortedStableFunc(slices.Values(n.replaced), func(a, b *block) int { return cmp.Compare(a.timestamp, b.timestamp) })
	r.choose(n, replaced, func(f *fall) bool { return f.root().chain.ID == n.Fault.ChainID })
	r.choose(n, replaced, func(*fall) bool { return true })
}

// choose condemns each of a notice's blocks that still stands, if it has an excuse that fits.
func (r *replay) choose(n *notice, replaced []*block, fits func(*fall) bool) {
	for _, b := range replaced {
		if f := b.likeliestExcuse(r.now, fits); f != nil && !b.fallen && !n.rolledBack(b) {
			r.since = f.at
			r.condemn(f, api.CauseInvalidMessage)
			r.resolve()
		}
	}
	r.since = r.now
}

// rolledBack reports whether the notice takes b for rolled back, rather than for a consumer that fell.
func (n *notice) rolledBack(b *block) bool {
	return b.chain.ID == n.Fault.ChainID && (n.abandons ||
		(n.Cause == api.CauseRollback || n.Cause == api.CauseSettlementConflict) && b.number >= n.Fault.Block.Number)
}

// followFault holds down the blocks that a notice rightly rolled back. They may be on their chain's
// branch all the same: it may have taken the rollback back, or only have been silent or stayed low.
func (r *replay) followFault(n *notice, c *chain) {
	declared := &cascade{cause: n.Cause, chain: c, declared: r.now}
	abandoned := n.abandons && r.whyNotAbandon(n, c) == ""
	var held []*block
	for _, b := range n.replaced {
		switch {
		case !n.rolledBack(b) || b.invalid:
			continue
		case abandoned && r.mayBeUnposted(b, r.now):
		case r.fellLately(b, n):
			declared.takenBack = declared.takenBack || !b.fallen
		case n.Cause == api.CauseRollback && (r.stayedBelow(b, r.now) || r.leftUnposted(b)), r.invalidatesByWord(n, b),
			n.Cause == api.CauseSettlementConflict && r.skippedRival(n, b):
			declared.presumed = true
		default:
			continue
		}
		b.held, held = true, append(held, b)
		declared.flap = declared.flap || len(b.falls) > 0 && b.fallBy(never).cascade.flap
	}
	declared.takenBack = declared.takenBack && !declared.presumed && !abandoned
	if abandoned {
		r.abandon(declared)
	}
	// Even a block that returns at once, being posted or built upon, gives its consumers an excuse.
	held = slices.DeleteFunc(held, func(b *block) bool { return b.fallen })
	for _, b := range held {
		r.drop(b, declared)
	}
	for _, b := range held {
		if b.under(r.standing(c)) {
			r.join(b)
		}
	}
	r.rebranch(c, declared)
}

// fellLately reports whether a notice may still tell of b's last fall. One that is over is told of at most once.
func (t *trial) fellLately(b *block, n *notice) bool {
	f := b.fallKnownTo(uint64(n.Number), n.issued)
	if f == nil || f.over >= n.issued {
		return f != nil
	}
	told := slices.ContainsFunc(b.named, func(other *notice) bool { return f.at <= other.issued && other.issued <= f.over })
	source := b.chain
	if f.cascade.cause == api.CauseSettlementConflict {
		source = t.settler
	}
	return !told && t.recentEnough(n, source, f.over)
}

// leftUnposted reports whether its chain has left b, and Belay may not have seen the batch that keeps it canonical.
func (r *replay) leftUnposted(b *block) bool {
	if b.published == never || b.under(b.chain.published) {
		return false
	}
	posted := min(b.settledSince(r.now), r.now)
	leftFirst := !b.under(b.chain.headAt(posted + r.run.ClockError))
	return leftFirst && r.mayBeUnposted(b, r.now)
}

// stayedBelow applies the one exception by which a node that is behind shows a rollback: it had shown b,
// and has since stayed lower for 8 s without rising, though not below the settled head.
// "That does not hold if the node answered no validator for a second or more between the two heads."
func (t *trial) stayedBelow(b *block, at moment) bool {
	return t.stayedLow(b, at, func(n *node, since moment) bool { return !t.seemsRestarted(n, since) })
}

// stayedLow is that, for the nodes that count, given since when they have been low.
func (t *trial) stayedLow(b *block, at moment, counts func(n *node, since moment) bool) bool {
	at += t.run.ClockError
	if b.concurred > at-lowFor {
		return false // The agreed head rose meanwhile.
	}
	return count(b.chain.deciders, func(n *node) bool {
		var highest uint64
		var low *block
		since, fell := never, never
		for _, view := range n.views[:n.views.upTo(at)] {
			head := view.value.head
			if low != nil && head.number > low.number {
				if since+lowFor <= view.at && view.at+cascadeBound >= at && t.spares(low, b, since) && counts(n, fell) {
					return true // It rose only while the notice was on its way.
				}
				since = never
			}
			if low != nil && b.under(low) && !b.under(head) {
				fell = view.at
			}
			if low, highest = head, max(highest, head.number); head.number < highest {
				since = min(since, view.at)
			}
		}
		return since+lowFor <= at && t.spares(low, b, since) && counts(n, fell)
	}) >= b.chain.decidersNeed
}

// spares reports whether going back to low would drop b, but nothing that was settled at that moment.
func (t *trial) spares(low, b *block, at moment) bool {
	return low.number < b.number && low.under(b) && t.mayBeUnposted(branch(low, b)[0], at)
}

// standing returns the chain's canonical head: the published one, unless that is off the settled
// branch. Blocks that a notice rolled back return only once they are posted, or agree nodes show
// a new block on top of them.
func (r *replay) standing(c *chain) *block {
	if !c.settled.under(c.published) || c.abandoned(r.now) {
		return c.settled
	}
	tip := c.published
	for b := tip; b != c.settled && (b.held || b.concurred > r.now); b = b.parent {
		if b.held {
			tip = b.parent
		}
	}
	return tip
}

// likeliestExcuse returns, of those that fit, the earliest that still held lately, or else the last, or nil.
func (b *block) likeliestExcuse(now moment, fits func(*fall) bool) (last *fall) {
	for _, f := range b.excuses {
		if !fits(f) {
			continue
		}
		if last = f; max(f.at, f.over)+evidenceAge >= now {
			break
		}
	}
	return last
}
