package judge

import (
	"cmp"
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
	// CoresEach2s has the same for every two seconds of the workload, and BusiestCores is their highest sum. Pushing
	// receipts is Belay's cost, so it is in neither, but under the key "pushing".
	CoresEach2s  map[string][]float64 `json:"cores_each_2s"`
	BusiestCores float64              `json:"busiest_cores"`
	// CoreSecondsBefore is the CPU that it took before the start, and MemoryMB the sum of its processes' peaks.
	CoreSecondsBefore float64 `json:"core_seconds_before"`
	MemoryMB          float64 `json:"memory_mb"`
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
	t.reportSimulatorUsage(s)
	type dutyAt struct {
		duty   history.Duty
		second int
	}
	delays, bySecond := histograms[history.Duty]{}, histograms[dutyAt]{}
	for _, l := range t.lateness {
		if l.To < t.run.Start || l.From > t.run.Stop || t.heldUp(l) {
			continue
		}
		for delay, times := range l.Counts {
			delays.of(l.Duty).observeMany(delay, times)
			bySecond.of(dutyAt{l.Duty, t.secondOf(l.From)}).observeMany(delay, times)
		}
	}
	for second := range r.Timeline.Checks {
		late := map[history.Duty]float64{}
		for _, b := range latenessBounds {
			if h := bySecond[dutyAt{b.duty, second}]; h != nil {
				late[b.duty] = h.latency().P99
			}
		}
		r.Timeline.Checks[second].LateP99 = late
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

func (t *trial) reportSimulatorUsage(s *SimulatorReport) {
	s.CoresEach2s = map[string][]float64{}
	last, peaks := map[string]*history.Usage{}, map[string]uint64{}
	for _, u := range t.usage {
		if t.isValidator(u.Node) || isAgent(u.Node) {
			continue
		}
		before := cmp.Or(last[u.Node], &history.Usage{At: u.At})
		last[u.Node], peaks[u.Node] = u, max(peaks[u.Node], u.MemoryBytes)
		used := max(0, u.CPUSeconds-before.CPUSeconds)
		if before.At < t.run.Start {
			s.CoreSecondsBefore += used
		}
		t.spreadCPU(s, simulatedRole(u.Node), window{before.At, u.At}, used)
	}
	for _, peak := range peaks {
		s.MemoryMB += float64(peak) / (1 << 20)
	}
	for _, p := range t.pushing {
		t.spreadPushing(s, simulatedRole(p.Node), p, -1)
	}
	all := make([]float64, t.usageSpans())
	for _, cores := range s.CoresEach2s {
		for k := range cores {
			all[k] += cores[k]
		}
	}
	s.BusiestCores = slices.Max(append(all, 0))
	for _, p := range t.pushing {
		t.spreadPushing(s, "pushing", p, 1)
	}
}

// spreadPushing dates the CPU of pushes by when they began. That of their connections, which last, goes in proportion.
func (t *trial) spreadPushing(s *SimulatorReport, role string, p *history.Pushing, sign float64) {
	const pushTakes = 300 * history.Millisecond
	dated := 0.0
	for _, cpu := range p.Began {
		dated += cpu
	}
	if dated == 0 {
		t.spreadCPU(s, role, window{p.From, p.To}, sign*p.CPUSeconds)
	}
	for began, cpu := range p.Began {
		t.spreadCPU(s, role, window{began, began + pushTakes}, sign*p.CPUSeconds*cpu/dated)
	}
}

// usageSpan is the usual block time. A shorter one would catch only the busy part of each block.
const usageSpan = 2 * history.Second

func (t *trial) usageSpans() int { return max(0, int((t.run.Stop-t.run.Start)/usageSpan)) }

func (t *trial) spreadCPU(s *SimulatorReport, role string, w window, cpuSeconds float64) {
	s.CoresEach2s[role] = t.addCPU(s.CoresEach2s[role], w, cpuSeconds)
}

// addCPU adds CPU to the cores of each usageSpan, evenly over the time in which it was used. cores may be nil.
func (t *trial) addCPU(cores []float64, w window, cpuSeconds float64) []float64 {
	if cores == nil {
		cores = make([]float64, t.usageSpans())
	}
	from, to := w.from-t.run.Start, w.to-t.run.Start
	for k := max(0, from/usageSpan); from < to && k*usageSpan < to && int(k) < t.usageSpans(); k++ {
		share := float64(min(to, (k+1)*usageSpan)-max(from, k*usageSpan)) / float64(to-from)
		cores[k] += cpuSeconds * share / seconds(usageSpan)
	}
	return cores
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
	line("", "%.2f cores in its busiest 2 s; %.0f core-seconds before the start; %.0f MB",
		s.BusiestCores, s.CoreSecondsBefore, s.MemoryMB)
	line("", "tick %g ms; its own lateness at the p99: checks %.1f ms, nodes %.1f ms, blocks %.0f ms, rebuilds %.0f ms", s.TickMs,
		s.LateMs[history.DutyChecks].P99, s.LateMs[history.DutyNodes].P99,
		s.LateMs[history.DutyBlocks].P99, s.LateMs[history.DutyRebuilds].P99)
}
