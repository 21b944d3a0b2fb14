package judge

import (
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// callSafe has a chain's only node call a block safe, which makes the chain a derived one.
func (s *story) callSafe(d *draft) {
	s.run.Chains[d.Chain].Derived = true
	s.out.Write(&history.Safe{At: s.tick(), Node: fmt.Sprint("chain-", d.Chain), Block: *d.ref()})
}

// fellAndReappeared returns a posted consumer that fell with a log, which has since come back. It is 5 s by then.
func (s *story) fellAndReappeared(safe bool) *draft {
	a := s.grow(chainA)
	b := s.grow(chainB, a.log(0))
	s.post(b)
	s.callSafe(either(safe, b, b.parent))
	s.rollBack(a)
	s.cascade(api.CauseRollback, a, b)
	s.twin(a)
	s.at(5)
	return b
}

var derivedPairs = []pair{
	{"a derived chain's block is cross-safe before its nodes call it safe", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.callSafe(either(bad, a.parent, a))
		s.show(api.CrossSafe, a)
	}},
	{"or after settlement has dropped its batch", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.callSafe(a)
		if bad {
			s.reorganize()
		}
		s.show(api.CrossSafe, a)
	}},
	{"only a derived chain rolls back a posted block", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		if !bad {
			s.callSafe(a)
		}
		s.at(3).rollBack(a)
		s.grow(chainA)
		s.cascade(api.CauseRollback, a)
	}},
	{"a batch displaces nothing until a derived chain follows it", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		other := s.build(a.parent)
		s.callSafe(a.parent)
		s.post(other)
		if !bad {
			s.move(other, history.Switch)
		}
		s.cascade(api.CauseRollback, a)
	}},
	{"a fallen block stands again only if it is safe", []rule{ruleNotUndone}, func(s *story, bad bool) {
		s.answer(validAt(api.CrossUnsafe), s.fellAndReappeared(!bad).log(0))
	}},
	{"and then it is not invalid", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.answer(invalid, s.fellAndReappeared(bad).log(0))
	}},
	{"a safe block may be credited to settlement's next block, if that comes soon", []rule{ruleKeepsUp, ruleAgrees}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.callSafe(a)
		s.at(either(bad, 2.1, 1.9)).finalize()
		for s.via = range s.run.Validators {
			for _, at := range []float64{6, 26} {
				b, c := s.anchors[chainB], s.anchors[chainC]
				s.at(at).status(chainStatus(chainA, a, a, a, a.parent), chainStatus(chainB, b, b, b, b), chainStatus(chainC, c, c, c, c))
			}
		}
	}},
}
