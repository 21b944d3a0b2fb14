package judge

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// unseenFor is how long a notice may have existed before anyone first saw a sign of it.
const unseenFor = history.Second

// follow lets a notice choose, wherever the promises allow two outcomes.
func (r *replay) follow(n *notice) {
	if c := r.byID[n.Fault.ChainID]; c != nil {
		r.since = r.now - unseenFor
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
		case abandoned && b.posted+agreementLag > r.now, r.fellLately(b, r.now):
		case n.Cause == api.CauseRollback && r.stayedBelow(b, r.now):
			declared.presumed = true
		default:
			continue
		}
		b.held, held = true, append(held, b)
		declared.flap = declared.flap || len(b.falls) > 0 && b.fallBy(never).cascade.flap
	}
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

// fellLately reports whether a notice issued at that moment may still tell of b's last fall.
// One that the chain took back may be told of for 10 s more, not counting time without a quorum.
func (t *trial) fellLately(b *block, at moment) bool {
	f := b.fallBy(at)
	if f == nil || f.over >= at {
		return f != nil
	}
	told := slices.ContainsFunc(b.named, func(n *notice) bool { return f.at <= n.issued && n.issued <= f.over })
	return !told && t.maybe.lasting(window{f.over, at}, (*epoch).hasQuorum) <= cascadeBound
}

// stayedBelow applies the one exception by which a node that is behind shows a rollback: it had shown b,
// and has since stayed lower for 8 s without rising, though not below the settled head.
func (t *trial) stayedBelow(b *block, at moment) bool {
	at += t.run.ClockError
	if b.concurred > at-lowFor {
		return false // The agreed head rose meanwhile.
	}
	return count(b.chain.deciders, func(n *node) bool {
		var highest uint64
		var low *block
		since := never
		for _, view := range n.views[:n.views.upTo(at)] {
			head := view.value.head
			if low != nil && head.number > low.number {
				if since+lowFor <= view.at && view.at+cascadeBound >= at && low.spares(b, since) {
					return true // It rose only while the notice was on its way.
				}
				since = never
			}
			if low, highest = head, max(highest, head.number); head.number < highest {
				since = min(since, view.at)
			}
		}
		return since+lowFor <= at && low.spares(b, since)
	}) >= b.chain.decidersNeed
}

// spares reports whether going back to this block would drop b, but nothing that was settled at that moment.
func (low *block) spares(b *block, at moment) bool {
	return low.number < b.number && low.under(b) && branch(low, b)[0].posted+agreementLag > at
}

// abandon keeps a chain at its settled head until a validator may hear it again. For a while after
// that, Belay may not yet know that it is back.
func (r *replay) abandon(a *cascade) {
	from := window{r.now, never}
	a.silentUntil = r.surely.first(from, func(e *epoch) bool { return e.voterHears(a.chain) })
	a.excusedUntil = agreementLag + r.maybe.first(window{a.silentUntil, never}, func(e *epoch) bool { return e.reaches(a.chain) })
	a.chain.abandon = a
	r.schedule(a.silentUntil, func() { r.rebranch(a.chain, a) })
}

// abandoned reports whether the chain is surely still abandoned.
func (c *chain) abandoned(now moment) bool { return c.abandon != nil && now < c.abandon.silentUntil }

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
		if last = f; max(f.at, f.over)+agreementLag >= now {
			break
		}
	}
	return last
}
