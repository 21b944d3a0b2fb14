package judge

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// lateAtChecks says that entry-0 submitted some of 1,000 checks 40 ms late, in the story's second second.
func (s *story) lateAtChecks(late int64) {
	s.out.Write(&history.Lateness{
		From: storyStart + history.Second, To: storyStart + 2*history.Second, Node: "entry-0", Duty: history.DutyChecks,
		Counts: map[history.Time]int64{history.Millisecond: 1000 - late, 40 * history.Millisecond: late},
	})
}

func TestARunSaysIfTheSimulatorWasLate(t *testing.T) {
	for late, want := range map[int64]bool{10: false, 11: true} {
		s := newStory(t)
		s.lateAtChecks(late)
		report := s.judge()
		var summary strings.Builder
		report.Summary(&summary)
		if report.Simulator.Late != want || strings.Contains(summary.String(), "checks were submitted 40 ms late") != want {
			t.Errorf("with %d late checks in 1,000: %+v\n%s", late, report.Simulator, &summary)
		}
	}
}

func TestAPausedNodeDoesNotMakeTheSimulatorLate(t *testing.T) {
	for paused, want := range map[string]bool{"entry-0": false, "validator-0": true} {
		s := newStory(t)
		s.lateAtChecks(500)
		s.out.Write(&history.Event{Do: doPause, Node: paused, Start: storyStart, End: storyStart + history.Second, TookEffect: true})
		if got := s.judge().Simulator; got.Late != want {
			t.Errorf("with %s paused: %+v", paused, got)
		}
	}
}

func TestABlockThatGoEthereumBuildsOtherwiseSpoilsTheRun(t *testing.T) {
	for _, mismatch := range []string{"", "another hash"} {
		s := newStory(t)
		s.out.Write(&history.Rebuilt{Node: "chain-0", Mismatch: mismatch})
		report := s.judge()
		spoiled := strings.Contains(strings.Join(report.InvalidBecause, "\n"), "chain-0 built block")
		if spoiled != (mismatch != "") || report.Simulator.BlocksRebuilt != 1 {
			t.Errorf("with the mismatch %q: %d rebuilt, and invalid because %q", mismatch, report.Simulator.BlocksRebuilt, report.InvalidBecause)
		}
	}
}

func TestTheSimulatorsCoresAreGivenByRole(t *testing.T) {
	s := newStory(t)
	for _, node := range []string{history.SharedProcess, "chain-1-replica-0", "settlement", "entry-0", "entry-1", "validator-0"} {
		for second := range 2 {
			s.out.Write(&history.Usage{At: s.at(float64(second)).now, Node: node, CPUSeconds: float64(second)})
		}
	}
	report := s.judge()
	near(t, "chains", report.Simulator.Cores["chains"], 3)
	near(t, "entry points", report.Simulator.Cores["entry_points"], 2)
	near(t, "all", report.SimulatorCores, 5)
}

func TestTheSimulatorsBurstsAndItsWorkBeforeTheStartAreGiven(t *testing.T) {
	s := newStory(t)
	for second, cpu := range []float64{30, 31, 32, 39, 42, 43} {
		for _, node := range []string{history.SharedProcess, "entry-0", "validator-0", "agent-0"} {
			s.out.Write(&history.Usage{At: s.at(float64(second - 1)).now, Node: node, CPUSeconds: cpu, MemoryBytes: 1 << 20})
		}
	}
	s.out.Write(&history.Pushing{
		From: storyStart, To: storyStart + 4*history.Second, Node: "chain-1", CPUSeconds: 4,
		Began: map[history.Time]float64{storyStart: 1.5, storyStart + 3*history.Second: 0.5},
	})
	report := s.judge().Simulator
	near(t, "the chains' first 2 s", report.CoresEach2s["chains"][0], 2.5)
	near(t, "the chains' next 2 s", report.CoresEach2s["chains"][1], 1.5)
	near(t, "pushing", report.CoresEach2s["pushing"][1], 0.5)
	near(t, "the busiest", report.BusiestCores, 6.5)
	near(t, "before the start", report.CoreSecondsBefore, 62)
	near(t, "memory", report.MemoryMB, 2)
}

func TestValidatorsCoresAreGivenOverTime(t *testing.T) {
	s := newStory(t)
	for _, node := range []string{"validator-0", "validator-1", "agent-0"} {
		for k, cpu := range []float64{5, 7, 13} {
			s.out.Write(&history.Usage{At: storyStart + history.Time(k)*usageSpan, Node: node, CPUSeconds: cpu})
		}
	}
	s.at(4)
	cores := s.judge().ValidatorCoresEach2s
	near(t, "the first 2 s", cores[0], 2)
	near(t, "the next 2 s", cores[1], 6)
}

func TestAgentsAndThePushingToThemAreBelaysCost(t *testing.T) {
	s := newStory(t)
	for node, cpu := range map[string]float64{"validator-0": 1, "agent-1": 2, history.SharedProcess: 12} {
		s.out.Write(&history.Usage{At: storyStart, Node: node})
		s.out.Write(&history.Usage{At: storyStart + history.Second, Node: node, CPUSeconds: cpu})
	}
	s.out.Write(&history.Pushing{From: storyStart, To: storyStart + 2*history.Second, Node: "chain-1", CPUSeconds: 8})
	r := s.judge()
	got := [...]float64{r.ValidatorCores, r.AgentCores, r.PushCores, r.AllValidatorCores, r.SimulatorCores}
	if want := [...]float64{1, 2, 4, 7, 8}; got != want {
		t.Errorf("the cores of a validator, the agents, pushing, all of those, and the simulator: %v, want %v", got, want)
	}
}
