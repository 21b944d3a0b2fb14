package verdict

import (
	"cmp"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

// A node is known to have been current only at the newest timestamp that it has shown, by the voters' clock.
// Nothing that it is seen to do earns it more, as a node that trails its chain moves just like one that does not.
//
//	for                          that timestamp must be
//	an answer                    younger than a frozen head
//	a sign of life after a time  a second later than that time
//	"settlement has no batch"    so recent that the next block is not due for a second
//
// The last two are asked of a time that is MaxLag after the suspicion, so the clock may be 2 s slow.
// Timestamps only withhold: each of these comes on top of a condition on the monotonic clock.
//
// Example: A builds a block every 2 s, and a node comes to each 20 s after its timestamp. That node counts for none of
// them. A may have replaced those blocks long ago.

const (
	// gapsRead is how many of a branch's last blocks are searched for its least gap, with each reply.
	gapsRead = 64
	// These keep a made-up timestamp from overflowing.
	maxTimestamp, maxGapSeconds = 1 << 40, 1 << 30
)

// newestAfter returns the newest timestamp that a node has shown, with one more reply. That is its head's, unless it has
// gone back. One that is yet to come does not outlast its block.
func (r *Reading) newestAfter(reply Reply) time.Time {
	if r.stay.newest.Sub(reply.Answered) > maxEarly {
		return reply.builtAt()
	}
	return later(r.stay.newest, reply.builtAt())
}

// builtAt returns the timestamp of the node's head, or an earlier one.
func (r Reply) builtAt() time.Time {
	seconds := r.TipTime
	if len(r.headers) > 0 {
		seconds = max(seconds, r.headers[len(r.headers)-1].Time)
	}
	return time.Unix(int64(min(seconds, maxTimestamp)), 0)
}

// leastGapAfter returns the least time between the timestamps of two of a node's blocks, with one more branch.
// It is zero until two have been read, and a nanosecond if two share a timestamp. Only agreed blocks count, or one lie
// would spoil the node for good.
func (r *Reading) leastGapAfter(b Branch, agreed Agreed) time.Duration {
	least := cmp.Or(r.leastGap, r.HeadBefore.LeastGap)
	for k := max(1, len(b.headers)-gapsRead); k < len(b.headers); k++ {
		// The agreed log has no timestamps of settlement, so a branch that was taken from there has zeros.
		parent, child := b.headers[k-1].Time, b.headers[k].Time
		if parent > 0 && !agreed.lacks(b.At(b.first+uint64(k))) {
			seconds := min(child-min(parent, child), maxGapSeconds)
			least = lesserGap(least, max(time.Nanosecond, time.Duration(seconds)*time.Second))
		}
	}
	return least
}

// lesserGap takes zero for unknown.
func lesserGap(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// blockTime returns the configured one, or else that which is assumed.
func (n *Nodes) blockTime() time.Duration { return cmp.Or(n.BlockTime, assumedBlockTime) }

// currentAt returns the time of day at which a node is known to have been current in a stay, as judged at some time.
// It is zero if its timestamps are ahead of the clock, as they then show nothing.
func (n *Nodes) currentAt(s *stay, now time.Time) time.Time {
	latest := n.Clock.At(later(now, s.shown)).Add(maxEarly)
	switch {
	case !s.newest.After(latest):
		return s.newest
	case !s.built.After(latest):
		return s.built
	}
	return time.Time{}
}

// isStale reports whether a node's timestamps are too old for an answer at some time, or show nothing.
func (n *Nodes) isStale(s *stay, now time.Time) bool {
	return n.Clock.At(now).Sub(n.currentAt(s, now)) >= n.frozenAfter()
}

// Overdue reports whether the newest timestamp that is agreed of a chain is too old for an answer, and the nodes show
// no better. Whichever validator's nodes did would have that agreed. It only spares work, so no answer rests on it.
func (n *Nodes) Overdue(c safety.Chain, now time.Time) bool {
	tooOld := func(timestamp uint64) bool {
		return timestamp > 0 && n.Clock.At(now).Sub(time.Unix(int64(min(timestamp, maxTimestamp)), 0)) >= n.frozenAfter()
	}
	top := c.At(c.Top()).Time
	forAnswer := Window{Since: now.Add(-BlockAllowance), Now: now, ForAnswer: true}
	return tooOld(top) && tooOld(max(top, c.HighestGoneTime())) && n.Silent(forAnswer)
}

// builtSince reports whether a node has shown a block that was built no earlier than some time.
func (n *Nodes) builtSince(s *stay, since time.Time) bool {
	return !n.currentAt(s, s.shown).Before(n.Clock.At(since))
}

// untilNextDue limits the time of a request to that at which the block after a head may have been built, if the clock
// is slow.
func (n *Nodes) untilNextDue(r *Reading, head *stay, asked time.Time) time.Time {
	due := earlier(head.built, n.currentAt(head, asked)).Add(min(n.blockTime(), r.leastGap) - slowBeyondLag)
	if overdue := n.Clock.At(asked).Sub(due); overdue > 0 {
		return asked.Add(-overdue)
	}
	return asked
}

// isOverdue reports whether, by its timestamps, a healthy node would have had the block after a head at some time.
func (n *Nodes) isOverdue(head *stay, at time.Time) bool {
	return n.Clock.At(at).Sub(n.currentAt(head, head.shown)) > n.blockTime()+MaxLag+rounding
}
