package judge

import (
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (t *trial) reportCascades(r *Report, found *findings) {
	var others, flaps []float64
	var sent, unsent []CascadeReport
	r.Cascades = []CascadeReport{}
	for _, c := range t.cascades {
		report := t.measure(c, found)
		switch {
		case c.isRollback() && len(report.Notices) == 0 && !t.owesNotice(c):
			r.RollbacksWithoutNotice++
		case c.flap:
			flaps = append(flaps, report.Ms)
		case c.declared != 0 || c.needless:
		case !c.isRollback():
			others = append(others, report.Ms)
		case report.Sent:
			sent = append(sent, report)
		default:
			unsent = append(unsent, report)
		}
		if !c.flap {
			r.Cascades = append(r.Cascades, report)
		}
	}
	all := summarizeRollbacks(slices.Concat(sent, unsent))
	r.CascadeMs, r.CascadeHealthyMs, r.CascadeFromRivalMs = all.Ms, all.HealthyMs, all.FromRivalMs
	r.SentRollbacks, r.UnsentRollbacks = summarizeRollbacks(sent), summarizeRollbacks(unsent)
	r.CascadeInvalidMs, r.CascadeFlapMs = summarize(others), summarize(flaps)
	r.ResumeMs, r.NoticesPerRollback = all.ResumeMs, all.Notices
}

func summarizeRollbacks(reports []CascadeReport) Rollbacks {
	var all, healthy, leaderLost, fromRival, resumes, notices []float64
	for _, r := range reports {
		all, fromRival = append(all, r.Ms), append(fromRival, r.FromRivalMs)
		resumes, notices = append(resumes, r.ResumeMs), append(notices, float64(len(r.Notices)))
		if r.Healthy {
			healthy = append(healthy, r.Ms)
		}
		if r.LeaderLost {
			leaderLost = append(leaderLost, r.Ms)
		}
	}
	return Rollbacks{
		Ms: summarize(all), HealthyMs: summarize(healthy), LeaderLostMs: summarize(leaderLost),
		FromRivalMs: summarize(fromRival), ResumeMs: summarize(resumes), Notices: summarize(notices),
	}
}

// measure times a cascade from its cause. Only for a block that was published after
// the first notice does the clock start at its publication.
func (t *trial) measure(c *cascade, found *findings) CascadeReport {
	began, end := max(c.falls[0].at, c.declared), t.lastMoment()
	report := CascadeReport{
		AtS: seconds(began - t.run.Start), Cause: c.cause, Chain: c.chain.index, Block: c.falls[0].block.number,
		Blocks: len(c.falls), Chains: []int{}, Announced: c.announced != never, ResumeMs: milliseconds(t.resumed(c, found) - began),
	}
	var noticed moment
	if report.Notices, noticed = t.noticesOf(c); noticed != never {
		report.NoticeMs = milliseconds(max(noticed-began, 0))
	} else if c.isRollback() && t.owesNotice(c) {
		report.NoticeMs = milliseconds(end - began)
	}
	// The time before the first rival block is taken off whatever is timed from the cause.
	unseen := 0.0
	if c.rival != never {
		unseen = milliseconds(c.rival - began)
	}
	report.FromRivalMs = max(report.NoticeMs-unseen, 0)
	for _, f := range c.falls {
		start, told, stale := began, moment(0), moment(0)
		if f.at > noticed {
			start = f.at
		}
		if f.owesTelling() {
			told = min(t.toldAt(f), f.over, end)
			report.ClockMs = max(report.ClockMs, milliseconds(t.ticked(f, told)))
			report.Chains = append(report.Chains, f.block.chain.index)
		}
		if at := found.stale[f.block.hash]; f.block.fallBy(at) == f {
			stale = at
		}
		report.ToldMs, report.StaleValidMs = max(report.ToldMs, milliseconds(told-start)), max(report.StaleValidMs, milliseconds(stale-start))
		report.FromRivalMs = max(report.FromRivalMs, min(milliseconds(max(told, stale)-start), milliseconds(max(told, stale)-began)-unseen))
	}
	slices.Sort(report.Chains)
	report.Chains = slices.Compact(report.Chains)
	report.Ms = max(report.NoticeMs, report.ToldMs, report.StaleValidMs)
	lasted := window{began, began + moment(report.Ms*float64(history.Millisecond))}
	report.Healthy = !t.eventDuring(lasted, isFault)
	report.LeaderLost = t.eventDuring(lasted, func(e *history.Event) bool {
		return e.Leader && (e.Do == doKill || e.Do == doPause || e.Do == doPartition)
	})
	sent := func(e *history.Event) bool { return e.Sent && slices.Contains(e.Chains, c.chain.index) }
	report.Sent = c.byBatch || c.cause == api.CauseSettlementConflict || t.eventDuring(t.window(began, began), sent)
	return report
}

// noticesOf returns the numbers of the notices that first told of each fall, and when the earliest was received.
func (t *trial) noticesOf(c *cascade) (numbers []uint64, first moment) {
	numbers, first = []uint64{}, never
	for _, f := range c.falls {
		if notices := f.ownNotices(t.run.ClockError); len(notices) > 0 {
			numbers, first = append(numbers, uint64(notices[0].Number)), min(first, notices[0].received)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), first
}

// resumed returns when every chain that a cascade reached, but for an abandoned one, had been seen
// with a block at cross-unsafe that it built after its last fall. It is the run's end if one never was.
func (t *trial) resumed(c *cascade, found *findings) moment {
	last := map[*chain]moment{}
	for _, f := range c.falls {
		if !f.inherited() && (c.cause != api.CauseAbandoned || f.block.chain != c.chain) {
			last[f.block.chain] = max(last[f.block.chain], f.at)
		}
	}
	resumed := max(c.falls[0].at, c.declared)
	for chain, fell := range last {
		resumed = max(resumed, t.firstRisen(found, chain, func(b *block) bool {
			return b.appeared >= fell && !slices.ContainsFunc(b.falls, func(f *fall) bool { return f.cascade == c })
		}))
	}
	return resumed
}

func summarize(values []float64) CascadeTimes {
	if len(values) == 0 {
		return CascadeTimes{}
	}
	slices.Sort(values)
	return CascadeTimes{len(values), values[len(values)/2], values[len(values)-1]}
}

// countBlocks counts a block as undone if a notice replaced it, or it fell on top of
// one that was. The least is all that fell by the truth, or by a choice left to Belay.
func (t *trial) countBlocks(r *Report) {
	undone := map[*block]bool{}
	for _, b := range t.blocks {
		if len(b.named) > 0 || undone[b.parent] && len(b.falls) > 0 {
			undone[b] = true
		}
		// A sound block that a chain gave up on a notice's word did not have to go, nor did one that came back unnoticed.
		if len(b.falls) > 0 && !b.falls[0].cascade.needless && (undone[b] || b.fallen && !b.falls[0].cascade.flap) {
			r.BlocksUndoneLeast++
		}
		if b.builtOnDoomed {
			r.BlocksBuiltOnDoomed++
		}
	}
	r.BlocksUndone = len(undone)
}
