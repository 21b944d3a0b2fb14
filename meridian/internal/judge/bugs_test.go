package judge

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// Both stories of each case break a promise. The one that is near shows an open bug's cause, and its twin does not.
var bugCases = []struct {
	name, bug string
	play      func(s *story, near bool)
}{
	{"a conflict is told soon after slow settlement's next block", bugSlowSettlement, func(s *story, near bool) {
		s.lateConflict(12, either(near, 13.9, 14.1))
	}},
	{"a rewind is told soon after settlement's first block after an outage", bugOverdue, func(s *story, near bool) {
		s.lateRewind(settlementNode, either(near, 14.9, 15.1))
	}},
	{"the outage must be settlement's", bugOverdue, func(s *story, near bool) {
		s.lateRewind(either(near, settlementNode, "chain-2"), 14)
	}},
	{"the outage must begin before the notice is late", bugOverdue, func(s *story, near bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.show(api.CrossUnsafe, b)
		s.rollBack(a)
		s.at(either(near, 9.0, 11)).cutOff(3, settlementNode)
		s.at(15).post()
		s.at(16).cascade(api.CauseRollback, a, b)
	}},
	{"a rewind whose node then dies is told soon after its rival", bugRewindsAndDies, func(s *story, near bool) {
		s.lateRival("chain-0", either(near, 21.9, 22.1))
	}},
	{"the node must be that chain's", bugRewindsAndDies, func(s *story, near bool) {
		s.lateRival(either(near, "chain-0", "chain-2"), 21)
	}},
	{"settlement must be slow", bugSlowSettlement, func(s *story, near bool) {
		s.lateConflict(either[moment](near, 12, 7), 13)
	}},
	{"the fall must be by a conflict", bugSlowSettlement, func(s *story, near bool) {
		if near {
			s.lateConflict(12, 13)
			return
		}
		s.run.SettlementBlockTime = 12 * history.Second
		b := s.forgeryOf(s.grow(chainA))
		s.at(12).post()
		s.at(13).cascade(api.CauseInvalidMessage, b)
	}},
}

// lateRewind has a chain roll back as a node is cut off for 12 s. Settlement's next block comes at 13 s.
func (s *story) lateRewind(cutOff string, noticeAt float64) {
	a := s.grow(chainA)
	b := s.grow(chainB, a.log(0))
	s.show(api.CrossUnsafe, b)
	s.cutOff(12, cutOff)
	s.rollBack(a)
	s.at(13).post()
	s.at(noticeAt).cascade(api.CauseRollback, a, b)
}

// lateRival has a chain rewind, a node be cut off from 2 s to 5 s, and a rival come at 20 s.
func (s *story) lateRival(cutOff string, noticeAt float64) {
	a := s.grow(chainA)
	b := s.grow(chainB, a.log(0))
	s.show(api.CrossUnsafe, b)
	s.rollBack(a)
	s.at(2).cutOff(3, cutOff)
	s.at(20).grow(chainA)
	s.at(noticeAt).cascade(api.CauseRollback, a, b)
}

// lateConflict has a batch displace a block, settlement's next block come at 12 s, and the notice at some time.
func (s *story) lateConflict(blockTime moment, noticeAt float64) {
	s.run.SettlementBlockTime = blockTime * history.Second
	rival := s.next(chainA)
	a := s.grow(chainA)
	s.post(rival)
	s.at(12).post()
	s.at(noticeAt).conflict(a, a, rival)
}

func TestAViolationIsPutDownToAnOpenBugOnlyByItsCause(t *testing.T) {
	for _, c := range bugCases {
		for _, near := range []bool{true, false} {
			t.Run(c.name+either(near, "/near", "/twin"), func(t *testing.T) {
				t.Parallel()
				s := newStory(t)
				c.play(s, near)
				report := s.judge()
				if len(report.Violations) == 0 || report.Passed() {
					t.Fatal("no promise is broken")
				}
				if (report.OpenBugs[c.bug] > 0) != near || (report.Unexplained() == 0) != near {
					t.Errorf("it met %v, and %d violations are unexplained: %v", report.OpenBugs, report.Unexplained(), report.Violations)
				}
			})
		}
	}
}
