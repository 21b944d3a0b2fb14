package report_test

import (
	"flag"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/meridian/internal/report"
)

var keep = flag.String("keep", "", "a file in which to leave the page of 120 chains, to look at")

// run returns a report of a good run of 180 s, with one rollback and one fault.
func run(chains int) *judge.Report {
	r := &judge.Report{
		Name: "example", Start: time.Unix(1_800_000_000, 0), DurationS: 180, EndS: 200, ValidRun: true,
		Promises:  map[judge.Promise]judge.Tally{},
		CascadeMs: judge.CascadeTimes{Count: 1, P50: 412, Max: 412}, ChecksPerSecond: 39876.5,
		Cascades: []judge.CascadeReport{{AtS: 100, Cause: api.CauseRollback, Chain: 1, Ms: 412, Chains: []int{0, 2}, Blocks: 15, Notices: []uint64{1}}},
		Events:   []judge.EventReport{{Do: "kill", Label: "kill validator-1", StartS: 100, EndS: 150, Fault: true, TookEffect: true}},
	}
	for _, promise := range judge.Promises {
		r.Promises[promise] = judge.Tally{Examined: 1234567}
	}
	var levels []judge.LevelPoint
	for s := range uint64(180) {
		levels = append(levels, judge.LevelPoint{AtS: float64(s), Heads: [4]uint64{s/2 + 1, s / 2, s / 30 * 15, (max(s, 48) - 48) / 30 * 15}})
		r.Timeline.Checks = append(r.Timeline.Checks, judge.CheckPoint{AtS: float64(s), Due: 400, Answered: 380, P50: 1, P99: 4 + math.Sin(float64(s)), Max: 9})
	}
	for range chains {
		r.Timeline.Levels = append(r.Timeline.Levels, levels)
	}
	return r
}

func render(t *testing.T, r *judge.Report, want ...string) string {
	t.Helper()
	var out strings.Builder
	if err := report.Write(&out, r); err != nil {
		t.Fatal(err)
	}
	page := out.String()
	for _, text := range want {
		if !strings.Contains(page, text) {
			t.Errorf("the page lacks %q", text)
		}
	}
	// No network, no script, no broken number, and nothing that the template refused.
	for _, text := range []string{"http", "src=", "href=", "url(", "<script", "NaN", "Inf", "%!", "ZgotmplZ"} {
		if strings.Contains(page, text) {
			t.Errorf("the page has %q", text)
		}
	}
	return page
}

func TestALargeRunHasALaneForEachChainOnOneAxis(t *testing.T) {
	// Second 100 of 200 is the middle of the plot, for the fault and the cascade alike.
	page := render(t, run(120), "A valid run with no violation", ">chain 119<", "412 ms", "39,877", "1,234,567",
		`class="fault" d="M623.0 `, `class="fallen" d="M623.0 `, `class="fallen origin" d="M623.0 `)
	if marks := strings.Count(page, `class="line fell" d="M623.0 `); marks != 3 {
		t.Errorf("the cascade is marked on %d chains, want its source and 2 dependents", marks)
	}
	if len(page) > 1<<20 {
		t.Errorf("the page takes %d bytes", len(page))
	}
	if *keep != "" {
		if err := os.WriteFile(*keep, []byte(page), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWaitsFloodsAndAbandonsAreShown(t *testing.T) {
	r := run(2)
	r.CheckMs, r.ChecksLeftOutShare = judge.Latency{Count: 9, P99: 4}, 0.215
	r.WaitMs, r.WaitsLeftOutShare, r.AnsweredShare = judge.Latency{Count: 9, P99: 731}, 0.031, judge.AnsweredShare{All: 0.9321, Worst10s: 0.104}
	r.Floods = []judge.FloodReport{{With: "junk", HaltMs: []float64{12, 1500}}}
	r.Abandons = []judge.AbandonReport{{Chain: 1, ValidAgainMs: 2100}}
	r.Timeline.Checks[7].Waited, r.Timeline.Checks[7].Prompt = 400, 100
	r.Cascades = append(r.Cascades, judge.CascadeReport{AtS: 120, Blocks: 2})
	render(t, r, "21.50% left out", "731 ms", "3.10% left out", "93.21%", "10.40% in the worst", "12 ms, 1.50 s",
		"2.10 s after chain 1 was abandoned", "7 s: 100 of 400", "no notice, 2 blocks")
}

func TestABadRunIsNeverShownAsGood(t *testing.T) {
	r := run(2)
	r.ValidRun, r.InvalidBecause = false, []string{"only 80% of the checks were offered"}
	r.Promises[judge.Halt] = judge.Tally{}
	r.Promises[judge.Verdict] = judge.Tally{Examined: 9, Violations: 2}
	r.Violations = []judge.Violation{{Promise: judge.Verdict, Rule: "forged", AtS: 3, Answer: "<script>valid", Truth: "no such log"}}
	page := render(t, r, "Failed", "2 violations, and not a valid run", "only 80%", "verdict/forged", "no such log", "not shown to be kept: halt")
	if kept := strings.Count(page, "✓ kept"); kept != len(judge.Promises)-2 || strings.Contains(page, "A valid run") {
		t.Errorf("%d promises are shown as kept, though one is broken and one not examined", kept)
	}
}

func TestARunThatEndedAtOnceStillHasAPage(t *testing.T) {
	render(t, &judge.Report{Timeline: judge.Timeline{Levels: make([][]judge.LevelPoint, 1), Checks: make([]judge.CheckPoint, 1)}}, "Failed")
}
