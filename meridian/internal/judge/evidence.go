package judge

import (
	"math/bits"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// This file has the rules of the promise "nodes" that concern a check: what Belay's nodes must have
// shown it before it says valid, and when it may not plead that they have not.

// judgeEvidence tests any answer about a log that too few nodes had shown the validator lately.
func (t *trial) judgeEvidence(found *findings, q *history.Check, a *history.Attempt, w window) {
	valid, lately := a.Answer.Verdict == api.Valid, window{w.from - silenceBound, w.to}
	for i, m := range q.Messages {
		c := t.chain(m.Chain)
		if c == nil {
			continue
		}
		p, holders := c.holders(m)
		if holders == 0 {
			madeUp := slices.ContainsFunc(c.madeUp[m.Number], func(b *block) bool { return b.has(m) })
			if madeUp && !found.holds(ruleMadeUp, !valid) {
				found.explain(ruleMadeUp, a.Received, t.describe(q, a, i), "only a lying node ever showed that log")
			}
			continue
		}
		var b *block
		posted, shown := false, false
		for b = range p.blocks(holders) {
			posted = posted || b.posted <= w.to
			shown = shown || posted || t.concurOn(a.Validator, b, lately)
		}
		if !posted && bits.OnesCount64(uint64(holders)) == 1 {
			t.judgeUnvouched(found, q, a, i, b, w)
		}
		switch {
		case shown || b.appeared > w.to:
		case count(c.nodes, func(n *node) bool { return t.mayHear(a.Validator, n, lately) }) < c.agree:
			if !found.holds(ruleSilentChain, !valid) {
				found.explain(ruleSilentChain, a.Received, t.describe(q, a, i), "%v was not posted, and its chain had not been heard for over 1 s", b)
			}
		case !found.holds(ruleConcurredCheck, !valid):
			found.explain(ruleConcurredCheck, a.Received, t.describe(q, a, i), "%v was not posted, and fewer than %d nodes had shown it in the last 1 s", b, c.agree)
		}
	}
}

// concurOn reports whether agree nodes that a validator may have heard showed it b during w.
func (t *trial) concurOn(validator int, b *block, w window) bool {
	needed := b.chain.agree
	for _, n := range b.chain.nodes {
		if n.shows(b, w) && t.mayHear(validator, n, w) {
			if needed--; needed == 0 {
				return true
			}
		}
	}
	return false
}

// judgeRetry tests any answer that a validator could surely have given, but for a faulty node that
// it can do without, a slow peer, or the flapping of a chain that the log's chain does not depend on.
func (t *trial) judgeRetry(found *findings, q *history.Check, a *history.Attempt, w window) {
	lately := t.lately(w)
	r, trouble := ruleNoRetry, "a node was faulty, but enough were healthy"
	slowItself, slowPeer := t.slowDuring(a.Validator, w)
	switch {
	case t.flaps.overlap(lately):
		r, trouble = ruleIndependentCheck, "only a chain that it does not depend on was flapping"
	case t.nodeTrouble(lately):
	case slowPeer:
		r, trouble = ruleSlowPeer, "only another validator was slow"
	default:
		return
	}
	enough := t.maybe.always(lately, func(e *epoch) bool { return e.views[a.Validator].whole })
	if !enough || t.inHalt(q, lately) || !t.settledQuestion(q, lately) {
		return
	}
	if a.Answer.Verdict == api.Retry && t.mayBeUnvouched(a.Validator, q, lately) {
		return
	}
	disturbed := slowItself || t.disturbed.overlap(w)
	if found.standsAside(r, asideDisturbed, disturbed) || found.standsAside(r, asideFlood, t.floods.overlap(lately)) {
		return
	}
	if !found.holds(r, a.Answer.Verdict != api.Retry) {
		found.explain(r, a.Received, t.describe(q, a, 0), "the answer had been definite for over 2 s, and %s", trouble)
	}
}

// judgeHold takes a check that a validator was still holding, a second before its answer came, for a retry then.
func (t *trial) judgeHold(found *findings, asker string, q *history.Check, a *history.Attempt) {
	at := a.Received - promptWait
	if at <= a.Sent {
		return
	}
	// A connection may take long to recover from a cut.
	linked := t.maybe.always(window{at - cascadeBound, a.Received}, func(e *epoch) bool {
		return e.connected(asker, t.validator(a.Validator))
	})
	if linked && !t.anyDisturbed(window{at, a.Received}) && !t.stalls.overlap(window{at, a.Received}) {
		held := history.Attempt{Validator: a.Validator, Sent: a.Sent, Received: at}
		held.Answer = api.Answer{Verdict: api.Retry, Reason: "still-held"}
		t.judgeRetry(found, q, &held, t.window(at, at))
	}
}

// settledQuestion reports whether the true answer was valid all through w, or invalid because
// a standing block lacks the log. A log that fell, or rests on one that did, may be in doubt for longer.
func (t *trial) settledQuestion(q *history.Check, w window) bool {
	if t.wrongOnItsFace(q) {
		return false
	}
	for _, m := range q.Messages {
		c := t.chains[m.Chain]
		if t.unsteady[c.index].overlap(w) || c.wasChildlessRival(m.Number, w) {
			return false
		}
		if _, holders := c.holders(m); t.routedTruth(q, m, api.CrossUnsafe, w) != api.Valid && (holders != 0 || !t.plainlyAbsent(c, m, w)) {
			return false
		}
	}
	return true
}

// wasChildlessRival reports whether, during w, the chain's head had that height, and had taken a block's place with no
// notice or announcement. Such a rival is only a doubt until it has a child, whatever its nodes do.
func (c *chain) wasChildlessRival(number uint64, w window) bool {
	return !c.moves.always(w, func(head *block) bool {
		return head.number != number || !slices.ContainsFunc(c.rivals(number), func(old *block) bool {
			untold := len(old.named) > 0 && old.named[0].received > head.published
			announced := slices.ContainsFunc(c.announced, func(a *announcement) bool { return a.names(old) })
			return old.published < head.published && untold && !announced
		})
	})
}

// plainlyAbsent reports whether a block stood at m's place all through w, and Belay had no sign of life to wait for.
func (t *trial) plainlyAbsent(c *chain, m history.Message, w window) bool {
	return slices.ContainsFunc(c.rivals(m.Number), func(b *block) bool {
		lowest, _ := b.levelRange(w)
		return lowest >= api.CrossUnsafe && c.moves.always(w, func(head *block) bool { return b.under(head) && (lowest >= api.CrossSafe || head != b) })
	})
}

// nodeTrouble reports whether some validator may have lacked some node during w.
func (t *trial) nodeTrouble(w window) bool {
	return !t.maybe.always(w, func(e *epoch) bool { return !e.nodeTrouble })
}
