package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

const (
	// A check is left out of wait_ms if its answer is not definite within definiteWithin. Entry points
	// give up after givenUpAfter. One that waited at most promptWait counts towards answered_share.
	definiteWithin = 10 * history.Second
	givenUpAfter   = 11 * history.Second
	promptWait     = history.Second
	// worstSpan is the length, in seconds, of the stretch for which the worst figures are given.
	worstSpan = 10
)

// timeWait times a check from when it was due, or its answer became definite, until it got that answer.
func (t *trial) timeWait(timing *timing, second int, q *history.Check, got api.Verdict) {
	valid, invalid := t.definiteAt(q, window{q.Due, q.Due + definiteWithin})
	from := min(valid, invalid)
	if got == api.Valid && valid <= q.Done {
		from = valid
	} else if got == api.Invalid && invalid <= q.Done {
		from = invalid
	}
	wait := max(q.Done-from, 0)
	if got == api.Retry {
		wait = max(q.Done-q.Due, givenUpAfter)
	}
	switch {
	case t.inHalt(q, window{q.Due, max(q.Due, min(q.Done, from+promptWait))}):
		timing.waitsLeftOut[apartHalt]++
	case from == never:
		timing.waitsLeftOut[leftIndefinite]++
	default:
		timing.waits.of(second).observe(wait)
		if wait <= promptWait {
			timing.prompt[second]++
		}
	}
}

// definiteAt returns the first moments of w at which the true answer was valid, and invalid.
func (t *trial) definiteAt(q *history.Check, w window) (valid, invalid moment) {
	if t.wrongOnItsFace(q) {
		return never, w.from
	}
	valid, invalid = w.from, never
	for _, m := range q.Messages {
		c := t.chains[m.Chain]
		p, holders := c.holders(m)
		rose, safe := never, false
		for b := range p.blocks(holders) {
			needed := b.validFrom(t.mayNeed(q, m, window{w.from, w.from}), w.from)
			rose = min(rose, t.oldEnoughAt(b, q, m, window{b.roseAt(needed, w), w.to}))
			safe = safe || len(b.falls) == 0 && b.appeared <= w.from
		}
		if valid = max(valid, rose); !safe {
			invalid = min(invalid, c.deniedAt(m, w))
		}
	}
	return valid, invalid
}

// roseAt returns the first moment of w at which b surely had a level, or never.
func (b *block) roseAt(needed api.Level, w window) moment {
	if needed == api.Finalized {
		w.from = max(w.from, b.surelyFinal)
	}
	if w.from > w.to {
		return never
	}
	return b.levels.first(w, func(level api.Level) bool { return level >= needed })
}

// deniedAt returns the first moment of w at which m was truly invalid. That changes only with a head.
func (c *chain) deniedAt(m history.Message, w window) moment {
	first := never
	for _, heads := range c.heads[:api.LocalUnsafe+1] {
		for _, head := range heads.during(w) {
			if at := max(head.at, w.from); at < first && c.truth(m, api.LocalUnsafe, window{at + 1, at + 1}) == api.Invalid {
				first = at
			}
		}
	}
	return first
}

func (t *trial) reportWaits(r *Report, timing timing) {
	all, waited, prompt := newHistogram(), int64(0), int64(0)
	points := r.Timeline.Checks
	for second := range points {
		waits, p := timing.waits.of(second), &points[second]
		all.add(waits)
		p.Waited, p.Prompt, p.WaitP99 = waits.count, timing.prompt[second], waits.latency().P99
		waited, prompt = waited+p.Waited, prompt+p.Prompt
		p.AnsweredShareSoFar = share(prompt, waited, 1)
	}
	r.WaitMs, r.WaitsLeftOut = all.latency(), timing.waitsLeftOut
	leftOut := timing.waitsLeftOut[apartHalt] + timing.waitsLeftOut[leftIndefinite]
	r.WaitsLeftOutShare = share(leftOut, leftOut+waited, 0)
	r.AnsweredShare = AnsweredShare{All: share(prompt, waited, 1), Worst10s: 1}
	for first := range max(len(points)-worstSpan+1, 1) {
		waited, prompt = 0, 0
		for _, p := range points[first:min(first+worstSpan, len(points))] {
			waited, prompt = waited+p.Waited, prompt+p.Prompt
		}
		r.AnsweredShare.Worst10s = min(r.AnsweredShare.Worst10s, share(prompt, waited, 1))
	}
}

func share(part, whole int64, ifNone float64) float64 {
	if whole == 0 {
		return ifNone
	}
	return float64(part) / float64(whole)
}
