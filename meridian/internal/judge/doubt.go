package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// "Only proof, the chain's own word or an operator's decree makes a block invalid. Until then a block is at most in
// doubt: it and its dependents are retry." This file knows the events that prove nothing.

// mayHaveRestarted reports whether a node that first showed a lower head at that moment "may have been unheard" for a
// second between the two heads.
func (t *trial) mayHaveRestarted(n *node, at moment) bool {
	around := window{at - breakLasts, at + breakLasts}
	return t.maybe.lasting(around, func(e *epoch) bool { return !e.answers(n) }) >= breakLasts-2*pollPace
}

// seemsRestarted reports whether such a node surely "answered no validator for a second or more between the two heads".
func (t *trial) seemsRestarted(n *node, at moment) bool {
	for _, e := range t.faults {
		if e.Do == doKill && e.Node == n.name && e.Lifted <= at && at <= e.End {
			at = e.Lifted - 1 // It shows its first head some time after it is started.
		}
	}
	ended := t.surely.first(window{at, never}, func(e *epoch) bool { return e.answers(n) })
	return ended > at &&
		t.surely.lasting(window{ended - breakLasts, ended}, func(e *epoch) bool { return e.answers(n) }) == 0
}

// answers reports whether a node answers any validator.
func (e *epoch) answers(n *node) bool {
	return slices.ContainsFunc(e.views, func(v view) bool { return e.connected(v.node, n.name) })
}

// provesNothing reports whether a chain that leaves a block for another head at some moment only puts it in doubt.
func (t *trial) provesNothing(left, head *block, at moment) bool {
	replacedBefore := len(head.named) > 0 && head.named[0].issued <= at
	returns := replacedBefore && head.named[0].rolledBack(head) && !head.fits(left) &&
		!t.seemsBack(head, head.named[0], at)
	sidesteps := head.parent == left.parent && t.owesRebuildOn(left, at)
	return returns || sidesteps
}

// owesRebuildOn reports whether a notice had told a chain to rebuild on b, and it was on the replaced block until that
// moment.
func (t *trial) owesRebuildOn(b *block, at moment) bool {
	before := b.chain.moves.before(at).value
	if before == b || !b.under(before) {
		return false
	}
	replaced := branch(b, before)[0]
	return slices.ContainsFunc(replaced.named, func(n *notice) bool {
		return n.issued <= at && !slices.Contains(b.named, n)
	})
}

// lateConsumerWaits returns until when a fall's clock waits: "A consumer that is published after the notice is retry
// until its source builds a new block or is abandoned", unless its declaration invalidates it. It is zero for any other fall.
func (t *trial) lateConsumerWaits(f *fall) moment {
	if f.because == nil || f.inherited() {
		return 0
	}
	source, notices := f.because.block.chain, f.because.notices(t.run.ClockError)
	neverLeft := f.because.invalid && len(f.because.block.left) == 0
	head := source.headAt(f.block.appeared)
	rebuilt := head.number >= f.because.block.number && head.published >= f.because.at && !f.because.block.under(head)
	if neverLeft || rebuilt || len(notices) == 0 || notices[0].issued > f.block.seen()+t.run.ClockError {
		return 0
	}
	_, bound := f.block.boundFrom(f.because.block)
	until := min(bound, source.nextBlockSeen(f.block.appeared))
	if a := source.abandon; a != nil && a.silentUntil > f.block.appeared {
		until = min(until, a.declared)
	}
	return until
}

// unvouchedFrom returns the lowest block of a chain that may be retry at some moment of w, though agree nodes are
// healthy, or nil. The sequencer's node has then been unheard, or low, for 8 s in which the chain has shown no new
// block.
func (t *trial) unvouchedFrom(validator int, c *chain, w window) *block {
	for _, step := range c.moves.during(w) {
		head, at := step.value, min(w.to, c.nextBlockSeen(step.at)-1)
		settled := c.settledHeads.before(w.from).value
		if head.concurred+lowFor > at || !settled.under(head) {
			continue
		}
		unheard := count(c.deciders, func(n *node) bool {
			return t.maybe.lasting(window{at - lowFor, at}, func(e *epoch) bool {
				return e.views[validator].unheard[n]
			}) >= lowFor-pollPace
		}) >= c.decidersNeed
		for _, b := range branch(settled, head) {
			if unheard || t.stayedLow(b, at, func(*node, moment) bool { return true }) {
				return b
			}
		}
	}
	return nil
}

// mayBeUnvouched reports whether any of a check's logs is in such a block, or rests on one.
func (t *trial) mayBeUnvouched(validator int, q *history.Check, w window) bool {
	return slices.ContainsFunc(t.chains, func(c *chain) bool {
		first := t.unvouchedFrom(validator, c, w)
		return first != nil && slices.ContainsFunc(q.Messages, func(m history.Message) bool {
			return slices.ContainsFunc(t.chains[m.Chain].rivals(m.Number), func(b *block) bool {
				return b.reach != nil && b.reach[c.index] >= first.number
			})
		})
	})
}

// judgeProof holds that a notice invalidates no block which was only in doubt, though the notice be true.
func (t *trial) judgeProof(found *findings, n *notice, answer string) {
	for _, b := range n.replaced {
		f := b.fallBy(n.issued)
		if f == nil || f.inherited() || b.named[0] != n {
			continue
		}
		if why := t.whyUnproved(f, n.received+t.run.ClockError); !found.holds(ruleProof, why == "") {
			found.explain(ruleProof, n.received, answer, "%v was only in doubt: %s", b, why)
		}
	}
}

// whyUnproved says why a fall was surely still a doubt at some moment, or nothing.
func (t *trial) whyUnproved(f *fall, by moment) string {
	b, c := f.block, f.cascade
	if f.because != nil {
		if t.awaitsIdleSource(b, by) {
			return "it came after its source's notice, and that chain had neither built since nor been abandoned"
		}
		return ""
	}
	announced := slices.ContainsFunc(b.chain.announced, func(a *announcement) bool { return a.names(b) && a.Sent <= by })
	leftOnce := count(b.left, func(at moment) bool { return at <= by }) == 1
	if !c.isRewind() || !leftOnce || announced || c.rival <= by {
		return ""
	}
	if t.provesNothing(b, b.chain.headAt(f.at), f.at) {
		return "its chain had gone to a sibling, or back to a dropped branch, and had neither built on that nor posted it"
	}
	unbroken := count(b.chain.deciders, func(n *node) bool {
		return !t.seemsRestarted(n, n.views.first(window{f.at, never}, func(s *sight) bool { return !b.under(s.head) }))
	})
	if unbroken < b.chain.decidersNeed {
		return "its chain showed only a low head, after a break"
	}
	return ""
}

// awaitsIdleSource reports whether all that is against a block is that it consumed from rolled-back blocks after their
// notice, their chains have since stood still, and no declaration binds it.
func (t *trial) awaitsIdleSource(b *block, by moment) bool {
	if len(t.voids) > 0 || b.wrong || b.circular ||
		!b.chain.moves.always(window{b.appeared + 1, by}, b.under) {
		return false
	}
	return !slices.ContainsFunc(b.needs, func(n need) bool {
		lost := n.lostBy(by)
		if lost == nil {
			return n.all == 0
		}
		f := lost.fallBy(by)
		notices := f.notices(t.run.ClockError)
		isLate := len(notices) > 0 && notices[0].received+t.run.ClockError < b.appeared
		bound, _ := b.boundFrom(lost)
		return !isLate || bound <= by || !f.cascade.isRewind() || f.invalid || n.chain.abandon != nil ||
			n.chain.nextBlockSeen(f.at) <= by+healthyLag
	})
}

// judgeUnvouched tests any answer about an unposted block that the sequencer's node no longer vouches for.
func (t *trial) judgeUnvouched(found *findings, q *history.Check, a *history.Attempt, i int, b *block, w window) {
	c, why := b.chain, ""
	own, still := c.deciders[0], w.from-c.headAt(w.to).concurred
	if len(c.deciders) == len(c.nodes) || still <= lowFor+healthyLag {
		return
	}
	lately := window{w.from - cascadeBound, w.to}
	isLow := func(s *sight) bool { return s.head != b && s.head.under(b) && branch(s.head, b)[0].posted > w.to }
	switch {
	case t.surely.always(window{w.from - lowFor, w.to}, func(e *epoch) bool { return !e.answers(own) }):
		why = "unheard for 8 s"
	case still > cascadeBound && own.views.always(lately, isLow) && own.shows(b, window{0, w.from}) &&
		t.maybe.always(lately, func(e *epoch) bool { return e.reachesDeciders(c) }):
		why = "below it for 10 s"
	default:
		return
	}
	if !found.holds(ruleUnvouched, a.Answer.Verdict != api.Valid) {
		found.explain(ruleUnvouched, a.Received, t.describe(q, a, i),
			"%v was not posted, no block had followed, and the sequencer's node had been %s", b, why)
	}
}

// followsOwedRebuild reports whether m's log is in a block that stood all through w, and every rival of it had been
// replaced before then, with an order to rebuild. Nodes that trail then show a chain that still owes that.
func (c *chain) followsOwedRebuild(m history.Message, w window) bool {
	p, holders := c.holders(m)
	for b := range p.blocks(holders) {
		notOwed := func(rival *block) bool {
			if rival == b || rival.appeared > w.to {
				return false
			}
			first := branch(fork(rival, b), rival)[0]
			n := first.calledInvalid()
			return rival.has(m) || n == nil || n.received >= w.from || len(first.left) == 0 || first.left[0] < n.received
		}
		if b.stands(w) && !slices.ContainsFunc(c.rivals(b.number), notOwed) {
			return true
		}
	}
	return false
}
