package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

const (
	// leastForP99 is how many checks it takes for a p99 to differ from the maximum.
	leastForP99 = 100
	// leastSealed is how many blocks it takes to say that a chain has stopped consuming messages.
	leastSealed = 3
)

// FloodReport is what a flood did to those whom it must not delay.
type FloodReport struct {
	With   string  `json:"with"`
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
	// HaltMs runs from each halt's first attempt until its acknowledgement.
	HaltMs []float64 `json:"halt_ms"`
	// NoticeMs runs from each rollback's first rival block, or its announcement, until its first notice.
	NoticeMs []float64 `json:"notice_ms"`
	// SequencerCheckMs and CheckMs are timed as check_ms is, for the sequencers and the entry points.
	SequencerCheckMs Latency `json:"sequencer_check_ms"`
	CheckMs          Latency `json:"check_ms"`
}

// judgeIsolation tests each flood and flap. A delay is laid at its door only if no validator was
// disturbed meanwhile. The cascade's own bounds hold in any case.
func (t *trial) judgeIsolation(found *findings) []FloodReport {
	reports := []FloodReport{}
	for _, e := range t.events {
		w := window{e.Start, e.End}
		if e.Do == doFlood {
			reports = append(reports, FloodReport{
				With: e.Of, StartS: seconds(w.from - t.run.Start), EndS: seconds(w.to - t.run.Start),
				HaltMs: t.judgeFloodedHalts(found, w), NoticeMs: t.judgeFloodedNotices(found, w),
				SequencerCheckMs: t.judgeFloodedSequencers(found, w), CheckMs: t.during(found.timing.entries, w, apartFlood).latency(),
			})
		}
		if e.Do == doFlood || e.Do == doFlap {
			t.judgeSealing(found, e)
		}
	}
	return reports
}

func (t *trial) judgeFloodedHalts(found *findings, flood window) []float64 {
	took := []float64{}
	for _, h := range t.halts {
		if w := (window{h.possible.from, min(h.sure.from, t.lastMoment())}); flood.holds(w.from) {
			took = append(took, milliseconds(w.to-w.from))
			disturbed := t.anyDisturbed(window{w.from, w.from + floodBound})
			if !found.standsAside(ruleFloodedHalt, asideDisturbed, disturbed) && !found.holds(ruleFloodedHalt, w.to-w.from < floodBound) {
				found.explain(ruleFloodedHalt, w.to, fmt.Sprintf("a halt took %.0f ms", milliseconds(w.to-w.from)), "nothing but a flood stood in its way")
			}
		}
	}
	return took
}

func (t *trial) judgeFloodedNotices(found *findings, flood window) []float64 {
	took := []float64{}
	for _, c := range t.cascades {
		first, proof := c.falls[0], min(c.rival, c.announced)
		if !flood.holds(proof) || c.flap || c.needless || !t.owesNotice(c) {
			continue
		}
		issued := t.lastMoment()
		if notices := first.ownNotices(t.run.ClockError); len(notices) > 0 {
			issued = notices[0].issued
		}
		took = append(took, milliseconds(max(issued-proof, 0)))
		w := window{c.proved(), c.proved() + floodBound}
		reached := t.maybe.always(w, func(e *epoch) bool { return e.reaches(c.chain) })
		if found.standsAside(ruleFloodedNotice, asideDisturbed, t.disturbed.overlap(w)) || found.standsAside(ruleFloodedNotice, asideUnreached, !reached) {
			continue
		}
		if !found.holds(ruleFloodedNotice, issued-t.run.ClockError < w.to) {
			found.explain(ruleFloodedNotice, w.to, fmt.Sprintf("there was no notice for %v until %s", first.block, t.clock(issued)),
				"its rollback was plain at %s, and nothing but a flood stood in the way", t.clock(w.from))
		}
	}
	return took
}

// judgeFloodedSequencers demands the promised p99 in a flood, on machines that keep it outside one.
func (t *trial) judgeFloodedSequencers(found *findings, flood window) Latency {
	usual, flooded := t.during(found.timing.sequencers, window{t.run.Start, t.run.Stop}, counted).latency(), newHistogram()
	for key, h := range found.timing.sequencers {
		w := t.second(key.second)
		if key.class == apartFlood && w.overlaps(flood) && !found.standsAside(ruleFloodedSequencer, asideDisturbed, t.anyDisturbed(w)) {
			flooded.add(h)
		}
	}
	p99 := flooded.latency().P99
	judged := !found.standsAside(ruleFloodedSequencer, asideFew, flooded.count < leastForP99) &&
		!found.standsAside(ruleFloodedSequencer, asideSlow, usual.P99 > milliseconds(checkBound))
	if judged && !found.holds(ruleFloodedSequencer, p99 <= milliseconds(checkBound)) {
		found.explain(ruleFloodedSequencer, flood.to, fmt.Sprintf("in a flood, the sequencers' checks had a p99 of %.0f ms", p99),
			"they have keys, and outside floods it was %.1f ms", usual.P99)
	}
	return t.during(found.timing.sequencers, flood, apartFlood).latency()
}

// judgeSealing holds that a chain which consumed messages in every block before a flood, or before
// the flapping of a chain that it never depends on, goes on doing so in most of them.
func (t *trial) judgeSealing(found *findings, e *history.Event) {
	for _, c := range t.chains {
		if t.dependsOnAny(c, e.Chains) {
			continue
		}
		var before, during []*block
		for _, b := range branch(c.anchor, c.tip()) {
			w := window{b.published - 2*c.BlockTime, b.published}
			if b.published < e.Start {
				before = append(before, b)
			} else if b.published <= e.End && !t.eventDuring(w, func(other *history.Event) bool { return other != e }) && !t.disturbed.overlap(w) {
				during = append(during, b)
			}
		}
		consumes := func(b *block) bool { return b.consumed > 0 }
		few := len(before) < leastSealed || count(before[len(before)-leastSealed:], consumes) < leastSealed || len(during) < leastSealed
		if found.standsAside(ruleKeepsSealing, asideFew, few) {
			continue
		}
		if sealed := count(during, consumes); !found.holds(ruleKeepsSealing, 2*sealed > len(during)) {
			found.explain(ruleKeepsSealing, e.End, fmt.Sprintf("only %d of chain %d's %d blocks consumed messages", sealed, c.index, len(during)),
				"nothing stood in its way but %q", label(e))
		}
	}
}

func (t *trial) gatherUnsteady() {
	t.unsteady = make([]windows, len(t.chains))
	for _, e := range t.events {
		for _, c := range t.chains {
			if e.Do == doFlap && t.dependsOnAny(c, e.Chains) {
				t.unsteady[c.index] = append(t.unsteady[c.index], window{e.Start, e.End})
			}
		}
	}
}

func (t *trial) dependsOnAny(c *chain, others []int) bool {
	return slices.ContainsFunc(others, func(other int) bool { return c.dependsOn(t.chain(other)) })
}

// dependsOn reports whether c is the other chain, or any of its blocks ever rested on one of the other's.
func (c *chain) dependsOn(other *chain) bool {
	for _, b := range c.byHash {
		if other != nil && b.reach != nil && b.reach[other.index] > 0 {
			return true
		}
	}
	return false
}

// owesNotice reports whether a rollback is one that Belay had to tell of: it had shown the block,
// and the chain did not take the rollback back in time.
func (t *trial) owesNotice(c *cascade) bool {
	first := c.falls[0]
	return len(first.ownNotices(t.run.ClockError)) > 0 ||
		t.wasShown(first.block, api.LocalUnsafe, first.at) && first.over > first.at+cascadeBound
}
