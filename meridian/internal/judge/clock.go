package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// dateEvidence notes on a rollback when Belay could first have learned of it, in each of the three ways.
func (t *trial) dateEvidence(c *cascade) {
	c.shownLow, c.announced, c.rival = never, never, never
	if c.cause == api.CauseSettlementConflict {
		t.dateConflict(c)
	}
	if !c.isRewind() {
		return
	}
	first, at := c.falls[0].block, c.falls[0].at
	leaves := func(head *block) bool { return !first.under(head) && !t.provesNothing(first, head, at) }
	var lows []moment
	for _, n := range c.chain.deciders {
		low := n.views.first(window{at, never}, func(s *sight) bool { return leaves(s.head) })
		if n.shows(first, window{at - healthyLag, at}) && !t.mayHaveRestarted(n, low) {
			lows = append(lows, low)
		}
	}
	c.shownLow = nth(lows, c.chain.decidersNeed)
	for _, a := range c.chain.announced {
		if (window{at, c.falls[0].over}).holds(a.Sent) && a.names(first) {
			c.announced = min(c.announced, t.heardAt(a))
		}
	}
	c.rival = c.chain.moves.first(window{at, never}, func(head *block) bool { return head.number >= first.number && leaves(head) })
	if doubtful := c.chain.headAt(at); t.provesNothing(first, doubtful, at) {
		if posted := branch(fork(first, doubtful), doubtful)[0].posted; !first.fits(c.chain.headAt(posted)) {
			c.rival = min(c.rival, max(at, posted))
		}
	}
	if c.rival != never {
		c.rivalBlock = branch(fork(first, c.chain.moves.before(c.rival+1).value), c.chain.moves.before(c.rival+1).value)[0]
	}
}

// isRewind reports whether the cause is that a chain truly dropped blocks.
func (c *cascade) isRewind() bool { return c.cause == api.CauseRollback && c.declared == 0 }

// proved returns when a rollback had been announced, or its first rival block could be seen.
func (c *cascade) proved() moment {
	if c.rival == never {
		return c.announced
	}
	return min(c.announced, max(c.rival, c.rivalBlock.seen()))
}

// ticked returns how long the cascade's clock had run for a fall by that moment. It stops while no
// validator with a quorum can reach the source, a chain on the way from it, or the chain to be told.
func (t *trial) ticked(f *fall, until moment) moment {
	c := f.root()
	from := max(f.at, f.block.seen(), c.declared, c.queuedUntil, c.waitsUntil, t.refutable(f))
	rest := t.restIsReached(f)
	lasting := func(start, end moment, test func(*epoch) bool) moment {
		return t.maybe.lasting(window{max(from, start), min(until, end)}, func(e *epoch) bool { return test(e) && rest(e) })
	}
	reached := func(e *epoch) bool { return e.reaches(c.chain) }
	switch {
	case c.cause == api.CauseVoided, c.forced:
		return lasting(0, never, func(*epoch) bool { return true })
	case c.cause == api.CauseAbandoned:
		return lasting(t.settler.headAt(f.at).seen(), never, func(*epoch) bool { return true })
	case c.cause == api.CauseSettlementConflict:
		return lasting(t.settler.headAt(c.falls[0].at).seen(), never, reached)
	case !c.isRewind():
		return lasting(0, never, reached)
	}
	// Until there is proof, only a sequencer's node that stays low can tell. After 8 s of that, no other is needed.
	low, proved := func(e *epoch) bool { return e.reachesDeciders(c.chain) }, c.proved()
	return lasting(c.shownLow, proved, low) +
		lasting(proved, never, func(e *epoch) bool { return reached(e) || c.shownLow+lowFor <= c.rival && low(e) })
}

// refutable returns until when a fall's clock waits, because some log on the way to it must be found absent.
// A log is not absent, but undone, if a notice has replaced its block and no rival stands in its place.
func (t *trial) refutable(f *fall) (until moment) {
	for ; f != nil; f = f.because {
		if f.lacks.chain == nil || !t.byAbsence(f) {
			continue
		}
		at := max(f.at, t.lateConsumerWaits(f))
		until = max(until, at)
		if f.because == nil || len(f.because.block.named) == 0 ||
			f.lacks.chain.heads[0].before(at+1).value.number >= f.lacks.number {
			until = max(until, t.absentFrom(f.lacks, at))
		}
	}
	return until
}

// absentFrom returns when the clock starts for a message that was wrong at that moment.
func (t *trial) absentFrom(p place, at moment) moment {
	compared := p.chain.heads[0].before(at + 1).value
	for compared.number > max(p.number, p.chain.anchor.number) {
		compared = compared.parent
	}
	switch {
	case compared.posted > at:
		return at + p.chain.absenceWait()
	case compared.under(p.chain.headAt(at)):
		return at
	case compared.published <= at:
		return t.settler.nextBlockSeen(at)
	}
	// "A message that names a posted block starts its clock once that block can be read."
	return max(compared.published, compared.seen())
}

// root returns the cascade that a fall is part of, or that an excuse would be.
func (f *fall) root() *cascade {
	for ; f.cascade == nil; f = f.because {
		if f.because == nil {
			return &cascade{cause: api.CauseInvalidMessage, chain: f.block.chain}
		}
	}
	return f.cascade
}

// restIsReached returns a test for all that a fall needs besides its first cause: the chains on the
// way, settlement where that is among the sources, and the sequencer that must be told.
func (t *trial) restIsReached(f *fall) func(*epoch) bool {
	var needed []*chain
	c := f.root()
	if c.cause == api.CauseSettlementConflict || c.cause == api.CauseAbandoned && !c.forced {
		needed = append(needed, t.settler)
	}
	for on := f; on != nil; on = on.because {
		if t.byAbsence(on) {
			needed = append(needed, t.settler)
		}
		// The source's own blocks are left to the caller, unless they consumed what fell. And once
		// Belay has read a block, it can tell its sequencer without any of that chain's nodes.
		own := on.block.chain == c.chain && !on.invalid
		if !own && (on != f || !t.shownCrossUnsafe(f)) {
			needed = append(needed, on.block.chain)
		}
		needed = append(needed, on.witnesses...)
	}
	return func(e *epoch) bool {
		return e.heard(func(v view) bool { return e.connected(v.node, f.block.chain.name) }) &&
			!slices.ContainsFunc(needed, func(c *chain) bool { return !e.reaches(c) })
	}
}

// byAbsence reports whether a fall can be known only by finding that a log is absent: that of a
// forgery, or of a consumer not yet shown cross-unsafe. Settlement may hold a rival block with that log.
func (t *trial) byAbsence(f *fall) bool {
	if f.because == nil || f.inherited() {
		return f.root().cause == api.CauseInvalidMessage && len(f.witnesses) > 0
	}
	return !t.shownCrossUnsafe(f)
}

// shownCrossUnsafe reports whether a status had shown the block cross-unsafe before it fell.
func (t *trial) shownCrossUnsafe(f *fall) bool { return t.wasShown(f.block, api.CrossUnsafe, f.at) }

func (t *trial) wasShown(b *block, level api.Level, before moment) bool {
	shown := t.shown.heads[b.chain.index][level].before(before).value.head
	return shown != nil && b.under(shown)
}
