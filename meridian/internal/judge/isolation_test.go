package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func (s *story) flood(seconds float64) {
	s.event(history.Event{Do: doFlood, Of: "checks", Factor: 10}, seconds)
}

// flap has chain A move between its head and a sibling, every half second.
func (s *story) flap(seconds int, meanwhile func(half int)) {
	s.event(history.Event{Do: doFlap, Chains: []int{chainA}}, float64(seconds))
	branches := []*draft{s.build(s.heads[chainA].parent), s.heads[chainA]}
	s.out.Write(&branches[0].Block)
	for half := range 2 * seconds {
		s.move(branches[half%2], history.Flap)
		meanwhile(half)
		s.now += history.Second / 2
	}
}

// sequencerChecks has a sequencer ask 100 times, and wait that long for the last two answers.
func (s *story) sequencerChecks(slowest moment) {
	for i := range 100 {
		q := s.check(validAt(api.Finalized), s.anchors[chainA].log(0))
		if q.Sequencer = true; i >= 98 {
			q.Done = q.Due + slowest*history.Millisecond
		}
		s.out.Write(q)
	}
}

var isolationPairs = []pair{
	{"a flood delays a halt", []rule{ruleFloodedHalt}, func(s *story, bad bool) {
		s.flood(5)
		s.out.Write(&history.Halt{Sent: s.at(1).tick(), Acked: s.at(either(bad, 3.1, 2.9)).tick(), Number: 1})
	}},
	{"a halt that waits for an election is not the flood's doing", []rule{ruleFloodedHalt}, func(s *story, bad bool) {
		s.flood(5)
		s.kill(either(bad, "entry-1", "validator-1"), 4)
		s.out.Write(&history.Halt{Sent: s.at(1).tick(), Acked: s.at(4).tick(), Number: 1})
	}},
	{"a flood delays a notice", []rule{ruleFloodedNotice}, func(s *story, bad bool) {
		s.flood(5)
		a, b, c := threeHops(s)
		s.rollBack(a)
		s.at(1).grow(chainA)
		s.at(either(bad, 3.1, 2.9)).cascade(api.CauseRollback, a, b, c)
	}},
	{"a flood delays a sequencer's checks", []rule{ruleFloodedSequencer}, func(s *story, bad bool) {
		s.at(1).sequencerChecks(10)
		s.at(2).flood(2)
		s.sequencerChecks(either[moment](bad, 52, 48))
	}},
	{"which is not shown on a machine that is as slow without one", []rule{ruleFloodedSequencer}, func(s *story, bad bool) {
		s.at(1).sequencerChecks(either[moment](bad, 10, 60))
		s.at(2).flood(2)
		s.sequencerChecks(60)
	}},
	{"a flapping chain causes a retry for one that does not depend on it", []rule{ruleIndependentCheck}, func(s *story, bad bool) {
		dependent, bystander := s.grow(chainB, s.grow(chainA).log(0)), s.grow(chainC)
		s.grow(chainA) // It is the chain that depends on the flapping one, not this block on that.
		s.at(3).flap(2, func(int) { s.answer(retry, either(bad, bystander, dependent).log(0)) })
	}},
	{"or keeps it from sealing messages", []rule{ruleKeepsSealing}, func(s *story, bad bool) {
		s.grow(chainB, s.grow(chainA).log(0))
		for range 3 {
			s.grow(chainB, s.anchors[chainC].log(0))
			s.grow(chainC, s.anchors[chainC].log(0))
		}
		s.flap(2, func(int) {
			s.grow(chainB)
			s.grow(chainC, either(bad, nil, []history.Message{s.anchors[chainC].log(0)})...)
		})
	}},
}
