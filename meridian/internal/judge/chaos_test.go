package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// chaosPairs are cases in which real runs showed the judge to be wrong. journal/bugs-found.md has their seeds.
var chaosPairs = []pair{
	{"a log that reappeared is cross-safe in a trailing view of settlement", []rule{ruleTrueLevel, ruleNotUndone, ruleConcurredCheck}, func(s *story, bad bool) {
		s.run.SettlementNodes = history.Nodes{Names: []string{settlementNode, "settlement-replica-0"}}
		a := s.grow(chainA)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		again := s.next(chainA)
		again.Logs = either(bad, again.Logs, a.Logs)
		s.post(s.publish(again))
		s.out.Write(&history.View{At: s.now, Node: "settlement-replica-0", Block: s.pages[1]})
		s.at(1).reorganize()
		s.at(1.2).answer(validAt(api.CrossSafe), a.log(0))
	}},
	{"a block that was rolled back returns, unless a notice had found its forgery", []rule{ruleFallShown}, func(s *story, bad bool) {
		a := s.grow(chainA, forged(s.anchors[chainB].log(0)))
		s.rollBack(a)
		s.cascade(either(bad, api.CauseInvalidMessage, api.CauseRollback), a)
		s.move(a, history.Flap)
		s.show(api.LocalUnsafe, s.at(1).grow(chainA))
	}},
	{"it may also return by a batch, though the judge skips that", []rule{ruleFallShown}, func(s *story, bad bool) {
		a := s.grow(chainA, forged(s.anchors[chainB].log(0)))
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		s.move(a, history.Flap)
		s.post(either(bad, nil, []*draft{a})...)
		s.show(api.LocalUnsafe, a)
	}},
	{"a chain is told to rebuild on a posted block, and then that its parent is invalid", []rule{ruleRebuildPoint}, func(s *story, bad bool) {
		wrong := s.grow(chainA, forged(s.anchors[chainB].log(0)))
		a, rival := s.grow(chainA), s.build(wrong)
		s.post(wrong, rival)
		s.publish(rival)
		s.conflict(a, a, rival)
		if !bad {
			s.cascade(api.CauseInvalidMessage, wrong)
		}
	}},
	{"a forced abandon takes a final block only if its batch has just come, which returns at once", []rule{ruleOnlyFallen, ruleNoFalseNotice}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.cutOff(either(bad, 5.0, 3), settlementNode)
		s.at(either(bad, 1, 3.5)).post(a)
		s.finalize()
		s.out.Write(&history.Abandon{Sent: s.at(4).tick(), Force: true})
		s.abandonNotice(a)
		if !bad {
			s.show(api.Finalized, a)
		}
	}},
	{"a readmitted chain is told of what fell meanwhile, though no voter hears it", []rule{ruleAbandonedRebuild, ruleOnlyFallen, ruleNoFalseNotice}, func(s *story, bad bool) {
		source := s.grow(chainB)
		a := s.grow(chainA, either(bad, nil, []history.Message{source.log(0)})...)
		readmitted := s.at(3).now + 2*history.Second
		s.out.Write(&history.Abandon{Sent: s.tick(), Force: true, ReadmitSent: readmitted, ReadmitAcked: readmitted})
		s.abandonNotice(a)
		s.rollBack(source)
		s.twin(source)
		s.cascade(api.CauseRollback, source)
		above := s.grow(chainA)
		s.at(4).kill(sequencerA, 5)
		lost := replacing(a)
		lost.LastReplaced = above.ref()
		fault := api.ChainBlock{ChainID: idOf(chainB), Block: *source.ref()}
		s.at(5.5).push(api.Notice{Number: s.latest() + 1, Time: storyTime, Cause: api.CauseRollback, Fault: fault, Chains: []api.Fall{lost}})
		s.tell(chainA)
	}},
	{"a chain that is forced out on a replaced block is told once it is readmitted", []rule{ruleChainTold}, func(s *story, bad bool) {
		source := s.grow(chainB)
		a := s.grow(chainA, source.log(0))
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		s.at(1).move(a, history.Flap)
		s.post(a)
		s.at(2).rollBack(source)
		s.grow(chainB)
		s.cascade(api.CauseRollback, source)
		readmitted := s.at(3).now + 15*history.Second
		s.out.Write(&history.Abandon{
			Sent: s.tick(), Acked: s.tick(), Notice: 3, Force: true, ReadmitSent: readmitted, ReadmitAcked: readmitted,
		})
		abandoned := api.ChainBlock{ChainID: idOf(chainA), Block: *a.parent.ref()}
		s.push(api.Notice{Number: 3, Time: storyTime, Cause: api.CauseAbandoned, Fault: abandoned})
		fault := api.ChainBlock{ChainID: idOf(chainB), Block: *source.ref()}
		s.at(either(bad, 27.5, 26.5)).push(api.Notice{
			Number: 4, Time: storyTime, Cause: api.CauseRollback, Fault: fault, Chains: []api.Fall{replacing(a)},
		})
		s.tell(chainA)
		s.event(history.Event{Do: doSlowLink}, 0) // so that recovery is not yet due
	}},
	{"an abandoned block is replaced for the sake of a settled rival", []rule{ruleAbandonedRebuild}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.kill(sequencerA, 5)
		s.at(3).abandon(a)
		if rival := s.build(a.parent); bad {
			s.cascade(api.CauseRollback, a)
		} else {
			s.post(rival)
			s.conflict(a, a, rival)
		}
	}},
	{"an abandon says nothing of a notice just before it", []rule{ruleAbandonedRebuild}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.at(3).rollBack(a)
		if !bad {
			s.cascade(api.CauseRollback, a)
		}
		s.move(a, history.Flap)
		lost := replacing(a)
		lost.LastReplaced, lost.RebuildOn = s.grow(chainA).ref(), nil
		s.out.Write(&history.Abandon{Sent: s.at(3.4).tick(), Force: true})
		s.notice(api.CauseAbandoned, lost)
		if bad {
			s.cascade(api.CauseRollback, a)
		}
	}},
	{"nor does it excuse a false one", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		if s.at(3); bad {
			s.cascade(api.CauseRollback, a)
		}
		s.out.Write(&history.Abandon{Sent: s.at(3.4).tick(), Force: true})
		s.abandonNotice(a)
	}},
	{"nor does it keep a block from coming back long before", []rule{ruleFallShown}, func(s *story, bad bool) {
		s.threeNodes(2)
		source := s.grow(chainB)
		a := s.grow(chainA, source.log(0))
		s.rollBack(source)
		s.grow(chainB)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		if s.move(a, history.Flap); !bad {
			s.grow(chainA)
		}
		s.at(1).report(api.Live, a)
		s.cascade(api.CauseRollback, source, a)
		s.out.Write(&history.Abandon{Sent: s.at(4).tick(), Force: true})
		abandoned := api.ChainBlock{ChainID: idOf(chainA), Block: *a.parent.ref()}
		s.push(api.Notice{Number: s.latest() + 1, Time: storyTime, Cause: api.CauseAbandoned, Fault: abandoned})
	}},
	{"an abandon takes a block whose batch settlement had dropped", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		if !bad {
			s.reorganize()
		}
		s.out.Write(&history.Abandon{Sent: s.at(4).tick(), Force: true})
		s.abandonNotice(a)
	}},
	{"a block is not timed from an old excuse, if it falls for the notice's own cause", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, source := s.grow(chainA), s.grow(chainC)
		b := s.grow(chainB, a.log(0))
		later := s.grow(chainB, source.log(0))
		s.rollBack(source)
		s.move(source, history.Flap)
		s.at(11).rollBack(a)
		s.twin(a)
		lost := replacing(b)
		lost.LastReplaced = later.ref()
		s.notice(api.CauseRollback, replacing(a), lost)
		s.at(either(bad, 21.1, 20.9)).tell(chainB)
		s.event(history.Event{Do: doSlowLink}, 0) // so that recovery is not yet due
	}},
	{"a block that its chain has gone back to is invalid if a rival is posted", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		rival := s.grow(chainA)
		s.cascade(api.CauseRollback, a)
		s.post(either(bad, nil, []*draft{rival})...)
		s.move(a, history.Flap)
		s.at(1).answer(invalid, a.log(0))
	}},
	{"a node that is under a second late with its chain's first block for long is not faulty", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		s.stick(replica1)
		a := s.at(10).grow(chainA)
		s.at(either(bad, 11.1, 10.9)).view(a, replica1)
		s.at(12.5).answer(retry, a.log(0))
	}},
}
