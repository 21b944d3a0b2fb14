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
	// OldestMs is the same for one of the oldest unexpired blocks of every chain. It is zero too if there is no archive.
	OldestMs float64 `json:"oldest_ms,omitzero"`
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
		if back.AnsweredOldest != 0 {
			report.OldestMs = milliseconds(back.AnsweredOldest - back.Started)
		}
		if back.Answered != 0 {
			report.Ms, report.CheckMs = milliseconds(back.Answered-back.Started), t.timed(timing, window{back.Started, back.Answered + afterReturn})
		}
		r.Returns = append(r.Returns, report)
	}
}

// AbandonReport is a silent chain's being given up.
type AbandonReport struct {
	Chain  int     `json:"chain"`
	Notice uint64  `json:"notice"`
	AtS    float64 `json:"at_s"`
	// ValidAgainMs runs from the notice until every other chain had been seen with a block at
	// cross-unsafe that it published after the notice, or until the run's end if one never was.
	ValidAgainMs float64 `json:"valid_again_ms"`
}

func (t *trial) reportAbandons(r *Report, found *findings) {
	r.Abandons = []AbandonReport{}
	for n := range t.notices.all() {
		gone := t.byID[n.Fault.ChainID]
		if !n.abandons || gone == nil {
			continue
		}
		again := n.issued
		for _, c := range t.chains {
			if c != gone {
				again = max(again, t.firstRisen(found, c, func(b *block) bool { return b.appeared >= n.issued }))
			}
		}
		r.Abandons = append(r.Abandons, AbandonReport{gone.index, uint64(n.Number), seconds(n.issued - t.run.Start), milliseconds(again - n.issued)})
	}
}

// firstRisen returns when a block of the chain that passes the test was first seen at cross-unsafe, or else the run's end.
func (t *trial) firstRisen(found *findings, c *chain, test func(*block) bool) moment {
	first := t.lastMoment()
	for _, b := range c.byHash {
		if at, ok := found.risen[b]; ok && test(b) {
			first = min(first, at)
		}
	}
	return first
}
