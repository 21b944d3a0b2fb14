package judge

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (s *story) setAge(to int, seconds uint64) {
	route := history.Route{From: history.NoChain, To: to}
	s.out.Write(&history.SetRoute{Sent: s.tick(), Acked: s.tick(), Route: route, MinAge: &seconds})
}

// A story's checks execute on C, and its blocks are 2 s apart.
var agePairs = []pair{
	{"valid before its route's age", []rule{ruleRouteAge}, func(s *story, bad bool) {
		s.setAge(chainC, either[uint64](bad, 3, 2))
		a := s.grow(chainA)
		s.grow(chainA)
		s.answer(validAt(api.CrossUnsafe), a.log(0))
	}},
	{"valid while a chain two steps away stands still", []rule{ruleRouteAge}, func(s *story, bad bool) {
		s.setAge(chainC, 2)
		c := s.grow(chainC, s.grow(chainB, s.grow(chainA).log(0)).log(0))
		s.grow(chainB)
		s.grow(chainC)
		s.grow(either(bad, chainB, chainA))
		s.answer(validAt(api.CrossUnsafe), c.log(0))
	}},
	{"a posting of another block counts as burial", []rule{ruleRouteAge}, func(s *story, bad bool) {
		s.setAge(chainC, 100)
		a, b := s.grow(chainA), s.grow(chainB)
		s.post(either(bad, b, a))
		s.answer(validAt(either(bad, api.CrossUnsafe, api.CrossSafe)), a.log(0))
	}},
	{"a block that was rolled back still buries", []rule{ruleRouteAge}, func(s *story, bad bool) {
		s.setAge(chainC, 2)
		a, above := s.grow(chainA), s.grow(chainA)
		s.rollBack(above)
		if !bad { // Until the notice, it is the agreed head.
			s.answer(validAt(api.CrossUnsafe), a.log(0))
		}
		s.cascade(api.CauseRollback, above)
		s.answer(either(bad, validAt(api.CrossUnsafe), retry), a.log(0))
	}},
	{"a level's lift ends the route's age", []rule{ruleRouteAge}, func(s *story, bad bool) {
		s.setAge(chainC, 2)
		if s.setRoute(history.NoChain, chainC, api.LocalUnsafe); !bad {
			s.answer(retry, s.grow(chainB).log(0))
			s.setAge(chainC, 0)
		}
		s.answer(validAt(api.CrossUnsafe), s.grow(chainA).log(0))
	}},
	{"a route's age is lost in a restart", []rule{ruleRouteAge, ruleSurvives}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.setAge(chainC, 2)
		s.kill("validator-0", 1)
		s.at(2).answer(either(bad, validAt(api.CrossUnsafe), retry), a.log(0))
	}},
}

func TestACheckOnAnAgedRouteIsTimedFromWhenItsBlockWasBuried(t *testing.T) {
	s := newStory(t)
	s.setAge(chainC, 2)
	a := s.at(0.1).grow(chainA)
	held := s.at(2).check(validAt(api.CrossUnsafe), a.log(0))
	s.at(3).grow(chainA)
	held.Attempts[0].Received, held.Done = s.at(3.2).now, s.now
	s.out.Write(held)
	report := s.judge()
	near(t, "the wait", report.WaitMs.Max, 200)
	near(t, "the block's wait", report.AgeWaitMs.Max, 3100)
	if report.CheckMs.Count != 0 || report.ChecksLeftOut[leftIndefinite] != 1 {
		t.Errorf("%d checks count, and these are left out: %v", report.CheckMs.Count, report.ChecksLeftOut)
	}
}
