package judge

import (
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (t *trial) judgeCheck(found *findings, q *history.Check) {
	for i := range q.Attempts {
		a := &q.Attempts[i]
		found.answers[outcome(a.Answer)]++
		if a.Answer.Verdict == "" || a.Received > t.horizon {
			continue
		}
		w := t.window(a.Sent, a.Received)
		t.judgeHaltedCheck(found, q, a, w)
		t.judgeReach(found, q, a, w)
		t.judgeFallenLogs(found, q, a, w)
		switch a.Answer.Verdict {
		case api.Valid:
			t.judgeValid(found, q, a, w)
		case api.Invalid:
			t.judgeInvalid(found, q, a, w)
		case api.Retry:
		}
	}
}

func outcome(a api.Answer) string {
	switch {
	case a.Verdict == "":
		return "failed"
	case a.Reason == "":
		return string(a.Verdict)
	}
	return string(a.Verdict) + "/" + string(a.Reason)
}

// describe puts an answer into words, with the question's ith message.
func (t *trial) describe(q *history.Check, a *history.Attempt, i int) string {
	text := fmt.Sprintf("%s, asked at %s, said %s (level %v, notice %d)",
		t.validator(a.Validator), t.clock(a.Sent), outcome(a.Answer), a.Answer.Level, uint64(a.Answer.Notice))
	if i >= len(q.Messages) {
		return text
	}
	m := q.Messages[i]
	return fmt.Sprintf("%s of log %d in block %d of chain %d at timestamp %d (message %d of %d)",
		text, m.LogIndex, m.Number, m.Chain, m.Timestamp, i+1, len(q.Messages))
}

// bestHolder returns the block with m's log that best bears out a valid answer at
// the level: one that stands, or else the last to fall. It returns nil if none has the log.
func (t *trial) bestHolder(m history.Message, level api.Level, w window) (best *block) {
	c := t.chain(m.Chain)
	if c == nil {
		return nil
	}
	rank := func(b *block) moment {
		if !b.mayShow(level, w) {
			return 0
		} else if f := b.staleFall(w); f != nil {
			return f.at
		}
		return never
	}
	for _, b := range c.rivals(m.Number) {
		if b.has(m) && (best == nil || rank(b) > rank(best)) {
			best = b
		}
	}
	return best
}

func (t *trial) judgeValid(found *findings, q *history.Check, a *history.Attempt, w window) {
	level, number := a.Answer.Level, uint64(a.Answer.Notice)
	i, why := t.whyNotValid(q, level, w)
	if !found.holds(ruleTrueLevel, why == "") {
		found.explain(ruleTrueLevel, a.Received, t.describe(q, a, i), "%s", why)
		return
	}
	t.judgeLatest(found, number, w, func() string { return t.describe(q, a, 0) })
	understated := level < api.Finalized
	for _, m := range q.Messages {
		b := t.bestHolder(m, level, w)
		if level >= api.CrossUnsafe {
			keepEarliest(found.checkable, b.hash, a.Received)
		}
		understated = understated && t.shownAbove(b, level, w.from, number)
	}
	if !found.holds(ruleAgreedLevel, !understated) {
		found.explain(ruleAgreedLevel, a.Received, t.describe(q, a, 0), "a status had already shown a higher level, and no notice took it back")
	}
}

// whyNotValid returns a message that cannot be valid at the level, and why.
func (t *trial) whyNotValid(q *history.Check, level api.Level, w window) (int, string) {
	if q.Malformed {
		return 0, "the question was malformed"
	}
	if level < max(q.MinLevel, api.LocalUnsafe) {
		return 0, fmt.Sprintf("the question asked for %v", q.MinLevel)
	}
	for i, m := range q.Messages {
		if why := t.faceFault(m, q.Timestamp, q.Timeout); why != "" {
			return i, why
		}
		if b := t.bestHolder(m, level, w); b == nil {
			return i, "no such log ever existed"
		} else if !b.mayShow(level, w) {
			return i, t.truthOf(b, w)
		}
	}
	return 0, ""
}

func (t *trial) shownAbove(b *block, level api.Level, sent moment, number uint64) bool {
	for level++; level <= api.Finalized; level++ {
		if floor, _ := t.floor(b.chain, level, sent, number); floor != nil && b.under(floor) {
			return true
		}
	}
	return false
}

// judgeFallenLogs tests any answer about a log that had fallen before it was asked for.
func (t *trial) judgeFallenLogs(found *findings, q *history.Check, a *history.Attempt, w window) {
	valid, level := a.Answer.Verdict == api.Valid, max(a.Answer.Level, api.LocalUnsafe)
	for i, m := range q.Messages {
		b := t.bestHolder(m, level, w)
		if b == nil || len(b.falls) == 0 {
			continue
		}
		f := b.staleFall(w)
		if f == nil {
			continue
		}
		if valid {
			found.stale[b.hash] = max(found.stale[b.hash], a.Received)
		}
		if f.undoneAt(level, t.run.ClockError) < w.from && !found.holds(ruleNotUndone, !valid) {
			found.explain(ruleNotUndone, a.Received, t.describe(q, a, i), "%s", t.truthOf(b, w))
		}
		// For a check that rests on a rollback, the clock never stops.
		late := w.from-f.at > cascadeBound && (f.cascade.cause == api.CauseRollback || t.ticked(f, w.from) > cascadeBound)
		if late && !found.holds(ruleNoLateValid, !valid) {
			found.explain(ruleNoLateValid, a.Received, t.describe(q, a, i), "%s", t.truthOf(b, w))
		}
	}
}

// judgeReach tests any answer from a validator that was cut off from the quorum,
// or from the chain of an unposted log.
func (t *trial) judgeReach(found *findings, q *history.Check, a *history.Attempt, w window) {
	v, valid := a.Validator, a.Answer.Verdict == api.Valid
	if v < 0 || v >= len(t.run.Validators) || len(t.surely.before(w.from).value.faults) == 0 {
		return
	}
	if t.cutOff(v, w) && !found.holds(ruleCutOff, !valid) {
		found.explain(ruleCutOff, a.Received, t.describe(q, a, 0), "it was cut off from the quorum all that time")
	}
	for i, m := range q.Messages {
		b := t.bestHolder(m, api.LocalUnsafe, w)
		if b == nil || b.posted <= w.to {
			continue
		}
		silent := t.surely.always(window{w.from - silenceBound, w.to}, func(e *epoch) bool { return !e.views[v].chains[m.Chain] })
		if silent && !found.holds(ruleSilentChain, !valid) {
			found.explain(ruleSilentChain, a.Received, t.describe(q, a, i), "%v was not posted, and its chain had been out of reach for over 1 s", b)
		}
	}
}

func (t *trial) judgeInvalid(found *findings, q *history.Check, a *history.Attempt, w window) {
	justified := q.Malformed || len(q.Messages) == 0
	for _, m := range q.Messages {
		justified = justified || t.faceFault(m, q.Timestamp, q.Timeout) != "" || t.chains[m.Chain].mayDeny(m, w)
	}
	if found.holds(ruleNotInvalid, justified) {
		return
	}
	truth := "its chain had not got that far, which calls for retry"
	if b := t.bestHolder(q.Messages[0], api.LocalUnsafe, w); b != nil {
		truth = t.truthOf(b, w)
	}
	found.explain(ruleNotInvalid, a.Received, t.describe(q, a, 0), "%s", truth)
}

// mayDeny reports whether, at some moment of w, the chain had been past m's place
// and no sound, canonical block held its log.
func (c *chain) mayDeny(m history.Message, w window) bool {
	p, holders := c.holders(m)
	for b := range p.blocks(holders) {
		// A fall that a notice chose is dated before the levels show it.
		f := b.fallBy(w.to)
		if lowest, _ := b.levelRange(w); lowest > 0 && (f == nil || !f.invalid) {
			return false
		}
	}
	return c.highest.before(w.to+1).value >= m.Number || c.latest.before(w.to+1).value >= m.Timestamp
}
