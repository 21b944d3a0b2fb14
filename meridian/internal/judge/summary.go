package judge

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Summary writes the report's main points for a person.
func (r *Report) Summary(w io.Writer) {
	line := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-14s%s\n", name, fmt.Sprintf(format, args...))
	}
	for _, promise := range Promises {
		switch t := r.Promises[promise]; {
		case t.Violations > 0:
			line(string(promise), "BROKEN %d times in %d", t.Violations, t.Examined)
		case t.Examined == 0:
			line(string(promise), "not examined")
		default:
			line(string(promise), "kept %d times", t.Examined)
		}
	}
	line("cascades", "%d: p50 %.1f ms, max %.1f ms; %d healthy: max %.1f ms",
		r.CascadeMs.Count, r.CascadeMs.P50, r.CascadeMs.Max, r.CascadeHealthyMs.Count, r.CascadeHealthyMs.Max)
	line("", "from the first rival block: p50 %.1f ms, max %.1f ms; at most %.0f notices each; resumed in p50 %.0f ms, max %.0f ms",
		r.CascadeFromRivalMs.P50, r.CascadeFromRivalMs.Max, r.NoticesPerRollback.Max, r.ResumeMs.P50, r.ResumeMs.Max)
	r.UnsentRollbacks.summarize(line, "unsent")
	r.SentRollbacks.summarize(line, "sent")
	if r.CascadeOverFloor.P50 > 0 {
		line("floor", "p50 %.2f ms, p99 %.2f ms: healthy cascades took %.1f times its p50, and %.1f at worst",
			r.FloorMs.P50, r.FloorMs.P99, r.CascadeOverFloor.P50, r.CascadeOverFloor.Max)
	}
	line("checks", "%.0f/s: p50 %.2f ms, p99 %.2f ms, p99.9 %.1f ms, max %.1f ms; longest gap %.0f ms",
		r.ChecksPerSecond, r.CheckMs.P50, r.CheckMs.P99, r.CheckMs.P999, r.CheckMs.Max, r.LongestGapMs)
	line("", "%.1f%% left out; p99 in the worst 10 s %.2f ms", 100*r.ChecksLeftOutShare, r.CheckP99Worst10sMs)
	if r.BlocksUndone > 0 {
		line("", "where no block fell: p50 %.2f ms, p99 %.2f ms", r.UntouchedCheckMs.P50, r.UntouchedCheckMs.P99)
	}
	if old, recent := r.OldCheckMs, r.RecentCheckMs; old.Count > 0 {
		line("", "of old messages: p50 %.2f ms, p99 %.2f ms; of the others: p50 %.2f ms, p99 %.2f ms", old.P50, old.P99, recent.P50, recent.P99)
	}
	line("waits", "p50 %.2f ms, p99 %.2f ms, p99.9 %.1f ms; %.1f%% left out; %.3f%% within 1 s, and %.3f%% in the worst 10 s",
		r.WaitMs.P50, r.WaitMs.P99, r.WaitMs.P999, 100*r.WaitsLeftOutShare, 100*r.AnsweredShare.All, 100*r.AnsweredShare.Worst10s)
	line("messages", "%.0f/s, %.0f/s kept: freshness p50 %.0f ms, p99 %.0f ms",
		r.MessagesPerSecond, r.MessagesKeptPerSecond, r.FreshnessMs.P50, r.FreshnessMs.P99)
	line("blocks undone", "%d (least %d; %d built on doomed)", r.BlocksUndone, r.BlocksUndoneLeast, r.BlocksBuiltOnDoomed)
	line("validator", "%.2f cores, %.0f MB (all %.2f cores, of which agents %.2f, and pushing to them %.2f)",
		r.ValidatorCores, r.ValidatorMemoryMB, r.AllValidatorCores, r.AgentCores, r.PushCores)
	r.summarizeSimulator(line)
	r.summarizeEvents(line)
	if r.Overload != nil {
		r.Overload.summarize(line)
	}
	r.summarizeResult(line)
}

type liner func(name, format string, args ...any)

func (r Rollbacks) summarize(line liner, kind string) {
	if r.Ms.Count > 0 {
		line("", "%d of %s blocks: max %.1f ms; %d healthy: max %.1f ms; %d with the leader lost: max %.1f ms",
			r.Ms.Count, kind, r.Ms.Max, r.HealthyMs.Count, r.HealthyMs.Max, r.LeaderLostMs.Count, r.LeaderLostMs.Max)
	}
}

func (r *Report) summarizeEvents(line liner) {
	for _, a := range r.Abandons {
		line("abandon", "chain %d at %.0f s: the others' new messages were valid again after %.0f ms", a.Chain, a.AtS, a.ValidAgainMs)
	}
	for _, f := range r.Floods {
		line("flood", "%s at %.0f s: halts %.0f ms, notices %.0f ms; check p99 %.1f ms, sequencers' %.1f ms",
			f.With, f.StartS, f.HaltMs, f.NoticeMs, f.CheckMs.P99, f.SequencerCheckMs.P99)
	}
	for _, back := range r.Returns {
		if back.Ms == 0 {
			line("return", "%s at %.0f s, disk %s: not seen to answer for new blocks", back.Node, back.AtS, back.Disk)
		} else {
			line("return", "%s at %.0f s, disk %s: %.0f ms; check p99 meanwhile %.2f ms", back.Node, back.AtS, back.Disk, back.Ms, back.CheckMs.P99)
		}
		if back.OldestMs != 0 {
			line("", "%.0f ms for the oldest unexpired messages", back.OldestMs)
		}
	}
}

func (r *Report) summarizeResult(line liner) {
	if len(r.NotExamined) > 0 {
		line("not examined", "%s", strings.Join(r.NotExamined, ", "))
	}
	for _, a := range r.SetAside {
		line("set aside", "%s, %d times: %s", a.Rule, a.Times, a.Why)
	}
	for _, note := range r.OutsidePromises {
		line("not promised", "%s", note)
	}
	for _, v := range r.Violations {
		line("violation", "%s", v)
	}
	for _, bug := range slices.Sorted(maps.Keys(r.OpenBugs)) {
		line("open bug", "%s explains %d violations", bug, r.OpenBugs[bug])
	}
	for _, why := range r.InvalidBecause {
		line("invalid run", "%s", why)
	}
	if r.Simulator.Late {
		line("simulator", "LATE, so the times are not Belay's alone: %s", strings.Join(r.Simulator.LateBecause, "; "))
	}
	if r.CheckMs.Count == 0 {
		line("speed", "NOT SHOWN: no check was timed")
	} else if !r.SpeedKept {
		line("speed", "NOT KEPT: check p99 was %.1f ms, and %.0f ms is promised", r.CheckMs.P99, milliseconds(checkBound))
	}
	if r.Passed() {
		line("result", "a valid run with no violation")
	} else {
		line("result", "FAILED")
	}
}
