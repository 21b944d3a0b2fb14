package diagnosis

import (
	"slices"
	"time"
)

const (
	// A step is overdue once it has taken this many times the longest of its last few.
	overdueFactor = 3
	waitsKept     = 8
	// minDeadline keeps a fast network from being troubled by a hiccup.
	minDeadline = time.Minute
	// firstDeadline is for a step that has not been seen often enough to have a pace.
	firstDeadline = 30 * time.Minute
	minWaits      = 2
)

// pace follows a number that should rise in steps, such as a chain's posted head. No one
// limit suits both a chain that posts each minute and one that posts each hour, so it learns.
type pace struct {
	// goal is where the present step ends. For posting, that is the newest block when the step began.
	// If any rise would do, a chain could hold others up for ever by posting one block now and then.
	goal uint64
	// since is when the wait for the next step began. It is zero while there is nothing to wait for.
	since time.Time
	// waits are how long the last few steps took. Copies share it, so it is never changed in place.
	waits []time.Duration
}

// observe returns the pace after one more look. A step that begins now ends at limit.
func (p pace) observe(now time.Time, height, limit uint64) pace {
	if !p.since.IsZero() && height >= p.goal {
		// An outage counts only up to the deadline, so that it cannot hide the next for hours.
		wait := min(now.Sub(p.since), p.deadline())
		p.waits = append(slices.Clone(p.waits[max(0, len(p.waits)-waitsKept+1):]), wait)
	}
	switch {
	case height >= limit:
		p.since = time.Time{}
	case height >= p.goal || p.since.IsZero():
		p.since, p.goal = now, limit
	}
	p.goal = min(p.goal, limit)
	return p
}

func (p pace) deadline() time.Duration {
	if len(p.waits) < minWaits {
		return firstDeadline
	}
	return max(overdueFactor*slices.Max(p.waits), minDeadline)
}

func (p pace) overdue(now time.Time) bool { return p.hasTaken(p.deadline(), now) }

func (p pace) hasTaken(deadline time.Duration, now time.Time) bool {
	return !p.since.IsZero() && now.Sub(p.since) > deadline
}
