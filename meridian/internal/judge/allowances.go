package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// This file has all that the judge allows Belay beyond the truth of the moment. Each
// allowance stands under the sentence of the promises that gives it.

// "A node is healthy while it has shown every block published over 1 s ago. An answer or a notice may
// trail the truth by the lag of agree healthy nodes or, lacking those, of any that are heard."
//
// The lag is what the nodes were recorded to show, so it is zero with one honest node. [trial.trailing]
// looks back from an answer, and [block.seen] forward from a cause, for the cascade's clock.
const healthyLag = history.Second

// trailing widens w back to the oldest truth about a source that a validator may still go by.
func (t *trial) trailing(validator int, c *chain, w window) window {
	if !t.knows(validator) {
		return w
	}
	// A validator that is paused takes the question, and hears the nodes, as it wakes.
	at := min(w.to, t.surely.first(w, func(e *epoch) bool { return !e.ails(e.views[validator].node, doPause) }))
	enough := t.maybe.always(window{at - healthyLag, at}, func(e *epoch) bool { return e.views[validator].reaches[c.index] })
	from := w.from - t.leastLag(c)
	for _, n := range c.nodes {
		seen := n.views.before(at).value
		if seen != nil && seen.superseded != 0 && t.mayHear(validator, n, window{at, at}) && (!enough || at <= seen.outdated+healthyLag) {
			from = min(from, seen.superseded-t.run.ClockError)
		}
	}
	return window{from, w.to}
}

// leastLag is how far behind the workload keeps a source's replicas. Their
// views alone cannot show that, if the source has moved away and back.
func (t *trial) leastLag(c *chain) moment {
	if len(c.nodes) == 1 {
		return 0
	}
	return t.run.NodeLag
}

// seen returns when Belay could have seen a block of a chain, or of settlement. It is zero for one that was only posted.
func (b *block) seen() moment {
	if b.published == never {
		return 0
	}
	return min(b.concurred, b.published+healthyLag)
}

// levelWindow returns the moments of which a level that a validator gives in w may be true.
// Only cross-safe can be lost by settlement alone, so only it may trail settlement's nodes.
func (t *trial) levelWindow(validator int, level api.Level, w window) window {
	if level != api.CrossSafe {
		return w
	}
	return t.trailing(validator, t.settler, w)
}

// recentEnough reports whether a notice about a source may be true of an earlier moment: "That moment
// is at most 10 s before its first receipt, by the cascade's clock, plus the lag that nodes allows."
func (t *trial) recentEnough(n *notice, c *chain, at moment) bool {
	return t.maybe.lasting(window{at + t.leastLag(c), n.issued}, func(e *epoch) bool { return e.reaches(c) }) <= cascadeBound
}

// evidenceAge is how old a notice's moment may be where the notice itself makes blocks fall, as an abandon
// does. The promises give 10 s there too, but the judge must choose before it knows the rest of the truth.
const evidenceAge = 2 * history.Second

// mayBeUnposted reports whether a notice of that moment may take b for unposted, as its batch came after the evidence.
// No outage of nodes makes older evidence count.
func (t *trial) mayBeUnposted(b *block, at moment) bool {
	return t.maybe.lasting(window{b.settledSince(at), at}, (*epoch).hasQuorum) < evidenceAge
}

// creditFinal returns by when a block is finalized that became cross-safe at some moment, if it rests on a derived
// chain. That chain's blocks are "credited to a settlement block no earlier than the one that they were derived from".
// The judge allows the block that is settlement's head once Belay has had its time to catch up.
func (t *trial) creditFinal(safe moment) moment {
	whole := func(e *epoch) bool { return e.heard(func(v view) bool { return v.whole }) }
	caughtUp := func(w window) bool { return t.maybe.always(t.lately(w), whole) && !t.disturbed.overlap(w) }
	credited := safe + catchUp + t.run.NodeLag
	for credited < t.lastMoment() && !caughtUp(window{credited, credited}) {
		credited += pollPace
	}
	number := t.settler.headAt(credited).number
	if i := slices.IndexFunc(t.settlement, func(s *history.Settlement) bool { return s.Finalized >= number }); i >= 0 {
		return t.settlement[i].At
	}
	return never
}

// frozenGrace returns how long after a rollback a check may be valid, if it is over 10 s: "Frozen nodes keep
// no check valid for more than 10 s after a rollback, or four block times and 2 s if that is longer."
func (s *source) frozenGrace() moment { return s.frozenAfter + 2*history.Second }

// absenceWait returns how much longer a forgery's clock is: "Calling a log absent from an unposted
// block waits for its source's next block; if that block time is over 4 s, the clock is longer by it."
func (c *chain) absenceWait() moment {
	if c.BlockTime > 4*history.Second {
		return c.BlockTime
	}
	return 0
}

// nextBlockSeen returns when Belay could have seen the source's first new block after a moment, or never:
// "Where a chain's nodes have left a posted block, sending it back, or refuting a message
// by that block, waits for settlement's next block, and so does that clock."
func (s *source) nextBlockSeen(after moment) moment {
	for _, move := range s.moves[s.moves.upTo(after):] {
		if move.value.published > after {
			return move.value.seen()
		}
	}
	return never
}

// The promises give no figure for these, and no judge can do without them.
const (
	// catchUp is how long Belay may take over a new block, beyond the nodes' lag, before a retry
	// is laid at a faulty node's door, or a status is said not to agree with the truth.
	catchUp = 2 * history.Second
	// unseenFor is how long a notice may have existed before anyone first saw a sign of it.
	unseenFor = history.Second
	// pollPace is how long a node that is up may go without being asked for its head.
	pollPace = 250 * history.Millisecond
)

// lately widens w back by the time that Belay has to catch up.
func (t *trial) lately(w window) window { return window{w.from - catchUp - t.run.NodeLag, w.to} }
