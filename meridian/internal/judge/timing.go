package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// The classes of a check. All but counted are left out of check_ms.
const (
	counted = "counted"

	apartHalt     = "halt"
	apartBurst    = doBurst
	apartSlowLink = doSlowLink

	leftIndefinite  = "not_definite"
	leftNoQuorum    = "no_quorum"
	leftUnreachable = "source_unreachable"
)

// timing is what the entry points' checks say about speed.
type timing struct {
	classes histograms[string]
	leftOut map[string]int64
	// seconds, due and answered are keyed by the second in which checks were due.
	seconds       histograms[int]
	due, answered map[int]int64
	unanswered    int64
	// recorded is what is found of the facts' owedChecks.
	recorded int64
	// heard has, for each entry point, whether it got a definite answer in each millisecond.
	heard map[string][]bool
}

func newTiming() timing {
	return timing{
		classes: histograms[string]{}, leftOut: map[string]int64{}, seconds: histograms[int]{},
		due: map[int]int64{}, answered: map[int]int64{}, heard: map[string][]bool{},
	}
}

func (t *timing) add(other timing) {
	t.classes.add(other.classes)
	t.seconds.add(other.seconds)
	addCounts(t.leftOut, other.leftOut)
	addCounts(t.due, other.due)
	addCounts(t.answered, other.answered)
	t.unanswered += other.unanswered
	t.recorded += other.recorded
	for entry, heard := range other.heard {
		for ms, was := range t.heard[entry] {
			heard[ms] = heard[ms] || was
		}
		t.heard[entry] = heard
	}
}

func (t *trial) timeCheck(found *findings, entry string, q *history.Check) {
	if q.Sequencer || q.Due < t.run.Start || q.Due >= t.run.Stop {
		return
	}
	timing, second := &found.timing, int((q.Due-t.run.Start)/history.Second)
	timing.due[second]++
	if !t.killedSoonAfter(entry, q.Due) {
		timing.recorded++
	}
	answered := slices.ContainsFunc(q.Attempts, func(a history.Attempt) bool {
		return a.Answer.Verdict == api.Valid || a.Answer.Verdict == api.Invalid
	})
	delay := max(q.Done, t.lastMoment()) - q.Due
	if answered {
		delay = q.Done - q.Due
		timing.answered[second]++
	}
	t.noteHeard(timing, entry, q, answered)
	class := t.classify(entry, q)
	if class != counted {
		timing.leftOut[class]++
	} else if !answered {
		timing.unanswered++
	}
	if class == counted || answered && (class == apartBurst || class == apartSlowLink) {
		timing.seconds.of(second).observe(delay)
	}
	if class == counted || answered {
		timing.classes.of(class).observe(delay)
	}
}

// noteHeard overlooks questions that are wrong on their face. A validator could
// answer those with no quorum, and so hide a gap.
func (t *trial) noteHeard(timing *timing, entry string, q *history.Check, answered bool) {
	heard := timing.heard[entry]
	if heard == nil {
		heard = make([]bool, (t.run.Stop-t.run.Start)/history.Millisecond)
		timing.heard[entry] = heard
	}
	if ms := int((q.Done - t.run.Start) / history.Millisecond); answered && ms >= 0 && ms < len(heard) && !t.wrongOnItsFace(q) {
		heard[ms] = true
	}
}

func (t *trial) wrongOnItsFace(q *history.Check) bool {
	return q.Malformed || slices.ContainsFunc(q.Messages, func(m history.Message) bool {
		return t.faceFault(m, q.Timestamp, q.Timeout) != ""
	})
}

// classify applies docs/meridian.md's rule for check_ms. A fault or halt that began while
// the check was under way counts as in force, but only within its first second.
func (t *trial) classify(entry string, q *history.Check) string {
	w := window{q.Due, max(q.Due, min(q.Done, q.Due+definiteFor))}
	if !t.definite(q, window{q.Due - definiteFor, q.Due}) {
		return leftIndefinite
	}
	for _, step := range t.maybe.during(w) {
		e := step.value
		if !e.heard(func(v view) bool { return e.connected(entry, v.node) }) {
			return leftNoQuorum
		}
		if !e.heard(func(v view) bool { return e.connected(entry, v.node) && (v.whole || t.suffices(v, q)) }) {
			return leftUnreachable
		}
	}
	if slices.ContainsFunc(t.halts, func(h halt) bool { return h.possible.overlaps(w) && h.covers(q) }) {
		return apartHalt
	}
	for _, apart := range []string{apartBurst, apartSlowLink} {
		if t.eventDuring(w, func(e *history.Event) bool { return e.Do == apart }) {
			return apart
		}
	}
	return counted
}

// definite reports whether the true answer was valid all through w, or invalid all through it.
func (t *trial) definite(q *history.Check, w window) bool {
	if t.wrongOnItsFace(q) {
		return true
	}
	valid := true
	for _, m := range q.Messages {
		c := t.chains[m.Chain]
		p, holders := c.holders(m)
		var held, stood, fell bool
		for b := range p.blocks(holders) {
			lowest, highest := b.levelRange(w)
			held, stood, fell = held || lowest >= max(q.MinLevel, api.LocalUnsafe), stood || highest > 0, fell || b.fallBy(w.from) != nil
		}
		if !stood && (fell || c.heads[0].always(w, p.passedBy)) {
			return true
		}
		valid = valid && held
	}
	return valid
}

// suffices reports whether a validator reaches all that the answer rests on: each
// log's chain and, unless its block is final, settlement and the chains of the
// unfinalized blocks that it depends on.
func (t *trial) suffices(v view, q *history.Check) bool {
	if t.wrongOnItsFace(q) {
		return true
	}
	isFinal := func(c *chain, number uint64) bool { return number <= c.heads[api.Finalized].before(q.Due).value.number }
	for _, m := range q.Messages {
		if !v.chains[m.Chain] || !v.settlement && !isFinal(t.chains[m.Chain], m.Number) {
			return false
		}
		if b := t.bestHolder(m, api.LocalUnsafe, window{q.Due, q.Due}); b != nil {
			for c, number := range b.reach {
				if !v.chains[c] && !isFinal(t.chains[c], number) {
					return false
				}
			}
		}
	}
	return true
}

// longestGap counts only time without a halt, in which the entry point could reach
// a validator that had a quorum, settlement and every chain.
func (t *trial) longestGap(entry string, heard []bool) (longest moment) {
	var gap moment
	for ms, was := range heard {
		at := t.run.Start + moment(ms)*history.Millisecond
		gap += history.Millisecond
		if e := t.maybe.before(at).value; was ||
			!e.heard(func(v view) bool { return v.whole && e.connected(entry, v.node) }) ||
			slices.ContainsFunc(t.halts, func(h halt) bool { return h.possible.overlaps(window{at, at}) }) {
			gap = 0
		}
		longest = max(longest, gap)
	}
	return longest
}

func (t *trial) reportTiming(r *Report, timing timing) {
	r.CheckMs, r.ChecksUnanswered, r.ChecksLeftOut = timing.classes.of(counted).latency(), timing.unanswered, timing.leftOut
	r.CheckMsApart = map[string]Latency{}
	for _, class := range []string{apartHalt, apartBurst, apartSlowLink} {
		r.CheckMsApart[class] = timing.classes.of(class).latency()
	}
	for entry, heard := range timing.heard {
		r.LongestGapMs = max(r.LongestGapMs, milliseconds(t.longestGap(entry, heard)))
	}
	for second := 0; float64(second) < r.DurationS; second++ {
		l := timing.seconds.of(second).latency()
		r.Timeline.Checks = append(r.Timeline.Checks, CheckPoint{float64(second), timing.due[second], timing.answered[second], l.P50, l.P99, l.Max})
		r.ChecksPerSecond += float64(timing.answered[second]) / r.DurationS
	}
}

// freshness ends when anyone first saw the block, or one on top of it, at
// cross-unsafe, in a status or a valid answer. So it errs on the slow side.
func (t *trial) freshness(found *findings) Latency {
	seen := map[*block]moment{}
	for c := range t.chains {
		for _, s := range t.shown.heads[c][api.CrossUnsafe] {
			keepEarliest(seen, s.value.head, s.at)
		}
	}
	delays := newHistogram()
	for _, b := range slices.Backward(t.blocks) {
		if at, ok := found.checkable[b.hash]; ok {
			keepEarliest(seen, b, at)
		}
		at, ok := seen[b]
		if !ok {
			continue
		}
		keepEarliest(seen, b.parent, at)
		if b.appeared >= t.run.Start && b.appeared < t.run.Stop && b.supported != never {
			delays.observe(at - b.supported)
		}
	}
	return delays.latency()
}
