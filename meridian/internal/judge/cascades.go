package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
)

// notices returns those that replaced the block in this fall or a later one.
func (f *fall) notices(clockError moment) []*notice {
	first := slices.IndexFunc(f.block.named, func(n *notice) bool { return n.received >= f.at-clockError })
	if first < 0 {
		return nil
	}
	return f.block.named[first:]
}

// undoneAt returns when anyone first received a notice after which the block cannot
// seem to have the level: one that replaced it or a parent or, above local-unsafe,
// a block that it depends on.
func (f *fall) undoneAt(level api.Level, clockError moment) moment {
	at := never
	for ; f != nil; f = f.because {
		for _, n := range f.notices(clockError) {
			at = min(at, n.received)
		}
		if level == api.LocalUnsafe && !f.inherited() {
			break
		}
	}
	return at
}

// ticked returns how long the cascade's clock had run for a fall by that moment.
// It stops while no validator with a quorum can reach a chain on the way from the cause,
// or settlement, where that is among the sources.
func (t *trial) ticked(f *fall, until moment) moment {
	if until <= f.at {
		return 0
	}
	var concerned []*chain
	needsSettlement := f.cascade.cause == api.CauseSettlementConflict
	for on := f; on != nil; on = on.because {
		needsSettlement = needsSettlement || t.byAbsence(on)
		concerned = append(append(concerned, on.block.chain), on.witnesses...)
	}
	return t.maybe.lasting(window{f.at, until}, func(e *epoch) bool {
		if needsSettlement && !e.heard(func(v view) bool { return v.settlement }) {
			return false
		}
		return !slices.ContainsFunc(concerned, func(c *chain) bool {
			return !e.heard(func(v view) bool { return v.chains[c.index] })
		})
	})
}

// byAbsence reports whether a fall can be known only by finding that a log is absent: that of a
// forgery, or of a consumer not yet shown cross-unsafe. Settlement may hold a rival block with that log.
func (t *trial) byAbsence(f *fall) bool {
	if f.because == nil || f.inherited() {
		return f.cascade.cause == api.CauseInvalidMessage && len(f.witnesses) > 0
	}
	shown := t.shown.heads[f.block.chain.index][api.CrossUnsafe].before(f.at).value.head
	return shown == nil || !f.block.under(shown)
}

// toldAt returns when the fallen block's chain was told to rebuild below it, or
// else left it of its own accord.
func (t *trial) toldAt(f *fall) moment {
	at := never
	if i := slices.IndexFunc(f.block.left, func(left moment) bool { return left >= f.at }); i >= 0 {
		at = f.block.left[i]
	}
	for b := f.block; b != nil && len(b.falls) > 0; b = b.parent {
		for _, n := range b.named {
			for _, told := range b.chain.told {
				if told.Notice >= uint64(n.Number) && n.received >= f.at-t.run.ClockError {
					at = min(at, told.At)
				}
			}
		}
	}
	return at
}

// owesTelling reports whether the chain must be told of this fall: it is the first
// of a run of blocks, which the chain was still publishing.
func (f *fall) owesTelling() bool {
	gone := slices.ContainsFunc(f.block.left, func(left moment) bool { return left <= f.at && left >= f.block.lastArrival })
	onlyPosted := !f.invalid && f.block.published > f.at
	return !f.inherited() && !gone && !onlyPosted && !slices.Contains(f.block.left, f.at)
}

func (t *trial) judgeFalls(found *findings) {
	for _, b := range t.blocks {
		for _, f := range b.falls {
			if !f.owesTelling() {
				continue
			}
			told := t.toldAt(f)
			late := t.ticked(f, min(told, t.lastMoment())-t.run.ClockError) > cascadeBound
			if (late || told != never) && !found.holds(ruleChainTold, !late) {
				answer := fmt.Sprintf("chain %d was never told to rebuild below %v", b.chain.index, b)
				if told != never {
					answer = fmt.Sprintf("chain %d was not told to rebuild below %v before %s", b.chain.index, b, t.clock(told))
				}
				found.explain(ruleChainTold, f.at+cascadeBound, answer, "%s", t.truthOf(b, window{f.at + cascadeBound, f.at + cascadeBound}))
			}
		}
		t.judgeExcuse(found, b)
	}
}

// judgeExcuse holds that a block which was shown cross-unsafe falls with its source,
// even if the log comes back.
func (t *trial) judgeExcuse(found *findings, b *block) {
	if b.excuse == nil || b.excuse.because == nil {
		return
	}
	lost := b.excuse.because
	shown := t.shown.heads[b.chain.index][api.CrossUnsafe].before(lost.at - t.run.ClockError)
	if shown.value.head == nil || !b.under(shown.value.head) || len(lost.notices(t.run.ClockError)) == 0 {
		return
	}
	if !found.holds(ruleReappeared, len(b.named) > 0) {
		found.explain(ruleReappeared, lost.at, fmt.Sprintf("no notice replaced %v", b),
			"it had been shown cross-unsafe at %s, before its source %v fell", t.clock(shown.at), lost.block)
	}
}

func (t *trial) reportCascades(r *Report, found *findings) {
	var all, healthy, others []float64
	r.Cascades = []CascadeReport{}
	for _, c := range t.cascades {
		report := t.measure(c, found)
		r.Cascades = append(r.Cascades, report)
		if !c.isRollback() {
			others = append(others, report.Ms)
			continue
		}
		if all = append(all, report.Ms); report.Healthy {
			healthy = append(healthy, report.Ms)
		}
	}
	r.CascadeMs, r.CascadeHealthyMs, r.CascadeInvalidMs = summarize(all), summarize(healthy), summarize(others)
}

// measure times a cascade from its cause. Only for a block that was published after
// the first notice does the clock start at its publication.
func (t *trial) measure(c *cascade, found *findings) CascadeReport {
	cause := c.falls[0]
	report := CascadeReport{
		AtS: seconds(cause.at - t.run.Start), Cause: c.cause, Chain: cause.block.chain.index,
		Block: cause.block.number, Blocks: len(c.falls), Chains: []int{}, Notices: []uint64{},
	}
	noticed := never
	for _, f := range c.falls {
		if notices := f.notices(t.run.ClockError); len(notices) > 0 {
			noticed = min(noticed, notices[0].received)
			report.Notices = append(report.Notices, uint64(notices[0].Number))
		}
	}
	var told, stale, first moment
	if noticed != never {
		first = max(noticed-cause.at, 0)
	}
	for _, f := range c.falls {
		start := cause.at
		if f.at > noticed {
			start = f.at
		}
		if f.owesTelling() {
			told = max(told, min(t.toldAt(f), t.lastMoment())-start)
			report.ClockMs = max(report.ClockMs, milliseconds(t.ticked(f, min(t.toldAt(f), t.lastMoment()))))
			report.Chains = append(report.Chains, f.block.chain.index)
		}
		if at := found.stale[f.block.hash]; f.block.fallBy(at) == f {
			stale = max(stale, at-start)
		}
	}
	slices.Sort(report.Chains)
	slices.Sort(report.Notices)
	report.Chains, report.Notices = slices.Compact(report.Chains), slices.Compact(report.Notices)
	report.NoticeMs, report.ToldMs, report.StaleValidMs = milliseconds(first), milliseconds(told), milliseconds(stale)
	report.Ms = max(report.NoticeMs, report.ToldMs, report.StaleValidMs)
	report.Healthy = !t.eventDuring(window{cause.at, cause.at + max(first, told, stale)}, isFault)
	return report
}

func summarize(ms []float64) CascadeTimes {
	if len(ms) == 0 {
		return CascadeTimes{}
	}
	slices.Sort(ms)
	return CascadeTimes{len(ms), ms[len(ms)/2], ms[len(ms)-1]}
}

// countBlocks counts a block as undone if a notice replaced it, or it fell on top of
// one that was. The least is all that fell by the truth, or by a choice left to Belay.
func (t *trial) countBlocks(r *Report) {
	undone := map[*block]bool{}
	for _, b := range t.blocks {
		if len(b.named) > 0 || undone[b.parent] && len(b.falls) > 0 {
			undone[b] = true
		}
		// A sound block that a chain gave up on a notice's word did not have to go.
		if len(b.falls) > 0 && !b.falls[0].cascade.needless {
			r.BlocksUndoneLeast++
		}
		if b.builtOnDoomed {
			r.BlocksBuiltOnDoomed++
		}
	}
	r.BlocksUndone = len(undone)
}
