package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (s *story) setRoute(from, to int, level api.Level) {
	route := history.Route{From: from, To: to}
	s.out.Write(&history.SetRoute{Sent: s.tick(), Acked: s.tick(), Route: route, MinLevel: level})
}

func (s *story) haltRoute(from, to int) {
	route := history.Route{From: from, To: to}
	s.out.Write(&history.Halt{Sent: s.tick(), Acked: s.tick(), Number: 1, Chain: history.NoChain, Route: &route})
}

// A story's checks execute on C.
var routePairs = []pair{
	{"valid below its route's level", []rule{ruleRouteLevel}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.setRoute(chainA, either(bad, chainC, chainB), api.CrossSafe)
		s.answer(validAt(api.CrossUnsafe), a.log(0))
	}},
	{"a lift of one route ends a wider one's level", []rule{ruleRouteLevel}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.setRoute(chainA, history.NoChain, api.CrossSafe)
		s.setRoute(chainA, either(bad, chainC, history.NoChain), api.LocalUnsafe)
		s.answer(validAt(api.CrossUnsafe), a.log(0))
	}},
	{"a check with no executing chain escapes a route", []rule{ruleRouteLevel}, func(s *story, bad bool) {
		a, b := s.grow(chainA), s.grow(chainB)
		s.setRoute(chainA, chainB, api.CrossSafe)
		q := s.check(validAt(api.CrossUnsafe), either(bad, a, b).log(0))
		q.Chain = history.NoChain
		s.out.Write(q)
	}},
	{"a message escapes its route beside another", []rule{ruleRouteLevel}, func(s *story, bad bool) {
		a, b := s.grow(chainA), s.grow(chainB)
		s.post(either(bad, b, a))
		s.setRoute(chainA, history.NoChain, api.CrossSafe)
		s.answer(validAt(api.CrossUnsafe), a.log(0), b.log(0))
	}},
	{"a route's level is lost in a restart", []rule{ruleRouteLevel, ruleSurvives}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.setRoute(history.NoChain, chainC, api.CrossSafe)
		s.kill("validator-0", 1)
		s.at(2).answer(either(bad, validAt(api.CrossUnsafe), retry), a.log(0))
	}},
	{"valid on a halted route", []rule{ruleHaltedCheck}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.haltRoute(either(bad, chainA, chainC), either(bad, chainC, chainA))
		s.answer(validAt(api.CrossUnsafe), a.log(0))
	}},
	{"a route's halt stops another route", []rule{ruleHaltScope}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.haltRoute(chainA, either(bad, chainB, chainC))
		s.answer(api.Answer{Verdict: api.Retry, Reason: api.ReasonHalted}, a.log(0))
	}},
	{"a seal on a halted route", []rule{ruleHaltedSeal}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.at(1).haltRoute(chainA, chainB)
		s.at(3.1).grow(either(bad, chainB, chainC), a.log(0))
	}},
}
