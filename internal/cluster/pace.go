package cluster

import "time"

const (
	// roundPace is the least time between two rounds of the barrier, under a steady stream of checks.
	roundPace = 2 * time.Millisecond
	// That grows by a millisecond for each checksPerPace a second, up to longestPace. Each round wakes every stream, and
	// has it write, and works out which blocks stand. A validator that busy has better uses for its cores.
	checksPerPace, longestPace = 25_000, 5 * time.Millisecond
	// rateWindow is the time over which the checks are counted.
	rateWindow = 250 * time.Millisecond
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
	// checks have been decided since countedSince. loadPace is what those of the window before called for.
	checks       int64
	countedSince time.Time
	loadPace     time.Duration
}

func (p *pacer) pace() time.Duration { return max(roundPace, p.loadPace) }

// count notes some checks that have been decided.
func (p *pacer) count(checks int64, now time.Time) {
	p.checks += checks
	if took := now.Sub(p.countedSince); took >= rateWindow {
		perSecond := float64(p.checks) / took.Seconds()
		p.loadPace = min(time.Duration(perSecond/checksPerPace*float64(time.Millisecond)), longestPace)
		p.checks, p.countedSince = 0, now
	}
}

func (p *pacer) join(now time.Time) {
	isLate := now.Sub(p.began) >= p.pace()/2
	p.helped = p.helped || (p.waiting > 0 && isLate)
	p.waiting++
}

// wait returns how much longer those who are waiting must do so.
func (p *pacer) wait(now time.Time) time.Duration {
	if p.waiting >= fullRound || now.Before(p.unpacedUntil) {
		return 0
	}
	return max(0, p.began.Add(p.pace()).Sub(now))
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
