package judge

import (
	"maps"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// wait records a check that was due, and done, at those seconds.
func (s *story) wait(due, done float64, answer api.Answer, messages ...history.Message) {
	q := s.at(due).check(answer, messages...)
	q.Done = s.at(done).now
	q.Attempts[0].Received = q.Done
	s.out.Write(q)
}

func TestAWaitRunsFromWhenTheAnswerWasDefinite(t *testing.T) {
	for name, test := range map[string]struct {
		ms   float64
		play func(s *story, a *draft)
	}{
		"valid when due":          {300, func(s *story, a *draft) { s.wait(2.5, 2.8, unsafe, a.log(0)) }},
		"valid once published":    {100, func(s *story, a *draft) { s.wait(1, 2.1, unsafe, a.parent.log(0), a.log(0)) }},
		"invalid once passed":     {200, func(s *story, a *draft) { s.wait(1, 2.2, invalid, forged(a.log(0))) }},
		"invalid by any message":  {1200, func(s *story, a *draft) { s.wait(1, 2.2, invalid, a.log(0), forged(a.parent.log(0))) }},
		"given up is the slowest": {11_000, func(s *story, a *draft) { s.wait(1, 2.1, retry, a.log(0)) }},
		"invalid once rolled back": {400, func(s *story, a *draft) {
			s.at(2.999).rollBack(a)
			s.wait(2.5, 3.4, invalid, a.log(0))
		}},
		"a dead chain is no excuse": {2000, func(s *story, a *draft) {
			s.kill(sequencerA, 2)
			s.wait(2.5, 4.5, unsafe, a.log(0))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			test.play(s, s.at(1.999).grow(chainA))
			near(t, "wait_ms.max", s.judge().WaitMs.Max, test.ms)
		})
	}
}

func TestSharesOverTime(t *testing.T) {
	s := newStory(t)
	s.run.Stop = storyStart + 30*history.Second
	old := s.anchors[chainA].log(0)
	for second := range 20 {
		s.wait(float64(second), float64(second)+either(second == 12 || second == 13, 1.5, 0.01), validAt(api.Finalized), old)
	}
	s.wait(1, 12, retry, s.next(chainA).log(0)) // never definite
	s.at(25).halt(history.NoChain)
	s.wait(26, 27, retry, old)
	report := s.judge()
	if want := (map[string]int64{apartHalt: 1, leftIndefinite: 1}); !maps.Equal(report.WaitsLeftOut, want) {
		t.Errorf("left out %v", report.WaitsLeftOut)
	}
	near(t, "share left out", 100*report.WaitsLeftOutShare, 100*2.0/22)
	near(t, "check_ms's share left out", 100*report.ChecksLeftOutShare, 100*2.0/22)
	near(t, "all", 100*report.AnsweredShare.All, 90)
	near(t, "worst 10 s, from second 12", 100*report.AnsweredShare.Worst10s, 75)
	near(t, "by second 11", 100*report.Timeline.Checks[11].AnsweredShareSoFar, 100)
	near(t, "by second 15", 100*report.Timeline.Checks[15].AnsweredShareSoFar, 87.5)
}

func TestTheWorstTenSecondsShowWhatTheWholeRunHides(t *testing.T) {
	s := newStory(t)
	s.run.Stop = storyStart + 30*history.Second
	for i := range 300 {
		due := float64(i) / 10
		s.wait(due, due+either(i == 250 || i == 260, 0.5, 0.01), validAt(api.Finalized), s.anchors[chainA].log(0))
	}
	report := s.judge()
	near(t, "p99", report.CheckMs.P99, 10)
	near(t, "p99 of the worst 10 s", report.CheckP99Worst10sMs, 500)
}

func TestACascadeIsTimedFromTheRewindAndFromTheRival(t *testing.T) {
	s := newStory(t)
	a, b, c := threeHops(s)
	s.at(0.999).rollBack(a)
	rival := s.at(1.099).grow(chainA)
	s.at(1.149).cascade(api.CauseRollback, a, b)
	s.at(1.198).cascade(api.CauseRollback, c)
	s.show(api.CrossUnsafe, rival)
	for _, d := range []*draft{b, c} {
		s.move(d.parent, history.Obey)
		rebuilt := s.grow(d.Chain)
		s.at(1.498).show(api.CrossUnsafe, rebuilt)
	}
	report := s.at(3).judge()
	near(t, "from the rewind", report.CascadeMs.Max, 200)
	near(t, "from the rival", report.CascadeFromRivalMs.Max, 100)
	near(t, "notices", report.NoticesPerRollback.Max, 2)
	near(t, "resume", report.ResumeMs.Max, 500)
}

func TestARollbackWithNoNoticeIsNotFast(t *testing.T) {
	for _, takenBack := range []bool{false, true} {
		s := newStory(t)
		a := s.grow(chainA)
		s.show(api.LocalUnsafe, a)
		s.at(1).rollBack(a)
		if takenBack {
			s.move(a, history.Publish)
		}
		report := s.at(15).judge()
		near(t, "max", report.CascadeMs.Max, either(takenBack, 0, 14_000.0))
		near(t, "least undone", float64(report.BlocksUndoneLeast), either(takenBack, 0, 1.0))
		if report.CascadeMs.Count != either(takenBack, 0, 1) || report.RollbacksWithoutNotice != either(takenBack, 1, 0) {
			t.Errorf("taken back %t: %+v, and %d without a notice", takenBack, report.CascadeMs, report.RollbacksWithoutNotice)
		}
	}
}

func TestAnAbandonIsTimedUntilEveryOtherChainGoesOn(t *testing.T) {
	s := newStory(t)
	a := s.grow(chainA)
	b := s.grow(chainB, a.log(0))
	s.kill(sequencerA, 10)
	s.at(2.998).abandon(a, b)
	s.move(b.parent, history.Obey)
	s.show(api.CrossUnsafe, s.grow(chainB))
	s.at(4.497).answer(unsafe, s.grow(chainC).log(0))
	report := s.at(6).judge()
	near(t, "valid again", report.Abandons[0].ValidAgainMs, 1500)
	if report.CascadeMs.Count != 0 || len(report.Cascades) != 1 || report.Cascades[0].Cause != api.CauseAbandoned || len(report.Violations) > 0 {
		t.Errorf("cascades %+v, violations %v", report.Cascades, report.Violations)
	}
}

func TestFloodsAndFlapsAreReportedApart(t *testing.T) {
	s := newStory(t)
	old := s.grow(chainA).parent.log(0)
	s.flood(1)
	s.wait(0.1, 0.4, validAt(api.Finalized), old)
	s.halt(chainB)
	s.at(3).flap(1, func(int) { s.answer(validAt(api.Finalized), old) })
	report := s.judge()
	if f := report.Floods[0]; report.CheckMs.Count != 0 || report.CheckMsApart[apartFlap].Count != 2 || f.CheckMs.Count != 1 || len(f.HaltMs) != 1 || len(report.Cascades) != 0 {
		t.Errorf("counted %d; apart %v; flood %+v; cascades %v", report.CheckMs.Count, report.CheckMsApart, f, report.Cascades)
	}
}

func TestTheNodesLagIsAddedToTheSecond(t *testing.T) {
	s := newStory(t)
	s.run.NodeLag = 300 * history.Millisecond
	a := s.grow(chainA)
	s.at(1.2).answer(unsafe, a.log(0))
	s.at(1.4).answer(unsafe, a.log(0))
	if report := s.judge(); report.CheckMs.Count != 1 || report.WaitMs.Count != 2 {
		t.Errorf("%d in check_ms, %d in wait_ms", report.CheckMs.Count, report.WaitMs.Count)
	}
}

func TestTooManyLiarsAreNoted(t *testing.T) {
	s := newStory(t)
	s.threeNodes(2)
	s.event(history.Event{Do: doLie, Node: replica0}, 1)
	s.at(2).event(history.Event{Do: doLie, Node: replica1}, 2)
	s.at(3).event(history.Event{Do: doLie, Node: replica0}, 1)
	if got := s.judge().OutsidePromises; len(got) != 1 || got[0] != "from 3.001000 s, enough nodes of chain-0 lied to be believed" {
		t.Error(got)
	}
}

func TestChecksOfABlockThatFallsAreNotAmongTheUntouched(t *testing.T) {
	s := newStory(t)
	a, b := s.grow(chainA), s.grow(chainB)
	s.wait(2, 2.5, unsafe, a.log(0))
	s.wait(3, 3.01, unsafe, b.log(0))
	s.at(4).rollBack(a)
	s.cascade(api.CauseRollback, a)
	report := s.judge()
	if report.CheckMs.Count != 2 || report.UntouchedCheckMs.Count != 1 {
		t.Errorf("%d in check_ms, %d in untouched_check_ms", report.CheckMs.Count, report.UntouchedCheckMs.Count)
	}
	near(t, "the slowest", report.UntouchedCheckMs.Max, 10)
}
