package judge

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// leaveAndReturn has chain A go back, at 2 s, to a block that a notice rolled back. It leaves a rival, which has a consumer.
func (s *story) leaveAndReturn() (old, rival, consumer *draft) {
	old = s.grow(chainA)
	s.rollBack(old)
	rival = s.grow(chainA)
	s.cascade(api.CauseRollback, old)
	consumer = s.grow(chainB, rival.log(0))
	s.at(2).move(old, history.Rollback)
	return old, rival, consumer
}

// sidestep has chain A, which owes a rebuild on a target, go to a sibling of that at 2 s.
func (s *story) sidestep() (target, sibling, consumer *draft) {
	target = s.grow(chainA)
	consumer = s.grow(chainB, target.log(0))
	s.cascade(api.CauseInvalidMessage, s.grow(chainA, forged(s.anchors[chainC].log(0))))
	return target, s.at(2).publish(s.build(target.parent)), consumer
}

func (s *story) slow(validator string, seconds float64) {
	s.event(history.Event{Do: doSlowLink, Node: validator}, seconds)
}

var doubtPairs = []pair{
	{"a node that comes back low after a break shows no rollback", falseNotice, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.kill(sequencerA, either(bad, 1.1, 0.9))
		s.at(0.8).view(a.parent, sequencerA)
		s.at(10).cascade(api.CauseRollback, a)
	}},
	{"even if its chain has rewound", []rule{ruleProof}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.kill(sequencerA, either(bad, 1.1, 0.9))
		s.at(0.8).rollBack(a)
		s.at(10).cascade(api.CauseRollback, a)
	}},
	{"a return to a dropped branch is only a doubt", []rule{ruleProof}, func(s *story, bad bool) {
		_, rival, consumer := s.leaveAndReturn()
		if !bad {
			s.grow(chainA)
		}
		s.at(5).cascade(api.CauseRollback, rival, consumer)
	}},
	{"so is a sibling of the block to rebuild on, until that is announced", []rule{ruleProof}, func(s *story, bad bool) {
		target, _, consumer := s.sidestep()
		if !bad {
			s.out.Write(&history.Announce{Sent: s.tick(), Acked: s.tick(), First: *target.ref(), Last: *target.ref()})
		}
		s.at(5).cascade(api.CauseRollback, target, consumer)
	}},
	{"a late consumer falls before its source has moved", []rule{ruleProof}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.at(9).cascade(api.CauseRollback, a)
		late := s.grow(chainB, a.log(0))
		if !bad {
			s.grow(chainA)
		}
		s.at(17).cascade(api.CauseRollback, late)
	}},
	{"a consumer from before the notice is not late, though its log falls again afterwards", []rule{ruleProof}, func(s *story, bad bool) {
		a := s.grow(chainA)
		consumer := s.next(chainB).consume(1, a.log(0))
		if !bad {
			s.publish(consumer)
		}
		s.rollBack(a)
		s.at(9).cascade(api.CauseRollback, a)
		s.cascade(api.CauseInvalidMessage, s.publish(consumer))
		s.rollBack(s.at(12).twin(a))
	}},
	{"replicas keep a block valid though the sequencer's node is unheard", []rule{ruleUnvouched}, func(s *story, bad bool) {
		s.threeNodes(10)
		a := s.grow(chainA)
		s.at(2).kill(sequencerA, 20)
		s.at(either(bad, 10.1, 9.9)).answer(unsafe, a.log(0))
	}},
	{"or has come back low", []rule{ruleUnvouched}, func(s *story, bad bool) {
		s.threeNodes(10)
		a := s.grow(chainA)
		s.kill(sequencerA, 2)
		s.at(2).view(a.parent, sequencerA)
		s.at(either(bad, 12.1, 11.9)).answer(unsafe, a.log(0))
	}},
	{"invalid for a rebuilt block, while the replicas keep the old branch", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.threeNodes(2)
		old := s.grow(chainA, forged(s.anchors[chainC].log(0)))
		s.cascade(api.CauseInvalidMessage, old)
		s.stick(replica0, replica1)
		s.move(old.parent, history.Obey)
		s.answer(either(bad, invalid, retry), s.grow(chainA).log(0))
	}},
	{"a low head after a break starts its clock at the first rival", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.kill(sequencerA, 1.5)
		s.at(1).rollBack(a)
		s.at(7).grow(chainA)
		s.at(either(bad, 17.1, 16.9)).cascade(api.CauseRollback, a, b, c)
	}},
	{"a shorter break does not", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.kill(sequencerA, either(bad, 0.4, 0.6))
		s.rollBack(a)
		s.at(7).grow(chainA)
		s.at(14).cascade(api.CauseRollback, a, b, c)
	}},
	{"a return's clock starts once the old branch is built on", []rule{ruleChainTold}, func(s *story, bad bool) {
		_, rival, consumer := s.leaveAndReturn()
		s.at(7).grow(chainA)
		s.at(either(bad, 17.1, 16.9)).cascade(api.CauseRollback, rival, consumer)
	}},
	{"or once that branch is posted", []rule{ruleChainTold}, func(s *story, bad bool) {
		old, rival, consumer := s.leaveAndReturn()
		s.at(7).post(old)
		s.at(either(bad, 17.1, 16.9)).cascade(api.CauseRollback, rival, consumer)
	}},
	{"a sibling's clock starts once it has a child", []rule{ruleChainTold}, func(s *story, bad bool) {
		target, _, consumer := s.sidestep()
		s.at(7).grow(chainA)
		s.at(either(bad, 17.1, 16.9)).cascade(api.CauseRollback, target, consumer)
	}},
	{"a late consumer's clock starts at its source's next block", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.at(2).cascade(api.CauseRollback, a)
		late := s.at(3).grow(chainB, a.log(0))
		s.at(7).grow(chainA)
		s.at(either(bad, 17.1, 16.9)).cascade(api.CauseInvalidMessage, late)
	}},
	{"but not if the source has built its rival already", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.grow(chainA)
		s.at(2).cascade(api.CauseRollback, a)
		late := s.at(3).grow(chainB, a.log(0))
		s.at(7).grow(chainA)
		s.at(either(bad, 13.1, 12.9)).cascade(api.CauseInvalidMessage, late)
	}},
	{"a consumer from before the notice falls though its source never rebuilds", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		if bad {
			s.at(1).grow(chainB, a.log(0))
		}
		s.at(2).cascade(api.CauseRollback, a)
		s.at(3).grow(chainC, a.log(0))
		s.at(19)
	}},
	{"a notice may name newer blocks only on top of those that it replaces", []rule{ruleOneMoment}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.rollBack(a)
		s.move(a, history.Flap)
		falls := []api.Fall{replacing(a), replacing(b)}
		falls[1].LastReplaced = s.grow(chainB).ref()
		if bad {
			falls = append(falls, replacing(s.grow(chainC, a.log(0))))
		}
		s.notice(api.CauseRollback, falls...)
	}},
	{"retry beside healthy replicas needs the sequencer's node unheard for 8 s", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(10)
		b := s.grow(chainB, s.grow(chainA).log(0))
		s.at(2).kill(sequencerA, 20)
		s.at(either(bad, 9.5, 10.1)).answer(retry, b.log(0))
	}},
	{"and no new block for 8 s", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(10)
		a := s.grow(chainA)
		s.cutOff(20, sequencerA)
		s.at(3).grow(chainA)
		s.at(either(bad, 10.9, 11.1)).answer(retry, a.log(0))
	}},
	{"a rival's logs may be retry until it has had a child for 2 s", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(10)
		a := s.grow(chainA)
		s.kill(replica0, 20)
		s.at(1).rollBack(a)
		rival := s.grow(chainA)
		s.at(4).grow(chainA)
		s.at(4.1).cascade(api.CauseRollback, a)
		s.at(either(bad, 6.2, 5.9)).answer(retry, rival.log(0))
	}},
	{"a check that is held for a spare node counts as a retry", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(10)
		a := s.grow(chainA)
		s.kill(replica0, 20)
		q := s.check(unsafe, a.log(0))
		q.Attempts[0].Received = s.at(either(bad, 3.2, 2.9)).now
		s.out.Write(q)
	}},
	{"a slow validator causes a retry at another after its first 2 s", []rule{ruleSlowPeer}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.at(3).slow("validator-2", 10)
		s.at(either(bad, 5.1, 4.9)).answer(retry, a.log(0))
	}},
	{"it may say retry itself", []rule{ruleSlowPeer}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.slow(either(bad, "validator-2", "validator-0"), 10)
		s.at(5).answer(retry, a.log(0))
	}},
	{"and so may the others, if they are no quorum", []rule{ruleSlowPeer}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.slow("validator-2", 10)
		s.slow(either(bad, "validator-2", "validator-1"), 10)
		s.at(5).answer(retry, a.log(0))
	}},
}
