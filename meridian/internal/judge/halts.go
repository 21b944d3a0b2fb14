package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A halt is a request to halt, with its resume.
type halt struct {
	number uint64
	routes []history.Route
	span
}

// A span is how long an operator's act lasted. It was surely in force during sure, and cannot have been outside possible.
type span struct{ sure, possible window }

func spanFrom(sent, acked moment) span {
	return span{window{cmp.Or(acked, never), never}, window{sent, never}}
}

func (s span) holdsThrough(w window) bool { return s.sure.from < w.from && w.to < s.sure.to }

func pairHalts(requests []*history.Halt, resumes []*history.Resume) (halts []halt) {
	for _, r := range requests {
		h := halt{r.Number, r.Routes(), spanFrom(r.Sent, r.Acked)}
		for _, resume := range resumes {
			if resume.Number == r.Number {
				h.sure.to = min(h.sure.to, resume.Sent)
			}
			if resume.Number == r.Number && resume.Acked != 0 {
				h.possible.to = min(h.possible.to, resume.Acked)
			}
		}
		halts = append(halts, h)
	}
	return halts
}

func (h halt) stops(from, to int) bool {
	return slices.ContainsFunc(h.routes, func(r history.Route) bool { return onRoute(r, from, to) })
}

func (h halt) stopsAllTo(chain int) bool { return h.stops(history.NoChain, chain) }

func (h halt) covers(q *history.Check) bool {
	return h.stopsAllTo(q.Chain) ||
		slices.ContainsFunc(q.Messages, func(m history.Message) bool { return h.stops(m.Chain, q.Chain) })
}

// inHalt reports whether a halt that covers the check may have been in force during w.
func (t *trial) inHalt(q *history.Check, w window) bool {
	return slices.ContainsFunc(t.halts, func(h halt) bool { return h.possible.overlaps(w) && h.covers(q) })
}

func (t *trial) judgeHaltedCheck(found *findings, q *history.Check, a *history.Attempt, w window) {
	for _, h := range t.halts {
		switch {
		case !h.holdsThrough(w):
		case !t.inHalt(q, w):
			if !found.holds(ruleHaltScope, a.Answer.Reason != api.ReasonHalted) {
				found.explain(ruleHaltScope, a.Received, t.describe(q, a, 0), "halt %d covers only %+v", h.number, h.routes)
			}
		case h.covers(q):
			t.judgeKept(found, ruleHaltedCheck, a.Answer.Verdict != api.Valid, window{h.sure.from, w.to}, func() (string, string) {
				return t.describe(q, a, 0), fmt.Sprintf("halt %d was acknowledged at %s", h.number, t.clock(h.sure.from))
			})
		}
	}
}

func (t *trial) judgeHaltsShown(found *findings, r *history.Status, w window) {
	for _, h := range t.halts {
		shown := slices.ContainsFunc(r.Status.Halts, func(s api.Halt) bool { return uint64(s.Number) == h.number })
		judge := func(kept bool, what string, since moment) {
			t.judgeKept(found, ruleHaltShown, kept, window{since, w.to}, func() (string, string) {
				return fmt.Sprintf("%s's status had halt %d in force: %t", t.validator(r.Validator), h.number, shown),
					fmt.Sprintf("%s was acknowledged at %s", what, t.clock(since))
			})
		}
		if h.holdsThrough(w) {
			judge(shown, "the halt", h.sure.from)
		} else if h.possible.to < w.from {
			judge(!shown, "its resume", h.possible.to)
		}
	}
}

func (t *trial) judgeSeals(found *findings) {
	sealed := map[*block]moment{}
	for _, seal := range t.seals {
		c := t.chain(seal.Chain)
		if c == nil {
			continue
		}
		sealed[c.byHash[seal.Hash]] = seal.At
		paused := func(e *history.Event) bool { return e.Do == doPause && e.Node == c.name }
		if seal.Looked != 0 && t.eventDuring(t.window(seal.Looked, seal.At), paused) {
			sealed[c.byHash[seal.Hash]] = seal.Looked
		}
	}
	for _, b := range t.blocks {
		at, ok := sealed[b]
		if !ok {
			at = b.appeared
		}
		for _, h := range t.halts {
			if h.holdsThrough(t.window(at-b.chain.BlockTime, at)) && !found.holds(ruleHaltedSeal, !h.coversBlock(b)) {
				found.explain(ruleHaltedSeal, at, fmt.Sprintf("%v was sealed with %d messages", b, b.consumed),
					"halt %d was acknowledged at %s, more than a block time before", h.number, t.clock(h.sure.from))
			}
		}
	}
}

func (h halt) coversBlock(b *block) bool {
	if h.stopsAllTo(b.chain.index) {
		return b.consumed > 0
	}
	return slices.ContainsFunc(b.needs, func(n need) bool { return h.stops(n.chain.index, b.chain.index) })
}
