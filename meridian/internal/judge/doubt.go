package judge

import (
	"slices"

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
	return ended > at && t.surely.lasting(window{ended - breakLasts, ended}, func(e *epoch) bool { return e.answers(n) }) == 0
}

// answers reports whether a node answers any validator.
func (e *epoch) answers(n *node) bool {
	return slices.ContainsFunc(e.views, func(v view) bool { return e.connected(v.node, n.name) })
}

// provesNothing reports whether a chain that leaves a block for another head at some moment only puts it in doubt.
func (t *trial) provesNothing(left, head *block, at moment) bool {
	replacedBefore := len(head.named) > 0 && head.named[0].issued <= at
	returns := replacedBefore && head.named[0].rolledBack(head) && !head.fits(left)
	sidesteps := head.parent == left.parent && t.owesRebuildOn(left, at)
	return returns || sidesteps
}

// owesRebuildOn reports whether a notice had told a chain to rebuild on b, and it was on the replaced block until that moment.
func (t *trial) owesRebuildOn(b *block, at moment) bool {
	before := b.chain.moves.before(at).value
	if before == b || !b.under(before) {
		return false
	}
	replaced := branch(b, before)[0]
	return slices.ContainsFunc(replaced.named, func(n *notice) bool { return n.issued <= at && !slices.Contains(b.named, n) })
}

// lateConsumerWaits returns until when a fall's clock waits: "A consumer that is published after the notice is retry
// until its source builds a new block or is abandoned." It is zero for any other fall.
func (t *trial) lateConsumerWaits(f *fall) moment {
	if f.because == nil || f.inherited() {
		return 0
	}
	source, notices := f.because.block.chain, f.because.notices(t.run.ClockError)
	neverLeft := f.because.invalid && len(f.because.block.left) == 0
	if neverLeft || len(notices) == 0 || notices[0].issued > f.block.seen()+t.run.ClockError {
		return 0
	}
	until := source.nextBlockSeen(f.block.appeared)
	if a := source.abandon; a != nil && a.silentUntil > f.block.appeared {
		until = min(until, a.declared)
	}
	return until
}

// unvouchedFrom returns the lowest block of a chain that may be retry at some moment of w, though agree nodes are
// healthy, or nil. The sequencer's node has then been unheard, or low, for 8 s in which the chain has shown no new block.
func (t *trial) unvouchedFrom(validator int, c *chain, w window) *block {
	for _, step := range c.moves.during(w) {
		head, at := step.value, min(w.to, c.nextBlockSeen(step.at)-1)
		settled := c.settledHeads.before(w.from).value
		if head.concurred+lowFor > at || !settled.under(head) {
			continue
		}
		unheard := count(c.deciders, func(n *node) bool {
			return t.maybe.lasting(window{at - lowFor, at}, func(e *epoch) bool { return e.views[validator].unheard[n] }) >= lowFor-pollPace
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
