package main

import "time"

// Each allowance that the judge gives is here, once, with the words of docs/guarantees/promises.md that give it.
const (
	// Cascade: "within 10 s of a source's rollback", and "no check that rests on the rollback is valid after 10 s".
	cascadeWithin = 10 * time.Second
	// Announcements: the notice of unsent blocks "comes within 300 ms from a healthy, near quorum".
	unsentNoticeWithin = 300 * ms
	// Notices: the moment of which all of one is true "is at most 10 s before its first receipt, by the cascade's clock".
	noticeWithin = 10 * time.Second
	// Costs: a notice that waits for settlement comes "within 2 s of that reading".
	afterReading = 2 * time.Second
	// Terms: a quorum is of "voters that have finished rejoining", which "takes at most 15 s".
	rejoinWithin = 15 * time.Second
	// Nodes: a proof waits 1 s for nodes that trail, and then for a next block, which lengthens no clock unless its "block time is over 4 s".
	quickBlockTime = 4 * time.Second
	// Verdict: never valid "for an unposted log whose chain the validator has not heard from for 1 s".
	heardWithin = time.Second
	// Nodes: a node is "frozen once its head has not changed for four configured block times, and at least 8 s".
	frozenAfterBlocks, frozenAfterAtLeast = 4, 8 * time.Second
	// Nodes: one is healthy that is honest, heard, and "has shown every block published over 1 s ago".
	healthyWithin = time.Second
	// Premises: where nodes trail, "most voters' clocks are right" within 2 s.
	clocksRightWithin = 2 * time.Second
	// Nodes: those "that lie in turn count together only if their lies are under 1 s apart".
	liesApart = time.Second
	// Nodes: a sequencer's node that "stays for 8 s, without rising, below a head that it had shown" shows a rollback.
	dipLasts = 8 * time.Second
	// Nodes: "that does not hold if the node answered no validator for a second or more between the two heads".
	breakLasts = time.Second
	// Recovery: "within 20 s of the last fault's end, every validator agrees with the truth at every level".
	recoveryWithin = 20 * time.Second
)

// [world.concernedIn] also allows for a forgery whose source is late with its next block.

// These are no allowances of the promises, but say when the judge looks.
const (
	// tick is how often it reads its clocks.
	tick = 100 * ms
	// freshWithin is how far a recovered validator may trail heads that never stop moving.
	freshWithin = 2 * time.Second
	// caughtUpWithin is how long after a fault of the cluster it counts as catching up. It may have to elect a leader.
	caughtUpWithin = time.Second
	// divergenceShownWithin leaves time for some heartbeats.
	divergenceShownWithin = 500 * ms
	// releasedWithin is how long a held check may go on being held once its answer is definite.
	releasedWithin = time.Second
)

// trail is how far what is said at some time, or later, may be behind the truth. Nodes: "an answer or
// a notice may trail the truth by the lag of agree healthy nodes or, lacking those, of any that are heard".
func (c *chain) trail(since time.Duration) time.Duration {
	if since >= c.trailingUntil {
		return c.lag
	}
	most := c.frozenAfter()
	for k := len(c.behind) - 1; k >= 0 && c.behind[k].at >= since; k-- {
		most = max(most, c.behind[k].by)
	}
	return c.lag + most
}

// validTrail is the same for a valid answer. A validator sees a head change up to a second late, and may not say retry before
// the node is frozen. Nodes: "frozen nodes keep no check valid for more than ... four block times and 2 s".
func (c *chain) validTrail(since time.Duration) time.Duration {
	if since >= c.trailingUntil {
		return c.lag
	}
	return max(c.trail(since), c.lag+c.frozenAfter()+heardWithin)
}

type lagSeen struct{ at, by time.Duration }

// healthyLag is that of a node of settlement which has a fault, but was still healthy when it answered the validator since some time.
func (m *machine) healthyLag(since time.Duration) time.Duration {
	if m.lagged.at >= since {
		return m.lagged.by
	}
	return 0
}

func (c *chain) frozenAfter() time.Duration {
	return max(frozenAfterBlocks*c.blockTime, frozenAfterAtLeast)
}

// validAfterRollback is how long a check may stay valid that rests on a rollback of some time, which a source's nodes may have hidden.
// Nodes: "frozen nodes keep no check valid for more than 10 s after a rollback, or four block times and 2 s if that is longer".
func (c *chain) validAfterRollback(at time.Duration) time.Duration {
	if at < c.trailingUntil {
		return max(cascadeWithin, c.frozenAfter()+2*time.Second)
	}
	return cascadeWithin
}

// waitToCallAbsent lengthens a cascade's clock. Nodes: "calling a log absent from an unposted
// block waits for its source's next block; if that block time is over 4 s, the clock is longer by it".
func (c *chain) waitToCallAbsent() time.Duration {
	if c.blockTime > quickBlockTime {
		return c.blockTime
	}
	return 0
}

// waitToSendBack lengthens a clock too. Nodes: "where a chain's nodes have left a posted block, sending it back, or
// refuting a message by that block, waits for settlement's next block, and so does that clock".
func (w *world) waitToSendBack() time.Duration { return w.settlement.blockTime }
