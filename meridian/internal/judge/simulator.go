package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// SimulatorReport says what the simulator itself took, and how far its figures can be put down to Belay.
type SimulatorReport struct {
	// Cores is the mean CPU of each role: "entry_points", "runner", and "chains", with settlement and all replicas.
	Cores map[string]float64 `json:"cores"`
	// TickMs is how often an entry point submits the checks that have fallen due.
	TickMs float64 `json:"tick_ms"`
	// LateMs is how late the simulator was at each duty. It leaves out a node that an event was holding up.
	LateMs map[history.Duty]Latency `json:"late_ms"`
	// Late says that this is enough to show in Belay's figures. It depends on the machine, so it fails no run.
	Late        bool     `json:"late"`
	LateBecause []string `json:"late_because"`
	// BlocksRebuilt counts the blocks that go-ethereum made again. If one came out different, the run is not valid.
	BlocksRebuilt int `json:"blocks_rebuilt"`
}

// latenessBounds are the highest p99 at which the simulator is on time. That of checks and nodes is a fifth
// of what Belay is allowed for a check. All chains rebuild at once, so that has the most room.
var latenessBounds = []struct {
	duty  history.Duty
	bound moment
	what  string
}{
	{history.DutyChecks, checkBound / 5, "checks were submitted"},
	{history.DutyNodes, checkBound / 5, "nodes were ready to answer"},
	{history.DutyBlocks, 50 * history.Millisecond, "blocks were built"},
	{history.DutyRebuilds, 500 * history.Millisecond, "chains rebuilt"},
}

// settlingTime is how long after an event a node may still be late because of it.
const settlingTime = 2 * history.Second

func (t *trial) reportSimulator(r *Report) {
	s := &r.Simulator
	s.TickMs, s.BlocksRebuilt = milliseconds(t.run.Tick), len(t.rebuilt)
	s.LateMs, s.LateBecause = map[history.Duty]Latency{}, []string{}
	delays := histograms[history.Duty]{}
	for _, l := range t.lateness {
		if l.To < t.run.Start || l.From > t.run.Stop || t.heldUp(l) {
			continue
		}
		for delay, times := range l.Counts {
			delays.of(l.Duty).observeMany(delay, times)
		}
	}
	for _, b := range latenessBounds {
		late := delays.of(b.duty).latency()
		s.LateMs[b.duty] = late
		if late.P99 > milliseconds(b.bound) {
			s.LateBecause = append(s.LateBecause, fmt.Sprintf("%s %.0f ms late at the p99", b.what, late.P99))
		}
	}
	s.Late = len(s.LateBecause) > 0
}

// stall is how late a process must wake, or how long a bare quorum write must take, to show that the machine stalled.
const stall = 50 * history.Millisecond

// gatherStalls notes when the machine's processors or disk were seen to stall.
func (t *trial) gatherStalls() {
	for _, l := range t.lateness {
		onlyWakes := l.Duty == history.DutyNodes || l.Duty == history.DutyChecks
		if onlyWakes && !t.heldUp(l) && slices.Max(slices.Collect(maps.Keys(l.Counts))) >= stall {
			t.stalls = append(t.stalls, window{l.From, l.To})
		}
	}
	for _, f := range t.floors {
		if f.Took >= stall {
			t.stalls = append(t.stalls, window{f.At - f.Took, f.At})
		}
	}
}

// heldUp reports whether an event had killed, paused or slowed the node that was late.
func (t *trial) heldUp(l *history.Lateness) bool {
	return slices.ContainsFunc(t.events, func(e *history.Event) bool {
		stops := e.Do == doKill || e.Do == doPause || e.How == "cpu"
		return stops && e.Node == l.Node && e.Start <= l.To && l.From <= e.End+settlingTime
	})
}

// simulatedRole returns the key in [SimulatorReport.Cores] of a process.
func simulatedRole(process string) string {
	switch role, _, _ := strings.Cut(process, "-"); role {
	case "chain", "settlement", history.SharedProcess:
		return "chains"
	case "entry", history.SharedEntries:
		return "entry_points"
	default:
		return role
	}
}

func (r *Report) summarizeSimulator(line liner) {
	s := r.Simulator
	line("simulator", "%.2f cores: chains %.2f, entry points %.2f, runner %.2f; %d blocks rebuilt by go-ethereum",
		r.SimulatorCores, s.Cores["chains"], s.Cores["entry_points"], s.Cores["runner"], s.BlocksRebuilt)
	line("", "tick %g ms; its own lateness at the p99: checks %.1f ms, nodes %.1f ms, blocks %.0f ms, rebuilds %.0f ms", s.TickMs,
		s.LateMs[history.DutyChecks].P99, s.LateMs[history.DutyNodes].P99,
		s.LateMs[history.DutyBlocks].P99, s.LateMs[history.DutyRebuilds].P99)
}
