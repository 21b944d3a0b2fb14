package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

const (
	// cascadeWithin is also how long a check that rests on a rollback may stay valid.
	cascadeWithin = 10 * time.Second
	// heardWithin is how long after its nodes an unposted log may be called valid.
	heardWithin = time.Second
	// divergenceShownWithin leaves time for some heartbeats.
	divergenceShownWithin = 500 * ms
)

// judge is what clients have been told.
type judge struct {
	notices []string // as JSON
	// halts are those acknowledged, whose resume has yet to be sent.
	halts, resumed []uint64
	// clearSince is since when the cascade's clock has surely been running.
	clearSince time.Duration
	// calmUntilDivergence is what the storm's clusterTroubledUntil was at the last divergence.
	calmUntilDivergence time.Duration
}

// said is what clients have been told of a block.
type said struct {
	// undone: a notice has replaced it. told: its chain is to rebuild below it.
	undone, told bool
	// level is the highest that it was called valid at, as of notice levelAt.
	level   api.Level
	levelAt uint64
}

// knowledge is all that anyone had been told when a question was sent.
type knowledge struct {
	said
	notices uint64
	halts   []uint64
}

func (j *judge) knowledge(b *block) knowledge {
	return knowledge{b.said, uint64(len(j.notices)), j.halts}
}

func (j *judge) noteHalt(number uint64) { j.halts = append(slices.Clip(j.halts), number) }

func (j *judge) noteResume(number uint64) {
	j.resumed = append(j.resumed, number)
	j.halts = slices.DeleteFunc(slices.Clone(j.halts), func(h uint64) bool { return h == number })
}

type question struct {
	block                *block
	forged               bool
	minLevel             api.Level
	sent, sentByOwnClock time.Duration
	known                knowledge
}

func (m *machine) judgeAnswer(q question, a api.Answer) {
	var promise, why string
	switch a.Verdict {
	case api.Retry:
		m.count("answer: retry, " + string(a.Reason))
		return
	case api.Invalid:
		m.count("answer: invalid, " + string(a.Reason))
		promise, why = m.wronglyInvalid(q)
	case api.Valid:
		m.count("answer: valid, " + a.Level.String())
		promise, why = m.wronglyValid(q, a)
		if b := q.block; uint64(a.Notice) > b.levelAt || a.Level > b.level && uint64(a.Notice) == b.levelAt {
			b.level, b.levelAt = a.Level, uint64(a.Notice)
		}
	}
	if m.judgeAnyAnswer(q.sent); promise != "" {
		m.violate(promise, "%s, asked at %.4f about %v, says %+v, but %s", m.name, q.sent.Seconds(), q.block, a, why)
	}
}

// judgeAnyAnswer holds that a validator which must be silent is.
func (m *machine) judgeAnyAnswer(sent time.Duration) {
	switch {
	case m.isolatedSince < sent:
		m.violate("verdict", "%s answers, though it was cut off from the quorum before it was asked", m.name)
	case m.divergedAt > 0 && sent > m.divergedAt+divergenceShownWithin && m.storm.clusterTroubledUntil == m.judge.calmUntilDivergence:
		m.violate("verdict", "%s answers, though its peers have had time to show it that it has diverged", m.name)
	}
}

func (m *machine) wronglyInvalid(q question) (promise, why string) {
	b := q.block
	if trail := max(b.chain.trail(q.sent), m.settlement.trail(q.sent)); !q.forged && !b.fallen() && b.born+trail+m.process.Stalled() < q.sent {
		return "verdict", "the block is canonical and sound"
	}
	return "", ""
}

func (m *machine) wronglyValid(q question, a api.Answer) (promise, why string) {
	// A validator whose clock has stalled is judged by that clock.
	b, sent := q.block, q.sent-m.process.Stalled()
	switch {
	case q.forged:
		return "verdict", "the message is forged"
	case a.Level < q.minLevel:
		return "verdict", fmt.Sprintf("it was asked for %v", q.minLevel)
	case a.Level >= api.CrossUnsafe && b.forged:
		return "support", "the block rests on a forged message or on circular support"
	case a.Level >= api.CrossSafe && b.safeUntil < sent-m.settlement.trail(q.sent):
		return "support", "the block, or one that it rests on, is not settled"
	case a.Level == api.Finalized && !b.final:
		return "support", "the block, or one that it rests on, is not final"
	case q.known.undone:
		return "verdict", "a notice had undone the block"
	case uint64(a.Notice) < q.known.notices:
		return "order", fmt.Sprintf("notice %d had been received", q.known.notices)
	case a.Level < q.known.level && (uint64(a.Notice) == q.known.levelAt || q.known.level == api.Finalized):
		return "order", fmt.Sprintf("the block had been called %v", q.known.level)
	case slices.ContainsFunc(q.known.halts, func(h uint64) bool { return !slices.Contains(m.judge.resumed, h) }):
		return "halt", "a halt had been acknowledged"
	case b.rolledBack && b.fell+cascadeWithin < sent:
		return "cascade", fmt.Sprintf("a rollback undid the block at %.4f", b.fell.Seconds())
	case !b.everPosted && b.Number > 0 && !m.hasHeard(b.chain, q.sentByOwnClock-heardWithin):
		return "verdict", "the block is not posted, and its chain has not been heard for a second"
	}
	return "", ""
}

func (m *machine) hasHeard(c *chain, since time.Duration) bool {
	heard := 0
	for _, n := range c.nodes {
		if at, ever := m.heard[n]; ever && at >= since {
			heard++
		}
	}
	return 2*heard > len(c.nodes)
}

func (m *machine) judgeNotices(after uint64, notices []api.Notice) {
	for k, notice := range notices {
		encoded, _ := json.Marshal(notice) // Every notice has an encoding.
		switch number, known := uint64(notice.Number), uint64(len(m.judge.notices)); {
		case number != after+uint64(k)+1 || number > known+1:
			m.violate("order", "%s serves notice %d after %d", m.name, number, after+uint64(k))
		case number > known:
			m.judge.notices = append(m.judge.notices, string(encoded))
			m.judgeNewNotice(notice)
		case m.judge.notices[number-1] != string(encoded):
			m.violate("order", "%s serves %s, where another served %s", m.name, encoded, m.judge.notices[number-1])
		}
	}
}

func (w *world) judgeNewNotice(notice api.Notice) {
	w.count("notice: " + string(notice.Cause))
	w.note("notice %d: %s of %v", notice.Number, notice.Cause, w.byHash[notice.Fault.Block.Hash])
	w.aftershock()
	if w.onlyTrails(notice) {
		// Blocks may now return that the truth has down as fallen for ever, so it can judge no more.
		w.count("cut short: a notice trails the truth, as it may")
		w.end()
		return
	}
	for _, fall := range notice.Chains {
		if fall.FirstReplaced == nil {
			continue
		}
		first, last, on := w.byHash[fall.FirstReplaced.Hash], w.byHash[fall.LastReplaced.Hash], w.byHash[fall.RebuildOn.Hash]
		w.note("  %v to %v are replaced; rebuild on %v", first, last, on)
		if !first.fallen() || first.madeUp {
			w.violate("containment", "notice %d replaces %v, which is canonical and sound, or was made up", notice.Number, first)
		} else if on != first.parent && !on.everPosted {
			w.violate("containment", "notice %d has %v replaced by a block on %v", notice.Number, first, on)
		}
		for b := last; b.Number >= first.Number; b = b.parent {
			b.undone = true
		}
		first.told = true
		w.askAll(first)
		sched.At(w.between(0, 50*ms), func() { w.build(first.chain) })
	}
}

// onlyTrails reports whether a notice replaces a sound block, but was true a moment ago, as is allowed:
// settlement's nodes still showed a batch that it had dropped.
func (w *world) onlyTrails(notice api.Notice) bool {
	b, made := w.byHash[notice.Fault.Block.Hash], notice.Time.Sub(sched.Epoch)
	return notice.Cause == api.CauseSettlementConflict && !b.fallen() && !b.madeUp && w.reorganized != 0 && made < w.reorganized+w.settlement.trail(made)
}

// judgeCascades holds that each chain is told of its doomed blocks in time. It counts only an unbroken
// stretch in which the clock surely runs: the cluster has no fault, and one validator reaches everything.
func (w *world) judgeCascades() {
	reachesAll := func(m *machine) bool {
		return m.divergedAt == 0 && !slices.ContainsFunc(w.all(), func(c *chain) bool { return m.cutFrom[c.nodes[0]] || now() < c.unreachableUntil })
	}
	if now() < w.storm.clusterTroubledUntil || !slices.ContainsFunc(w.machines, reachesAll) {
		w.judge.clearSince = now()
	}
	for _, c := range w.chains {
		var doomed *block
		for b := c.head; b.fallen(); b = b.parent {
			if doomed = b; b.told {
				doomed = nil
				break
			}
		}
		if doomed != nil && now() > max(doomed.fell, w.judge.clearSince)+cascadeWithin {
			w.violate("cascade", "%v has been doomed since %.4f, and its chain has not been told", doomed, doomed.fell.Seconds())
		}
	}
}
