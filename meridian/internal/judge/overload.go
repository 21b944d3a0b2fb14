package judge

import (
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

const (
	// levelWithin is how long a sound block may have waited for cross-unsafe while Belay counts as level.
	levelWithin = 4 * history.Second
	// warmAfter is how long after the start the load is steady.
	warmAfter    = 3 * history.Second
	bytesPerMbit = 1e6 / 8
)

// OverloadReport says how the validators fared in a run that narrowed their links or capped their CPU. It judges
// nothing, and it ends with the workload, since the load does.
type OverloadReport struct {
	// Plenty is the time before any limit or event, which shows what the load needs. It is left out if there was none.
	Plenty Work `json:"plenty,omitzero"`
	// Limited is the time from then on.
	Limited Work `json:"limited"`
	// BehindS has, for each second, how long the oldest sound block had waited for any validator to call it cross-unsafe.
	BehindS []float64 `json:"behind_s"`
	Lags    []Lag     `json:"lags"`
	// Events has the work during each narrow link or cap, but once for those that begin together.
	Events []Work `json:"events"`
	// HaltMs runs from each halt's first attempt until its acknowledgement, or the run's end.
	HaltMs []float64 `json:"halt_ms"`
}

// Work is what the validators took and did in some time.
type Work struct {
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	// Mbit is what a validator received each second, and Cores its CPU, in the mean. Only narrow links are metered.
	Mbit  float64 `json:"mbit"`
	Cores float64 `json:"cores"`
	// LogsPerSecond were in the blocks that appeared, and UsefulLogsPerSecond in those that became cross-unsafe.
	LogsPerSecond       float64 `json:"logs_per_second"`
	UsefulLogsPerSecond float64 `json:"useful_logs_per_second"`
	// HashedLogsPerSecond is what the validators say that they hashed, for any reason.
	HashedLogsPerSecond float64 `json:"hashed_logs_per_second"`
	// WastedShare is that of the receipts' bytes which went into no first or second hashing of a block. It takes a log
	// for as many bytes as one took in Plenty, and is left out without that.
	WastedShare *float64 `json:"wasted_share,omitempty"`
}

// A Lag is a time in which some sound block had waited over 4 s. Its work counts from the end of the event that came
// last, if it outlasted that.
type Lag struct {
	Work
	MostBehindS float64 `json:"most_behind_s"`
	// Level says that it ended before the workload did, and OutlastedS is by how long it outlasted that event.
	Level      bool    `json:"level"`
	OutlastedS float64 `json:"outlasted_s"`
	// FloorS is the bytes of the backlog at that event's end, over what the limit on links leaves beside the load. It
	// goes by Plenty, so validators that put work off can beat it.
	FloorS float64 `json:"floor_s,omitempty"`
}

// overload is what the figures of an [OverloadReport] are worked out from.
type overload struct {
	*trial
	risen       map[*block]moment
	plenty      Work
	bytesPerLog float64
}

func (t *trial) reportOverload(r *Report, found *findings) {
	if len(t.intakes) == 0 {
		return
	}
	o, until := &overload{trial: t, risen: found.risen}, t.plentyUntil()
	if plenty := (window{t.run.Start + warmAfter, until}); plenty.from < plenty.to {
		took := o.took(plenty)
		o.bytesPerLog = took.ReceiptBytes / max(took.Logs, 1)
		o.plenty = o.work(plenty)
	}
	report := &OverloadReport{Plenty: o.plenty, Limited: o.work(window{until, t.run.Stop}), Events: []Work{}, HaltMs: []float64{}}
	for at := t.run.Start; at <= t.run.Stop; at += history.Second {
		behind, _ := o.backlog(at)
		report.BehindS = append(report.BehindS, seconds(behind))
	}
	report.Lags = o.lags(report.BehindS)
	var last moment
	for _, e := range t.events {
		if starves := e.How == "narrow" || e.How == "cpu"; starves && e.Start > last+history.Second {
			last, report.Events = e.Start, append(report.Events, o.work(window{e.Start, min(e.End, t.run.Stop)}))
		}
	}
	for _, h := range t.halts {
		report.HaltMs = append(report.HaltMs, milliseconds(min(h.sure.from, t.lastMoment())-h.possible.from))
	}
	r.Overload = report
}

func (t *trial) plentyUntil() moment {
	until := t.run.Stop
	if t.run.Limits != nil {
		until = t.run.Limits.From
	}
	for _, e := range t.events {
		if e.Do != "set_route" {
			until = min(until, e.Start)
		}
	}
	return until
}

// backlog returns how long the oldest sound block had waited for cross-unsafe, and the logs of all that waited.
func (o *overload) backlog(at moment) (behind moment, logs int) {
	for _, b := range o.blocks {
		if risen, ok := o.risen[b]; ok && risen <= at {
			continue
		}
		if b.levels.before(at).value >= api.CrossUnsafe {
			since := b.levels.first(window{o.run.Start, at}, func(level api.Level) bool { return level >= api.CrossUnsafe })
			behind, logs = max(behind, at-since), logs+len(b.logs)
		}
	}
	return behind, logs
}

func (o *overload) lags(behindS []float64) []Lag {
	lags := []Lag{}
	for second := 0; second < len(behindS); second++ {
		first, most := second, 0.0
		for ; second < len(behindS) && behindS[second] > seconds(levelWithin); second++ {
			most = max(most, behindS[second])
		}
		if second > first {
			lag := o.lag(window{o.second(first).from, min(o.second(second).from, o.run.Stop)})
			lag.MostBehindS, lag.Level = most, second < len(behindS)
			lags = append(lags, lag)
		}
	}
	return lags
}

func (o *overload) lag(w window) Lag {
	var caused moment
	for _, e := range o.events {
		if e.Start < w.to {
			caused = max(caused, e.End)
		}
	}
	if caused >= w.to {
		return Lag{Work: o.work(w)}
	}
	if caused == 0 {
		caused = w.from
	}
	lag := Lag{Work: o.work(window{caused, w.to}), OutlastedS: seconds(w.to - caused)}
	if limits := o.run.Limits; limits != nil && limits.Mbit > o.plenty.Mbit && o.plenty.LogsPerSecond > 0 {
		_, logs := o.backlog(caused)
		lag.FloorS = float64(logs) / o.plenty.LogsPerSecond * o.plenty.Mbit / (limits.Mbit - o.plenty.Mbit)
	}
	return lag
}

func (o *overload) work(w window) Work {
	span, took := max(seconds(w.to-w.from), 1e-6), o.took(w)
	each := span * float64(len(o.run.Validators))
	work := Work{
		FromS: seconds(w.from - o.run.Start), ToS: seconds(w.to - o.run.Start),
		Mbit: took.LinkBytes / bytesPerMbit / each, Cores: o.cpuSeconds(w) / each, HashedLogsPerSecond: took.Logs / span,
	}
	if o.bytesPerLog > 0 && took.ReceiptBytes > 0 {
		work.WastedShare = new(max(1-took.NeededLogs*o.bytesPerLog/took.ReceiptBytes, 0))
	}
	for _, b := range o.blocks {
		if w.holds(b.appeared) {
			work.LogsPerSecond += float64(len(b.logs)) / span
		}
		if w.holds(o.risen[b]) {
			work.UsefulLogsPerSecond += float64(len(b.logs)) / span
		}
	}
	return work
}

// took returns what all the validators took in during w.
func (t *trial) took(w window) (all history.Intake) {
	last := map[string]*history.Intake{}
	for _, now := range t.intakes {
		if before := last[now.Node]; before != nil {
			between := window{before.At, now.At}
			all.LinkBytes += gained(w, between, before.LinkBytes, now.LinkBytes)
			all.ReceiptBytes += gained(w, between, before.ReceiptBytes, now.ReceiptBytes)
			all.Logs += gained(w, between, before.Logs, now.Logs)
			all.NeededLogs += gained(w, between, before.NeededLogs, now.NeededLogs)
		}
		last[now.Node] = now
	}
	return all
}

func (t *trial) cpuSeconds(w window) (all float64) {
	last := map[string]*history.Usage{}
	for _, now := range t.usage {
		if before := last[now.Node]; before != nil && t.isValidator(now.Node) {
			all += gained(w, window{before.At, now.At}, before.CPUSeconds, now.CPUSeconds)
		}
		last[now.Node] = now
	}
	return all
}

// gained returns the part of a counter's growth between two samples that fell in w. One that fell has begun again.
func gained(w, between window, before, now float64) float64 {
	if now < before {
		before = 0
	}
	shared := max(min(w.to, between.to)-max(w.from, between.from), 0)
	return (now - before) * float64(shared) / float64(max(between.to-between.from, 1))
}

func (r *OverloadReport) summarize(line liner) {
	line("with plenty", "%s", r.Plenty)
	line("with limits", "%s", r.Limited)
	for _, work := range r.Events {
		line("starved", "%s", work)
	}
	for _, lag := range r.Lags {
		outcome := "NOT LEVEL"
		if lag.Level {
			outcome = "level"
		}
		outcome += fmt.Sprintf(" %.0f s after the last event", lag.OutlastedS)
		if lag.FloorS > 0 {
			outcome += fmt.Sprintf(", and the links' floor is %.0f s", lag.FloorS)
		}
		line("behind", "by up to %.0f s; %s", lag.MostBehindS, outcome)
		line("", "%s", lag.Work)
	}
	if len(r.HaltMs) > 0 {
		line("halts", "acknowledged after %.0f ms", r.HaltMs)
	}
}

// String gives the figures on one line.
func (w Work) String() string {
	text := fmt.Sprintf("%.0f to %.0f s: %.2f cores", w.FromS, w.ToS, w.Cores)
	if w.Mbit > 0 {
		text += fmt.Sprintf(" and %.1f Mbit/s", w.Mbit)
	}
	text += fmt.Sprintf(" each; %.0f logs/s useful of %.0f, and %.0f hashed", w.UsefulLogsPerSecond, w.LogsPerSecond, w.HashedLogsPerSecond)
	if w.WastedShare != nil {
		text += fmt.Sprintf("; %.0f%% of bytes wasted", 100**w.WastedShare)
	}
	return text
}
