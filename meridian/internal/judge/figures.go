package judge

import (
	"fmt"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (t *trial) report(found *findings) *Report {
	r := &Report{
		Name: t.run.Name, Seed: t.run.Seed, Start: time.UnixMicro(int64(t.run.Start)).UTC(),
		DurationS: seconds(t.run.Stop - t.run.Start), EndS: seconds(t.lastMoment() - t.run.Start),
		ClockErrorMs: milliseconds(t.run.ClockError), Answers: found.answers, AgeWaitMs: t.ageWaits(found),
		OpenBugs: found.bugs, Floods: found.floods, OutsidePromises: t.outsidePromises(),
	}
	r.Promises, r.Violations = found.tallies()
	found.reportUnjudged(r)
	t.reportValidity(r, found)
	t.reportCascades(r, found)
	t.reportTiming(r, found.timing)
	t.reportWaits(r, found.timing)
	t.reportFreshness(r, found)
	t.reportAbandons(r, found)
	t.reportFloor(r)
	t.reportReturns(r, found.timing)
	t.reportUsage(r)
	t.reportPushing(r)
	t.reportSimulator(r)
	t.countBlocks(r)
	t.countMessages(r)
	t.reportConsumed(r)
	t.reportOverload(r, found)
	r.Events = []EventReport{}
	for _, e := range t.events {
		r.Events = append(r.Events, EventReport{
			e.Do, label(e), seconds(e.Start - t.run.Start), seconds(e.End - t.run.Start), isFault(e), e.Depth, e.TookEffect, e.Detail,
		})
	}
	for _, heads := range t.shown.heads {
		r.Timeline.Levels = append(r.Timeline.Levels, t.levelPoints(heads))
	}
	return r
}

func (t *trial) countMessages(r *Report) {
	for _, b := range t.blocks {
		if b.appeared < t.run.Start || b.appeared > t.run.Stop {
			continue
		}
		r.MessagesPerSecond += float64(b.consumed) / r.DurationS
		if !b.fallen {
			r.MessagesKeptPerSecond += float64(b.consumed) / r.DurationS
		}
	}
}

// reportUsage takes the mean CPU over the time that each process was running in the workload.
func (t *trial) reportUsage(r *Report) {
	last := map[string]*history.Usage{}
	cpu, running := map[string]float64{}, map[string]float64{}
	for _, u := range t.usage {
		if t.isValidator(u.Node) {
			r.ValidatorMemoryMB = max(r.ValidatorMemoryMB, float64(u.MemoryBytes)/(1<<20))
		}
		if before := last[u.Node]; before != nil && before.At >= t.run.Start && u.At <= t.run.Stop && u.CPUSeconds >= before.CPUSeconds {
			cpu[u.Node] += u.CPUSeconds - before.CPUSeconds
			running[u.Node] += seconds(u.At - before.At)
			if t.isValidator(u.Node) {
				r.ValidatorCoresEach2s = t.addCPU(r.ValidatorCoresEach2s, window{before.At, u.At}, u.CPUSeconds-before.CPUSeconds)
			}
		}
		last[u.Node] = u
	}
	r.Simulator.Cores = map[string]float64{}
	for node, used := range cpu {
		switch cores := used / max(running[node], 1e-6); {
		case t.isValidator(node):
			r.ValidatorCores, r.AllValidatorCores = max(r.ValidatorCores, cores), r.AllValidatorCores+cores
		case isAgent(node):
			r.AgentCores, r.AllValidatorCores = r.AgentCores+cores, r.AllValidatorCores+cores
		default:
			r.SimulatorCores += cores
			r.Simulator.Cores[simulatedRole(node)] += cores
		}
	}
}

// reportPushing moves what sequencers spend on pushing receipts from the simulator's cores to Belay's.
func (t *trial) reportPushing(r *Report) {
	cpu, measured := map[string]float64{}, map[string]moment{}
	for _, p := range t.pushing {
		cpu[p.Node] += p.CPUSeconds
		measured[p.Node] += p.To - p.From
	}
	for node, used := range cpu {
		cores := used / seconds(max(measured[node], 1))
		r.PushCores += cores
		r.AllValidatorCores += cores
		r.SimulatorCores -= cores
		r.Simulator.Cores[simulatedRole(node)] -= cores
	}
}

func label(e *history.Event) string {
	words := []string{e.Do, e.Node}
	if e.Leader {
		words = append(words, "(leader)")
	}
	for i, side := range e.Sides {
		if i > 0 {
			words = append(words, "|")
		}
		words = append(words, side...)
	}
	for _, c := range e.Chains {
		words = append(words, fmt.Sprintf("chain-%d", c))
	}
	if e.Disk != "" {
		words = append(words, "disk "+e.Disk)
	}
	if words = append(words, e.How); e.Behind > 0 {
		words = append(words, fmt.Sprintf("back %d blocks", e.Behind))
	}
	if e.Factor != 0 {
		words = append(words, fmt.Sprintf("of %s ×%g", e.Of, e.Factor))
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// levelPoints merges one chain's reported heads into a single series.
func (t *trial) levelPoints(heads [api.Finalized + 1]steps[mark]) (points []LevelPoint) {
	var numbers [len(api.Levels)]uint64
	for {
		at := never
		for _, marks := range heads[api.LocalUnsafe:] {
			if len(marks) > 0 {
				at = min(at, marks[0].at)
			}
		}
		if at == never {
			return points
		}
		for i, level := range api.Levels {
			for ; len(heads[level]) > 0 && heads[level][0].at == at; heads[level] = heads[level][1:] {
				numbers[i] = heads[level][0].value.head.number
			}
		}
		if len(points) == 0 || points[len(points)-1].Heads != numbers {
			points = append(points, LevelPoint{seconds(at - t.run.Start), numbers})
		}
	}
}
