package judge

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/100+0.01 {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

// calmEnd has every validator agree with the truth after the workload.
func calmEnd(s *story) {
	for s.via = range 3 {
		s.at(6).agree()
	}
}

func TestGoodRunPassesAndSaysWhatWasNotExamined(t *testing.T) {
	s := newStory(t)
	_, _, c := threeHops(s)
	s.answer(validAt(api.CrossUnsafe), c.log(0))
	calmEnd(s)
	report := s.judge()
	var summary strings.Builder
	report.Summary(&summary)
	if !report.Passed() || report.Promises[Verdict].Examined == 0 || !strings.Contains(summary.String(), "halt          not examined") {
		t.Error(summary.String())
	}
}

func TestARuleThatTurnsItselfOffSaysSo(t *testing.T) {
	s := newStory(t)
	s.at(1).sequencerChecks(60)
	s.at(2).flood(2)
	s.sequencerChecks(60)
	report, name := s.judge(), ruleFloodedSequencer.String()
	if !slices.Contains(report.SetAside, SetAside{name, asideSlow, 1}) || !slices.Contains(report.NotExamined, name) {
		t.Errorf("set aside: %v; not examined: %v", report.SetAside, report.NotExamined)
	}
}

func TestSlowChecksAreReportedButFailNoRun(t *testing.T) {
	for took, kept := range map[moment]bool{49: true, 51: false} {
		s := newStory(t)
		q := s.at(2).check(validAt(api.Finalized), s.anchors[chainA].log(0))
		q.Done = q.Due + took*history.Millisecond
		s.out.Write(q)
		calmEnd(s)
		report := s.judge()
		var summary strings.Builder
		report.Summary(&summary)
		if !report.Passed() || report.SpeedKept != kept || strings.Contains(summary.String(), "NOT KEPT") == kept {
			t.Errorf("at %d ms, speed_kept is %t:\n%s", took, report.SpeedKept, summary.String())
		}
	}
}

func TestViolationNamesAnswerTruthAndTime(t *testing.T) {
	s := newStory(t)
	a := s.grow(chainA)
	s.at(1).rollBack(a)
	s.notice(api.CauseRollback, replacing(a))
	s.at(2).answer(validAt(api.CrossUnsafe), a.log(1))
	const want = "verdict/not-valid-after-notice at 2.002000 s: validator-0, asked at 2.001000 s, said valid (level cross-unsafe, notice 1)" +
		" of log 1 in block 2 of chain 0 at timestamp 5004 (message 1 of 1); but block 2:00000005 of chain 0 fell at 1.001000 s," +
		" by the rollback of block 2:00000005 of chain 0 at 1.001000 s, and a notice of it was received at 1.002000 s"
	if got := s.judge().Violations; len(got) != 1 || got[0].String() != want {
		t.Errorf("got %v\nwant %s", got, want)
	}
}

func TestInvalidRuns(t *testing.T) {
	offer := func(s *story, messages int) {
		s.run.MessagesPerSecond = 100
		s.out.Write(&history.Offered{Messages: messages})
	}
	for name, test := range map[string]struct {
		valid bool
		play  func(*story)
	}{
		"99% offered":           {true, func(s *story) { offer(s, 496) }},
		"too little offered":    {false, func(s *story) { offer(s, 494) }},
		"less while down":       {true, func(s *story) { offer(s, 400); s.kill("entry-0", 1) }},
		"no more in a burst":    {false, func(s *story) { offer(s, 500); s.event(history.Event{Do: doBurst, Of: "messages", Factor: 2}, 1) }},
		"checks not recorded":   {false, func(s *story) { s.run.ChecksPerSecond = 1; s.out.Write(&history.Offered{Checks: 5}) }},
		"checks lost in a kill": {true, func(s *story) { s.out.Write(&history.Offered{At: s.tick(), Checks: 5}); s.kill("entry-0", 1) }},
		"checks lost after a kill": {false, func(s *story) {
			s.answer(retry, s.anchors[chainA].log(0))
			s.kill("entry-0", 1)
			s.out.Write(&history.Offered{At: s.at(2).tick(), Checks: 1})
		}},
		"event not fired":     {false, func(s *story) { s.run.Events = 1; s.event(history.Event{Do: doKill, Unplanned: true}, 1) }},
		"event had no effect": {false, func(s *story) { s.out.Write(&history.Event{Do: "forge", Start: s.tick()}) }},
		"recovery cut short":  {false, func(s *story) { s.kill("validator-0", 7) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			test.play(s)
			calmEnd(s)
			if report := s.judge(); report.ValidRun != test.valid {
				t.Errorf("valid_run is %t: %v", report.ValidRun, report.InvalidBecause)
			}
		})
	}
}

func TestCascadeIsTimedToTheLastTellingOrStaleValid(t *testing.T) {
	for _, staleAt := range []float64{1.02, 1.2} {
		s := newStory(t)
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.at(0.999).rollBack(a)
		c := s.grow(chainC, b.log(0))
		stale := s.at(1.01).check(validAt(api.CrossUnsafe), b.log(0))
		stale.Attempts[0].Received = s.at(staleAt).now
		s.out.Write(stale)
		s.at(1.029).notice(api.CauseRollback, replacing(a), replacing(b), replacing(c))
		s.tell(chainB)
		s.at(1.099).tell(chainC)
		report := s.judge()
		got := report.Cascades[0]
		near(t, "notice_ms", got.NoticeMs, 30)
		near(t, "told_ms", got.ToldMs, 100)
		near(t, "cascade_healthy_ms.max", report.CascadeHealthyMs.Max, max(100, 1000*(staleAt-1)))
		counts := []int{len(report.Cascades), report.BlocksUndone, report.BlocksUndoneLeast, report.BlocksBuiltOnDoomed}
		if !slices.Equal(counts, []int{1, 3, 3, 1}) || !slices.Equal(got.Chains, []int{chainB, chainC}) {
			t.Errorf("cascades, undone, least and built on doomed are %v; chains are %v", counts, got.Chains)
		}
	}
}

func TestNeedlessRewindIsNotAmongTheLeast(t *testing.T) {
	s := newStory(t)
	a := s.grow(chainA)
	s.cascade(api.CauseRollback, a)
	s.move(a.parent, history.Obey)
	if report := s.judge(); report.BlocksUndone != 1 || report.BlocksUndoneLeast != 0 {
		t.Errorf("undone %d, least %d", report.BlocksUndone, report.BlocksUndoneLeast)
	}
}

func TestWhichChecksAreTimed(t *testing.T) {
	s := newStory(t)
	s.run.Stop = storyStart + 20*history.Second
	a, b, _ := threeHops(s)
	s.at(0.5).answer(validAt(api.CrossUnsafe), a.log(0)) // not yet definite for 1 s
	s.at(1.5).answer(validAt(api.CrossUnsafe), a.log(0))
	s.answer(invalid, forged(a.log(0)))
	s.answer(retry, s.next(chainA).log(0)) // not seen yet
	s.at(2).cutOff(1, "entry-0")
	s.answer(retry, a.log(0))
	s.at(4).cutOff(1, "chain-0")
	s.answer(retry, b.log(0))
	s.answer(validAt(api.Finalized), s.anchors[chainB].log(0))
	s.at(6).halt(history.NoChain)
	s.answer(retry, a.log(0))
	s.resume()
	s.at(7).event(history.Event{Do: doBurst}, 1)
	s.answer(validAt(api.CrossUnsafe), a.log(0))
	s.at(9).kill("validator-1", 1) // the other two are a quorum, so this one counts
	slow := s.check(validAt(api.CrossUnsafe), a.log(0))
	slow.Done = slow.Due + 300*history.Millisecond
	s.out.Write(slow)
	report := s.judge()
	want := map[string]int64{leftIndefinite: 2, leftNoQuorum: 1, leftUnreachable: 1, apartHalt: 1, apartBurst: 1}
	if !maps.Equal(report.ChecksLeftOut, want) || report.CheckMs.Count != 4 || report.CheckMsApart[apartBurst].Count != 1 {
		t.Errorf("left out %v, want %v; counted %d", report.ChecksLeftOut, want, report.CheckMs.Count)
	}
	near(t, "p50", report.CheckMs.P50, 2)
	near(t, "p99", report.CheckMs.P99, 300)
	near(t, "longest gap", report.LongestGapMs, 10700)
	near(t, "freshness", report.FreshnessMs.Max, 500)
}

func TestCheckGivenUpIsNotFast(t *testing.T) {
	s := newStory(t)
	s.at(1).answer(retry, s.anchors[chainA].log(0))
	report := s.at(5).judge()
	near(t, "max", report.CheckMs.Max, 4000)
	near(t, "unanswered", float64(report.ChecksUnanswered), 1)
}

func TestUsageSkipsRestarts(t *testing.T) {
	s := newStory(t)
	for i, cpu := range []float64{10, 12, 0.5, 2.5} {
		s.out.Write(&history.Usage{At: s.at(float64(i)).now, Node: "validator-1", CPUSeconds: cpu, MemoryBytes: uint64(cpu) << 20})
	}
	for i := range 2 {
		s.out.Write(&history.Usage{At: s.at(float64(i)).now, Node: "validator-2", CPUSeconds: float64(i)})
	}
	report := s.judge()
	near(t, "all cores", report.AllValidatorCores, 3)
	near(t, "cores", report.ValidatorCores, 2)
	near(t, "memory", report.ValidatorMemoryMB, 12)
}
