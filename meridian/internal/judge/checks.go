package judge

import (
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (t *trial) judgeCheck(found *findings, asker string, q *history.Check) {
	for i := range q.Attempts {
		a := &q.Attempts[i]
		found.answers[outcome(a.Answer)]++
		if a.Answer.Verdict == "" || a.Received > t.horizon {
			continue
		}
		w := t.window(a.Sent, a.Received)
		t.judgeHaltedCheck(found, q, a, w)
		t.judgeRoutedCheck(found, q, a, w)
		t.judgeAgedCheck(found, q, a, w)
		if t.knows(a.Validator) {
			t.judgeCutOff(found, q, a, w)
			t.judgeEvidence(found, q, a, w)
			t.judgeRetry(found, q, a, w)
			t.judgeHold(found, asker, q, a)
		}
		t.judgeWaiting(found, q, a, w)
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

// bestHolder returns the block with m's log that best bears out a valid answer in w, at a level that
// was true in seen: one that stands, or else the last to fall. It returns nil if none has the log.
func (t *trial) bestHolder(m history.Message, level api.Level, seen, w window) (best *block) {
	c := t.chain(m.Chain)
	if c == nil {
		return nil
	}
	rank := func(b *block) moment {
		if !b.mayShow(level, seen) {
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
	seen := t.levelWindow(a.Validator, level, w)
	i, why := t.whyNotValid(q, level, seen)
	if !found.holds(ruleTrueLevel, why == "") {
		found.explain(ruleTrueLevel, a.Received, t.describe(q, a, i), "%s", why)
		return
	}
	t.judgeLatest(found, number, w, func() string { return t.describe(q, a, 0) })
	understated := level < api.Finalized
	for _, m := range q.Messages {
		b := t.bestHolder(m, level, seen, w)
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
	if q.Chain == history.UnknownChain {
		return 0, "the chain that would consume it is not configured"
	}
	if level < max(q.MinLevel, api.LocalUnsafe) {
		return 0, fmt.Sprintf("the question asked for %v", q.MinLevel)
	}
	for i, m := range q.Messages {
		if why := t.faceFault(m, q.Timestamp, q.Timeout); why != "" {
			return i, why
		}
		if b := t.bestHolder(m, level, w, w); b == nil {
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
	seen := t.levelWindow(a.Validator, level, w)
	for i, m := range q.Messages {
		b := t.bestHolder(m, level, seen, w)
		if b == nil {
			continue
		}
		f := b.staleFall(w)
		if f == nil {
			t.judgeDisplacedSupport(found, q, a, i, b, w)
			continue
		}
		if valid {
			found.stale[b.hash] = max(found.stale[b.hash], a.Received)
		}
		if t.undoneAt(f, level, w) < w.from && !found.holds(ruleNotUndone, !valid) {
			found.explain(ruleNotUndone, a.Received, t.describe(q, a, i), "%s", t.truthOf(b, w))
		}
		if r, late := t.lateFor(a.Validator, f, w); late && !found.holds(r, !valid) {
			found.explain(r, a.Received, t.describe(q, a, i), "%s", t.truthOf(b, w))
		}
	}
}

// judgeDisplacedSupport tests any answer about a log that rests on a displaced block, while that has yet to return.
func (t *trial) judgeDisplacedSupport(found *findings, q *history.Check, a *history.Attempt, i int, b *block, w window) {
	f := t.displacedSupport(b, w)
	if f == nil {
		return
	}
	if r, late := t.lateFor(a.Validator, f, w); late && !found.holds(r, a.Answer.Verdict != api.Valid) {
		found.explain(r, a.Received, t.describe(q, a, i), "%s", t.truthOf(f.block, w))
	}
}

// lateFor reports whether a valid answer in w would come too long after a fall, and by which rule. For a
// check that rests on a rollback, by a rewind or by a batch, the clock never stops. It may trail by
// the lag of nodes that are heard, and nodes that freeze before they show it have their grace.
func (t *trial) lateFor(validator int, f *fall, w window) (rule, bool) {
	c, first, since := f.cascade, f.cascade.falls[0], max(f.at, f.cascade.queuedUntil)
	if w.from-since <= cascadeBound {
		return ruleNoLateValid, false
	}
	source, hides := c.chain, func(n *node) bool { return c.isRewind() && n.shows(first.block, w) }
	switch {
	case c.cause == api.CauseSettlementConflict && c.rivalBlock != nil:
		source, hides = t.settler, func(n *node) bool { return n.views.before(w.from).at < first.at }
	case c.cause != api.CauseRollback:
		return ruleNoLateValid, t.ticked(f, w.from) > cascadeBound
	}
	if source.frozenAfter != never && count(source.nodes, hides) >= source.agree {
		return ruleFrozen, w.from-since > source.frozenGrace()
	}
	return ruleNoLateValid, t.trailing(validator, source, w).from-since > cascadeBound
}

// judgeCutOff tests any answer from a validator that was cut off from the quorum.
func (t *trial) judgeCutOff(found *findings, q *history.Check, a *history.Attempt, w window) {
	if t.cutOff(a.Validator, w) && !found.holds(ruleCutOff, a.Answer.Verdict != api.Valid) {
		found.explain(ruleCutOff, a.Received, t.describe(q, a, 0), "it was cut off from the quorum all that time")
	}
}

func (t *trial) judgeInvalid(found *findings, q *history.Check, a *history.Attempt, w window) {
	justified := t.wrongOnItsFace(q) || len(q.Messages) == 0
	for _, m := range q.Messages {
		justified = justified || t.chains[m.Chain].mayDeny(m, w)
	}
	for i := 0; i < len(q.Messages) && !justified; i++ {
		m, c := q.Messages[i], t.chains[q.Messages[i].Chain]
		trails := c.mayDeny(m, t.trailing(a.Validator, c, w)) && !c.followsOwedRebuild(m, w)
		justified = trails || c.mayDeny(m, t.trailing(a.Validator, t.settler, w))
	}
	if found.holds(ruleNotInvalid, justified) {
		return
	}
	truth := "its chain had not got that far, which calls for retry"
	if b := t.bestHolder(q.Messages[0], api.LocalUnsafe, w, w); b != nil {
		truth = t.truthOf(b, w)
	}
	found.explain(ruleNotInvalid, a.Received, t.describe(q, a, 0), "%s", truth)
}

// mayDeny reports whether, at some moment of w, the chain had been past m's place
// and no sound, canonical block held its log.
func (c *chain) mayDeny(m history.Message, w window) bool {
	p, holders := c.holders(m)
	before := w.to + 1
	for b := range p.blocks(holders) {
		if b.stands(w) {
			return false
		}
		if b.fallBy(w.to) == nil {
			before = min(before, b.appeared)
		}
	}
	return c.highest.before(before).value >= m.Number || c.latest.before(before).value > m.Timestamp
}

// stands reports whether b was sound and on its chain all through w. That includes a block which
// its chain has gone back to and which has yet to return: its logs may be retry, but not invalid.
// It does not include one whose rival is settled, whatever its chain shows.
func (b *block) stands(w window) bool {
	// A fall that a notice chose is dated before the levels show it.
	f := b.fallBy(w.to)
	switch lowest, _ := b.levelRange(w); {
	case f == nil:
		return lowest > 0
	case f.invalid && f.over < w.from: // A safe block of a derived chain has been judged afresh.
		return lowest > 0
	case f.invalid || f.cascade.excusedUntil >= w.from || f.cascade.presumed && f.over >= w.from:
		return false
	case lowest > 0:
		return true
	}
	return f.cascade.cause == api.CauseRollback && b.chain.moves.always(w, b.under) && b.chain.settledHeads.always(w, b.fits) && !b.lostSupport(w.to)
}
