package cluster

import "time"

const (
	// roundPace is the least time between two rounds of the barrier, under a steady stream of checks.
	roundPace = 2 * time.Millisecond
	// A round with this many callers waiting costs each of them little, and begins at once.
	fullRound = 32
	// After maxVainRounds in a row that a wait did not help, nobody waits for unpacedTime.
	maxVainRounds = 4
	unpacedTime   = 20 * time.Millisecond
)

// pacer says when checks get their next round of the read barrier. A round wakes several threads on every voter,
// however few checks it serves, so a busy validator lets them gather. A later request only gives a newer reply.
//
// Waiting helps only while callers keep arriving. It does not on an idle validator, nor for clients that each await
// an answer before they ask again. So the pacer tries it, and gives it up for a while if nobody joined.
// See journal/paced-barrier.md.
type pacer struct {
	// began is when the last round did.
	began time.Time
	// waiting counts the callers since then, and helped says that one joined others in the second half of the wait.
	waiting int
	helped  bool
	// triesLeft is how many more rounds may wait in vain.
	triesLeft    int
	unpacedUntil time.Time
}

func (p *pacer) join(now time.Time) {
	isLate := now.Sub(p.began) >= roundPace/2
	p.helped = p.helped || (p.waiting > 0 && isLate)
	p.waiting++
}

// wait returns how much longer those who are waiting must do so.
func (p *pacer) wait(now time.Time) time.Duration {
	if p.waiting >= fullRound || now.Before(p.unpacedUntil) {
		return 0
	}
	return max(0, p.began.Add(roundPace).Sub(now))
}

// release reports whether a round is due, and if so learns from its wait.
func (p *pacer) release(now time.Time) bool {
	if p.waiting == 0 || p.wait(now) > 0 {
		return false
	}
	switch {
	case now.Before(p.unpacedUntil):
	case p.helped || p.waiting >= fullRound:
		p.triesLeft = maxVainRounds
	case p.triesLeft > 1:
		p.triesLeft--
	default:
		p.unpacedUntil = now.Add(unpacedTime)
	}
	return true
}

// begin notes a round, for whatever reason it began. It serves all who were waiting.
func (p *pacer) begin(now time.Time) { p.began, p.waiting, p.helped = now, 0, false }
