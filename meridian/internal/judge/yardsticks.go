package judge

import "github.com/meridian-network/belay/meridian/internal/history"

// afterReturn is how long a validator that answers again may still be filling its index from the others.
const afterReturn = 5 * history.Second

// OverFloor is the healthy cascades' median and worst, each divided by the floor's median.
type OverFloor struct {
	P50 float64 `json:"p50"`
	Max float64 `json:"max"`
}

// ReturnReport is a killed validator's coming back.
type ReturnReport struct {
	Node string  `json:"node"`
	Disk string  `json:"disk"`
	AtS  float64 `json:"at_s"`
	// Ms runs from the start of its process until it said valid for every chain's newest
	// block. It is zero if that did not happen within a minute, or before the next kill or the end.
	Ms float64 `json:"ms"`
	// CheckMs has all entry points' checks, by whole seconds, from its start until 5 s after that.
	CheckMs Latency `json:"check_ms"`
}

func (t *trial) reportFloor(r *Report) {
	floors := newHistogram()
	for _, f := range t.floors {
		if t.run.Start <= f.At && f.At < t.run.Stop {
			floors.observe(f.Took)
		}
	}
	if r.FloorMs = floors.latency(); r.FloorMs.P50 > 0 {
		r.CascadeOverFloor = OverFloor{r.CascadeHealthyMs.P50 / r.FloorMs.P50, r.CascadeHealthyMs.Max / r.FloorMs.P50}
	}
}

func (t *trial) reportReturns(r *Report, timing timing) {
	r.Returns = []ReturnReport{}
	for _, back := range t.returns {
		report := ReturnReport{Node: back.Node, Disk: back.Disk, AtS: seconds(back.Started - t.run.Start)}
		if back.Answered != 0 {
			meanwhile := newHistogram()
			for second := int(report.AtS); second <= int(seconds(back.Answered+afterReturn-t.run.Start)); second++ {
				meanwhile.add(timing.seconds.of(second))
			}
			report.Ms, report.CheckMs = milliseconds(back.Answered-back.Started), meanwhile.latency()
		}
		r.Returns = append(r.Returns, report)
	}
}
