package judge

import (
	"fmt"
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
		switch {
		case shown || b.appeared > w.to:
		case count(c.nodes, func(n *node) bool { return t.mayHear(a.Validator, n, lately) }) < c.agree:
			if !found.holds(ruleSilentChain, !valid) {
				found.explain(ruleSilentChain, a.Received, t.describe(q, a, i), "%v was not posted, and its chain had not been heard for over 1 s", b)
			}
		case !found.holds(ruleConcurredCheck, !valid):
			found.explain(ruleConcurredCheck, a.Received, t.describe(q, a, i), "%v was not posted, and fewer than %d nodes had shown it in the last 1 s", b, c.agree)
		}
		if holders.single() {
			t.judgeDispute(found, q, a, w, i, b)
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

// judgeDispute tests any answer about a log that a batch displaces, or would if it proved sound.
// The validator has a cascade's 10 s to learn of the batch, whether or not it can read the blocks.
func (t *trial) judgeDispute(found *findings, q *history.Check, a *history.Attempt, w window, i int, b *block) {
	if len(b.falls) == 0 && len(b.chain.disputes) == 1 {
		return
	}
	since := b.disputedSince(w)
	known := t.maybe.lasting(window{since + t.run.NodeLag, w.from}, func(e *epoch) bool { return e.views[a.Validator].reaches[t.settler.index] })
	if known > cascadeBound && !found.holds(ruleDisputed, a.Answer.Verdict != api.Valid) {
		found.explain(ruleDisputed, a.Received, t.describe(q, a, i), "a rival of %v had been on settlement since %s", b, t.clock(since))
	}
}

// judgeRetry tests any answer that a validator could surely have given, but for a faulty node that
// it can do without, or the flapping of a chain that the log's chain does not depend on.
func (t *trial) judgeRetry(found *findings, q *history.Check, a *history.Attempt, w window) {
	lately := window{w.from - agreementLag - t.run.NodeLag, w.to}
	r, trouble := ruleNoRetry, "a node was faulty, but enough were healthy"
	if t.flaps.overlap(lately) {
		r, trouble = ruleIndependentCheck, "only a chain that it does not depend on was flapping"
	} else if !t.nodeTrouble(lately) {
		return
	}
	enough := t.maybe.always(lately, func(e *epoch) bool { return e.views[a.Validator].whole })
	if !enough || t.aboutToFreeze(a.Validator, w.to) || t.inHalt(q, lately) || !t.settledQuestion(q, lately) {
		return
	}
	if found.standsAside(r, asideDisturbed, t.disturbed.overlap(w)) || found.standsAside(r, asideFlood, t.floods.overlap(lately)) {
		return
	}
	if !found.holds(r, a.Answer.Verdict != api.Retry) {
		found.explain(r, a.Received, t.describe(q, a, 0), "the answer had been definite for over 2 s, and %s", trouble)
	}
}

// aboutToFreeze reports whether a node freezes within the next second, and a validator then lacks
// a source. It may count that node as frozen already, since it dates a head by a timestamp in whole seconds.
func (t *trial) aboutToFreeze(validator int, at moment) bool {
	soon := window{at, at + history.Second}
	return slices.ContainsFunc(t.faults, func(e *history.Event) bool {
		return e.Do == spellFrozen && soon.holds(e.Start) && !t.maybe.before(e.Start + 1).value.views[validator].whole
	})
}

// settledQuestion reports whether the true answer was valid all through w, or invalid because
// a standing block lacks the log. A log that fell, or rests on one that did, may be in doubt for longer.
func (t *trial) settledQuestion(q *history.Check, w window) bool {
	if t.wrongOnItsFace(q) {
		return false
	}
	for _, m := range q.Messages {
		c := t.chains[m.Chain]
		if t.unsteady[c.index].overlap(w) {
			return false
		}
		stood := func(b *block) bool { lowest, _ := b.levelRange(w); return lowest >= api.CrossUnsafe }
		if _, holders := c.holders(m); c.truth(m, max(q.MinLevel, api.CrossUnsafe), w) != api.Valid && (holders != 0 || !slices.ContainsFunc(c.rivals(m.Number), stood)) {
			return false
		}
	}
	return !slices.ContainsFunc(t.disputed, func(c *chain) bool { return !c.disputes.always(w, func(rival *block) bool { return rival == nil }) })
}

// nodeTrouble reports whether some validator may have lacked some node during w.
func (t *trial) nodeTrouble(w window) bool {
	return !t.maybe.always(w, func(e *epoch) bool { return !e.nodeTrouble })
}

// whyNotAbandon says what is wrong with a notice that abandons a chain, or nothing.
func (t *trial) whyNotAbandon(n *notice, c *chain) string {
	asked := slices.ContainsFunc(t.abandons, func(a *history.Abandon) bool { return a.Chain == c.index && a.Sent <= n.issued+t.run.ClockError })
	heard := func(span moment) moment {
		return t.maybe.lasting(window{n.issued - span, n.issued}, func(e *epoch) bool { return e.voterHears(c) })
	}
	switch {
	case !asked && t.run.AbandonAfter == 0:
		return "nobody had asked for it"
	case heard(agreementLag) == agreementLag:
		return "a voter could hear the chain"
	case !asked && heard(t.run.AbandonAfter) > agreementLag:
		return fmt.Sprintf("a voter could hear the chain within the last %.0f s", seconds(t.run.AbandonAfter))
	case t.surely.always(window{n.issued - cascadeBound, n.issued}, func(e *epoch) bool { return !e.voterHears(t.settler) }):
		return "no voter could hear settlement"
	}
	return ""
}

// judgeAbandons holds that only a silent chain is abandoned, and that an acknowledged abandon has its notice.
func (t *trial) judgeAbandons(found *findings) {
	for n := range t.notices.all() {
		if !n.abandons {
			continue
		}
		why := "no such chain is configured"
		if c := t.byID[n.Fault.ChainID]; c != nil {
			why = t.whyNotAbandon(n, c)
		}
		if !found.holds(ruleAbandon, why == "") {
			found.explain(ruleAbandon, n.received, fmt.Sprintf("notice %d abandoned chain ID %v", uint64(n.Number), n.Fault.ChainID), "%s", why)
		}
	}
	for _, a := range t.abandons {
		n, c := t.notices[a.Notice], t.chain(a.Chain)
		if a.Acked != 0 && !found.holds(ruleAbandon, n != nil && c != nil && n.Cause == api.CauseAbandoned && n.Fault.ChainID == c.ID) {
			found.explain(ruleAbandon, a.Acked, fmt.Sprintf("the abandon of chain %d gave notice %d", a.Chain, a.Notice), "no notice of that number abandons that chain")
		}
	}
}
