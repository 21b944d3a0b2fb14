package main

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// child makes a block with no logs on top of another.
func (s *sketch) child(parent *history.Block, consumed ...history.Consumed) *history.Block {
	s.blocks++
	b := &history.Block{Chain: parent.Chain, Number: parent.Number + 1, Hash: common.Hash{2, s.blocks}, Parent: parent.Hash, Timestamp: 2}
	b.Consumed = consumed
	s.out.Write(b)
	return b
}

// A block is dropped at 2 s, and its notice comes at 17 s.
func TestALateNoticeIsPutDownToABugOnlyIfItsTimePointsToOne(t *testing.T) {
	settle := func(s *sketch, times ...float64) {
		for k, at := range times {
			block := api.Block{Number: uint64(k + 1), Hash: common.Hash{3, byte(k + 1)}}
			s.out.Write(&history.Settlement{At: after(at), Block: block, Parent: common.Hash{3, byte(k)}})
		}
	}
	build := func(s *sketch, rivalAt, childAt float64) {
		rival := s.buildEmpty(0)
		s.publish(rivalAt, rival)
		s.publish(childAt, s.child(rival))
	}
	for name, c := range map[string]struct {
		play func(*sketch)
		want string
	}{
		"the child has just come":    {func(s *sketch) { build(s, 2, 16) }, "only by childless-rival"},
		"the child came long before": {func(s *sketch) { build(s, 2, 4) }, "NOT TRACED"},
		"a long slot has just ended": {func(s *sketch) { build(s, 2, 4); settle(s, 4.9, 16.9) }, "only by settlement-overdue"},
		"a short one has":            {func(s *sketch) { build(s, 2, 4); settle(s, 14.9, 16.9) }, "NOT TRACED"},
		"a low head was not counted": {func(s *sketch) { build(s, 15, 16) }, "NOT TRACED"},
		"its node died meanwhile":    {func(s *sketch) { build(s, 15, 16); s.kill("chain-0", 5, 6) }, "only by rewinds-and-dies"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			dropped := s.build(0)
			s.publish(1, dropped)
			s.status(1.5, 0, api.Heads{LocalUnsafe: named(dropped)})
			s.rewind(2, 0)
			c.play(s)
			s.notice(17, api.CauseRollback, dropped)
			f := s.want(t, ruleReported, true)
			if got := (findings{ruleReported: f[ruleReported]}).verdict(); !strings.HasSuffix(got, "; "+c.want) {
				t.Errorf("it says %q", got)
			}
		})
	}
}

// A chain has published one block, and posts a rival with a forged child. The notice of that conflict sends it to the child.
func TestAChainMayBeSentToAnInvalidBlockOfABatchOnlyUntilThatIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		foundAt          float64
		unposted, broken bool
	}{
		"it is found just after": {foundAt: 5},
		"it had been found":      {foundAt: 3, broken: true},
		"it is found too late":   {foundAt: 15, broken: true},
		"it is never found":      {broken: true},
		"it is in no batch":      {foundAt: 5, unposted: true, broken: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			published, rival := s.build(0), s.buildEmpty(0)
			forged := s.child(rival, history.Consumed{Message: lastLog(1)})
			if s.publish(1, published); c.unposted {
				s.post(2, rival)
			} else {
				s.post(2, rival, forged)
			}
			s.publish(2.5, forged)
			findOut := func() {
				s.rebuildOn = named(rival)
				s.notice(c.foundAt, api.CauseInvalidMessage, forged)
			}
			if c.foundAt == 3 {
				findOut()
			}
			s.rebuildOn = named(forged)
			s.notice(4, api.CauseSettlementConflict, published)
			if c.foundAt > 4 {
				findOut()
			}
			s.want(t, ruleRebuild, c.broken)
		})
	}
}
