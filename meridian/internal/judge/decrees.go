package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// This file has what an operator can make true by asking: an abandon, forced or not, and a void.

// forcedBy returns the forced abandon that a notice of that moment may rest on, or nil.
func (t *trial) forcedBy(c *chain, at moment) *history.Abandon {
	for _, a := range t.abandons {
		over := a.ReadmitAcked != 0 && a.ReadmitAcked+unseenFor < at
		if a.Force && a.Chain == c.index && a.Sent <= at+t.run.ClockError && !over {
			return a
		}
	}
	return nil
}

// whyNotAbandon says what is wrong with a notice that abandons a chain, or nothing.
func (t *trial) whyNotAbandon(n *notice, c *chain) string {
	asked := slices.ContainsFunc(t.abandons, func(a *history.Abandon) bool {
		return !a.Force && a.Chain == c.index && a.Sent <= n.issued+t.run.ClockError
	})
	switch {
	case c.Derived:
		return "a derived chain cannot be abandoned"
	case t.forcedBy(c, n.issued) != nil:
	case !asked && t.run.AbandonAfter == 0:
		return "nobody had asked for it"
	case t.maybe.always(window{n.issued - evidenceAge, n.issued}, func(e *epoch) bool { return e.voterHears(c) }):
		return "a voter could hear the chain"
	case t.surely.always(window{n.issued - cascadeBound, n.issued}, func(e *epoch) bool { return !e.voterHears(t.settler) }):
		return "no voter could hear settlement"
	case !asked && t.silence(c, n.issued) < t.run.AbandonAfter:
		return fmt.Sprintf("the voters had heard settlement, and not the chain, for only %.1f s", seconds(t.silence(c, n.issued)))
	}
	return ""
}

// silence returns for how long a chain may have been silent by some moment just before that one. It "counts only time
// in which the voters were running, and heard settlement", from a second before the last time that one heard the chain.
func (t *trial) silence(c *chain, at moment) moment {
	since := t.run.Start - t.run.AbandonAfter
	for i, step := range t.maybe[:t.maybe.upTo(at-evidenceAge)] {
		until := at
		if i+1 < len(t.maybe) {
			until = min(at, t.maybe[i+1].at)
		}
		if step.value.voterHears(c) && until-step.at > silenceBound {
			since = until - silenceBound
		}
	}
	return t.surely.lasting(window{since, at}, func(e *epoch) bool {
		return slices.ContainsFunc(e.views, func(v view) bool { return v.voter && v.hears[t.settler.index] })
	})
}

// abandon keeps a chain at its settled head until a validator may hear it again. A forced one "lasts until the chain
// is readmitted", whether or not it is then heard. For a while after that, Belay may not yet know that it is back.
func (r *replay) abandon(a *cascade) {
	surelyFrom := r.now
	a.silentUntil = r.surely.first(window{r.now, never}, func(e *epoch) bool { return e.voterHears(a.chain) })
	if forced := r.forcedBy(a.chain, r.now); forced != nil {
		a.forced, a.silentUntil, surelyFrom = true, max(r.now, orNever(forced.ReadmitSent)), orNever(forced.ReadmitAcked)
	}
	a.excusedUntil = evidenceAge + r.maybe.first(window{max(a.silentUntil, surelyFrom), never}, func(e *epoch) bool { return e.reaches(a.chain) })
	a.chain.abandon = a
	r.schedule(a.silentUntil, func() { r.rebranch(a.chain, a) })
}

// tickedWhileForcedOut returns how long a fall's clock ran, by that moment, while its chain was abandoned by force and
// its block had already been replaced. Belay follows no such chain back to an old block, and so need not tell it yet:
// "If it returns, it is told of any of its blocks that consumed what fell."
func (t *trial) tickedWhileForcedOut(f *fall, until moment) (ticked moment) {
	for _, a := range t.abandons {
		forced := a.Force && a.Acked != 0 && a.Chain == f.block.chain.index
		replaced := slices.ContainsFunc(f.block.named, func(n *notice) bool { return uint64(n.Number) <= a.Notice })
		if forced && replaced && !t.wasShown(f.block, api.LocalUnsafe, a.Acked) {
			ticked += t.ticked(f, min(until, orNever(a.ReadmitSent))) - t.ticked(f, min(until, a.Acked))
		}
	}
	return ticked
}

func orNever(at moment) moment {
	if at == 0 {
		return never
	}
	return at
}

// abandoned reports whether the chain is surely still abandoned.
func (c *chain) abandoned(now moment) bool { return c.abandon != nil && now < c.abandon.silentUntil }

// voided returns the block that a notice voids, if an operator had asked for that, or else nil.
func (t *trial) voided(n *notice) *block {
	c := t.byID[n.Fault.ChainID]
	if n.Cause != api.CauseVoided || c == nil || !slices.ContainsFunc(t.voids, func(v *history.Void) bool {
		return v.Chain == c.index && v.Block == n.Fault.Block && v.Sent <= n.issued+t.run.ClockError
	}) {
		return nil
	}
	return c.find(&n.Fault.Block)
}

// followVoid condemns a voided block. One that may be voided is not finalized meanwhile: see [replay.willFall].
func (r *replay) followVoid(n *notice) {
	if b := r.voided(n); b != nil && !b.invalid && b.number > b.chain.anchor.number {
		b.appeared = min(b.appeared, r.now)
		r.condemn(&fall{block: b, cascade: &cascade{cause: api.CauseVoided, chain: b.chain, declared: r.now}, unpublished: b.published == never}, "")
	}
}

// judgeDecrees holds that only what was asked for is decreed, and that whatever was acknowledged has its notice.
func (t *trial) judgeDecrees(found *findings) {
	for n := range t.notices.all() {
		answer := fmt.Sprintf("notice %d (%s) blamed %v of chain ID %v", uint64(n.Number), n.Cause, n.Fault.Block, n.Fault.ChainID)
		if n.Cause == api.CauseVoided && !found.holds(ruleVoid, t.voided(n) != nil) {
			found.explain(ruleVoid, n.received, answer, "nobody had asked to void that block")
		}
		if !n.abandons {
			continue
		}
		why := "no such chain is configured"
		if c := t.byID[n.Fault.ChainID]; c != nil {
			why = t.whyNotAbandon(n, c)
		}
		if !found.holds(ruleAbandon, why == "") {
			found.explain(ruleAbandon, n.received, answer, "%s", why)
		}
	}
	for _, a := range t.abandons {
		n, c := t.notices[a.Notice], t.chain(a.Chain)
		if a.Acked != 0 && !found.holds(ruleAbandon, n != nil && c != nil && n.Cause == api.CauseAbandoned && n.Fault.ChainID == c.ID) {
			found.explain(ruleAbandon, a.Acked, fmt.Sprintf("the abandon of chain %d gave notice %d", a.Chain, a.Notice), "no notice of that number abandons that chain")
		}
	}
	for _, v := range t.voids {
		if n := t.notices[v.Notice]; v.Acked != 0 && !found.holds(ruleVoid, n != nil && n.Cause == api.CauseVoided && n.Fault.Block == v.Block) {
			found.explain(ruleVoid, v.Acked, fmt.Sprintf("voiding %v of chain %d gave notice %d", v.Block, v.Chain, v.Notice), "no notice of that number voids that block")
		}
	}
}
