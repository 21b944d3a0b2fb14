package judge

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// announce begins a call for one block.
func (s *story) announce(d *draft, unsent bool) *history.Announce {
	call := &history.Announce{Sent: s.tick(), Chain: d.Chain, First: *d.ref(), Last: *d.ref(), Unsent: unsent}
	s.out.Write(call)
	return call
}

// reply ends a call. If it rolled blocks back, it names the latest notice.
func (s *story) reply(call *history.Announce, outcome api.AnnounceOutcome) {
	call.Acked, call.Reply.Outcome = s.tick(), outcome
	if outcome == api.OutcomeRolledBack {
		call.Reply.Notice = s.latest()
	}
	s.out.Write(call)
}

func (s *story) declare(d, source *draft, nextNotice uint64) {
	s.out.Write(&history.Declare{
		Sent: s.tick(), Acked: s.tick(), Block: history.Link{Chain: d.Chain, Hash: d.Hash},
		NextNotice: nextNotice, Links: []history.Link{{Chain: source.Chain, Hash: source.Hash}},
	})
}

// dropShown has chain A drop a block that Belay has shown, at 1 s.
func (s *story) dropShown() *draft {
	a := s.grow(chainA)
	s.show(api.LocalUnsafe, a)
	s.at(1).rollBack(a)
	return a
}

var wordPairs = []pair{
	{"the notice of unsent blocks takes over 300 ms", []rule{ruleUnsent}, func(s *story, bad bool) {
		a := s.dropShown()
		s.announce(a, true)
		s.at(either(bad, 1.31, 1.29)).cascade(api.CauseRollback, a)
	}},
	{"that of sent blocks may", []rule{ruleUnsent}, func(s *story, bad bool) {
		a := s.dropShown()
		s.announce(a, bad)
		s.at(2.1).cascade(api.CauseRollback, a)
	}},
	{"so may one with a voter dead, but not one with an agent dead", []rule{ruleUnsent}, func(s *story, bad bool) {
		s.kill(either(bad, "agent-0", "validator-2"), 5)
		a := s.dropShown()
		s.announce(a, true)
		s.at(2).cascade(api.CauseRollback, a)
	}},
	{"and one on a machine that stalls", []rule{ruleUnsent}, func(s *story, bad bool) {
		a := s.dropShown()
		s.announce(a, true)
		s.out.Write(&history.Floor{At: s.at(1.2).now, Took: either(bad, stall-1, stall)})
		s.at(2).cascade(api.CauseRollback, a)
	}},
	{"a false word invalidates posted blocks", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.post(a)
		s.at(3).rollBack(a)
		call := s.announce(a, !bad)
		s.cascade(api.CauseRollback, a, b, c)
		s.reply(call, api.OutcomeRolledBack)
	}},
	{"but not once Belay has read their batch", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.post(a)
		s.status(api.ChainStatus{ChainID: idOf(chainA), Posted: either(bad, a, a.parent).ref()})
		s.at(3).rollBack(a)
		s.announce(a, true)
		s.cascade(api.CauseRollback, a, b, c)
	}},
	{"an announcement binds a chain that stays, unless a child was reported", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.announce(a, false)
		fall, child := replacing(a), s.grow(chainA)
		s.show(api.LocalUnsafe, either(bad, child, a))
		s.notice(api.CauseRollback, fall)
	}},
	{"or its reply said that the blocks stand", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		call := s.announce(a, false)
		s.grow(chainA)
		s.cascade(api.CauseRollback, a)
		s.reply(call, either(bad, api.OutcomeBuiltUpon, api.OutcomeRolledBack))
	}},
	{"a reply calls unposted blocks posted", []rule{ruleReply}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(either(bad, nil, []*draft{a})...)
		s.reply(s.announce(a, false), api.OutcomePosted)
		s.at(2)
	}},
	{"a reply says that a childless block was built upon", []rule{ruleReply}, func(s *story, bad bool) {
		a, child := s.grow(chainA), s.grow(chainA)
		s.reply(s.announce(either(bad, child, a), false), api.OutcomeBuiltUpon)
		s.at(2)
	}},
	{"a reply names another's notice", []rule{ruleReply}, func(s *story, bad bool) {
		a := s.dropShown()
		call := s.announce(a, false)
		s.cascade(api.CauseRollback, a)
		if bad {
			s.reorgNotice()
		}
		s.reply(call, api.OutcomeRolledBack)
		s.at(3)
	}},
	{"a slow reply stops no clock", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.kill(sequencerA, 1.5)
		s.at(1).rollBack(a)
		call := s.at(2).announce(a, false)
		s.at(either(bad, 12.1, 11.9)).cascade(api.CauseRollback, a, b, c)
		s.reply(call, api.OutcomeRolledBack)
	}},
	{"a late consumer falls at once only if it had not seen the notice", []rule{ruleProof}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.announce(a, true)
		s.cascade(api.CauseRollback, a)
		late := s.grow(chainB, a.log(0))
		s.declare(late, a, either[uint64](bad, 2, 1))
		s.cascade(api.CauseRollback, late)
	}},
	{"and then it must, though its source stands still", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.at(2).cascade(api.CauseRollback, a)
		s.declare(s.at(3).grow(chainB, a.log(0)), a, either[uint64](bad, 1, 2))
		s.at(14)
	}},
}

func TestRollbacksAreReportedByKind(t *testing.T) {
	s := newStory(t)
	drop := func(at, took float64) {
		a := s.grow(chainA)
		s.at(at).rollBack(a)
		s.grow(chainA)
		s.at(at+took).cascade(api.CauseRollback, a)
	}
	drop(1, 0.125)
	s.event(history.Event{Do: doPause, Node: "validator-1", Leader: true}, 1)
	drop(2, 0.25)
	s.event(history.Event{Do: "rollback", Chains: []int{chainA}, Sent: true}, 1)
	drop(3, 1)
	r := s.judge()
	unsent, sent := r.UnsentRollbacks, r.SentRollbacks
	got := [...]CascadeTimes{unsent.HealthyMs, unsent.LeaderLostMs, sent.Ms, r.CascadeMs}
	if want := [...]CascadeTimes{{1, 125, 125}, {1, 250, 250}, {1, 1000, 1000}, {3, 250, 1000}}; got != want {
		t.Errorf("healthy, with the leader lost, sent and all: %v, want %v", got, want)
	}
}

func TestConsumedShareLeavesOutRollbacks(t *testing.T) {
	s := newStory(t)
	s.run.MessagesPerSecond, s.run.Stop = 2, storyStart+4*history.Second
	s.at(2).grow(chainB, s.anchors[chainA].log(0))
	s.rollBack(s.at(4).grow(chainB, s.anchors[chainA].log(0), s.anchors[chainA].log(1)))
	if got := s.judge().ConsumedShare; got != 0.25 {
		t.Errorf("the share is %v, but the calm 2 s had one message of four", got)
	}
}
