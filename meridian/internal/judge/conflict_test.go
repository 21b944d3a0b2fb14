package judge

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// forgedRival builds a block in a's place, with a forged message.
func (s *story) forgedRival(a *draft) *draft {
	return s.build(a.parent).consume(1, forged(s.anchors[chainC].log(0)))
}

// conflict gives a notice that replaces blocks up to last by a posted rival, and tells their chain.
func (s *story) conflict(first, last, rival *draft) {
	s.notice(api.CauseSettlementConflict, api.Fall{ChainID: idOf(first.Chain), FirstReplaced: first.ref(), LastReplaced: last.ref(), RebuildOn: rival.ref()})
	s.tell(first.Chain)
}

var conflictPairs = []pair{
	{"a conflict's clock runs from its batch, though the posted block's source is yet to come", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.cutOff(15, "chain-2")
		rival := s.build(a.parent).consume(1, s.next(chainC).log(0))
		s.post(rival)
		s.at(either(bad, 10.1, 9.9)).conflict(a, a, rival)
	}},
	{"its logs are not valid after 10 s, even with settlement out of reach", []rule{ruleNoLateValid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.cutOff(15, settlementNode)
		s.post(s.build(a.parent))
		s.at(either(bad, 10.1, 9.9)).answer(unsafe, b.log(0))
	}},
	{"settlement's frozen nodes hide it for four block times and 2 s at most", []rule{ruleFrozen}, func(s *story, bad bool) {
		s.run.SettlementNodes, s.run.SettlementBlockTime = history.Nodes{Names: []string{settlementNode}}, 3*history.Second
		a := s.grow(chainA)
		s.out.Write(&history.View{At: s.now, Node: settlementNode, Block: s.pages[0]})
		s.post(s.build(a.parent))
		s.at(either(bad, 14.1, 13.9)).answer(unsafe, a.log(0))
	}},
	{"a consumer is valid again once the batch that displaced its source is dropped", []rule{ruleNoLateValid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.cutOff(15, settlementNode)
		rival := s.build(a.parent)
		s.post(rival)
		if !bad {
			s.at(0.1).reorganize()
		}
		s.at(11).answer(unsafe, b.log(0))
		s.at(14).post(rival)
		s.at(16).cascade(api.CauseSettlementConflict, a, b)
	}},
	{"but not at any distance, after 10 s, while that batch still stands", []rule{ruleNoLateValid}, func(s *story, bad bool) {
		a, _, c := threeHops(s)
		s.cutOff(15, settlementNode)
		s.post(s.build(a.parent))
		s.at(either(bad, 10.1, 9.9)).answer(unsafe, c.log(0))
		s.at(12).reorganize()
		s.at(13).answer(unsafe, c.log(0))
	}},
	{"a batch that stands for 10 s needs its notice, though it is then dropped", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, _, _ := threeHops(s)
		s.post(s.build(a.parent))
		s.at(either(bad, 10.1, 9.9)).reorganize()
		s.at(12)
	}},
	{"a forged batch may be skipped, or displace what was published", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.post(either(bad, nil, []*draft{s.forgedRival(a)})...)
		s.at(1).answer(unsafe, b.log(0))
		s.at(3).cascade(api.CauseSettlementConflict, a, b)
	}},
	{"if it is skipped, what was published stands", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(s.forgedRival(a))
		s.at(12).answer(either(bad, invalid, unsafe), a.log(0))
	}},
	{"if it has displaced a block, that does not return by itself", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a := s.grow(chainA)
		rival := s.forgedRival(a)
		s.post(rival)
		s.conflict(a, a, rival)
		s.at(2).cascade(api.CauseInvalidMessage, rival)
		if !bad {
			s.grow(chainA)
		}
		s.answer(unsafe, a.log(0))
	}},
	{"it displaces nothing if an earlier notice called it invalid", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		rival := s.forgedRival(a)
		s.post(rival)
		if bad {
			s.cascade(api.CauseInvalidMessage, rival)
		}
		s.cascade(api.CauseSettlementConflict, a)
	}},
	{"a batch that waits behind an invalid one is timed from the notice for that", []rule{ruleChainTold}, func(s *story, bad bool) {
		wrong := s.publish(s.forgedRival(s.next(chainA)))
		s.post(wrong)
		s.rollBack(wrong)
		a := s.grow(chainA)
		rival := s.build(a.parent)
		s.post(rival)
		s.at(3).notice(api.CauseInvalidMessage, replacing(wrong))
		s.at(either(bad, 13.1, 12.9)).conflict(a, a, rival)
	}},
	{"a block that consumes from it meanwhile may be found invalid", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		wrong := s.publish(s.forgedRival(s.next(chainA)))
		waiting := s.build(wrong.parent)
		s.post(wrong, waiting)
		if bad {
			s.cascade(api.CauseInvalidMessage, wrong)
		}
		b := s.grow(chainB, waiting.log(0))
		s.cascade(api.CauseInvalidMessage, either(bad, []*draft{b}, []*draft{wrong, b})...)
	}},
	{"so may one that consumes from a batch which frozen nodes hide, but not from a block published in time", falseNotice, func(s *story, bad bool) {
		s.out.Write(&history.View{At: s.now, Node: settlementNode, Block: s.pages[0]})
		a := s.next(chainA)
		b := s.grow(chainB, a.log(0))
		if bad {
			s.publish(a)
		}
		s.post(a)
		s.at(2).cascade(api.CauseInvalidMessage, b)
	}},
	{"another chain's conflict excuses no retry", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a, b := s.grow(chainA), s.grow(chainB)
		s.post(s.build(b.parent).consume(1, s.next(chainC).log(0)))
		s.kill(replica0, 5)
		s.at(3).answer(retry, either(bad, a, b).log(0))
	}},
	{"a chain that leaves a posted block is told to go back, from settlement's next block", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.rollBack(a)
		rival := s.grow(chainA)
		s.at(4).post()
		s.at(either(bad, 14.1, 13.9)).conflict(rival, rival, a)
	}},
	{"that wait keeps no check valid", []rule{ruleNoLateValid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.rollBack(a)
		rival := s.grow(chainA)
		s.at(4).post()
		s.at(either(bad, 10.1, 9.9)).answer(unsafe, rival.log(0))
		s.at(13.9).conflict(rival, rival, a)
	}},
	{"one that never had the posted block is told with no such wait", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.SettlementBlockTime = 7 * history.Second
		rival := s.next(chainA)
		s.post(rival)
		a := s.grow(chainA)
		s.at(4).post()
		s.at(either(bad, 10.1, 9.9)).conflict(a, a, rival)
	}},
	{"even if settlement is slow", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.SettlementBlockTime = 8 * history.Second
		rival := s.next(chainA)
		s.post(rival)
		a := s.grow(chainA)
		s.at(8).post()
		s.at(either(bad, 10.1, 9.9)).conflict(a, a, rival)
	}},
	{"one whose block a batch displaces is told with no such wait", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.SettlementBlockTime = 8 * history.Second
		rival := s.next(chainA)
		a := s.grow(chainA)
		s.post(rival)
		s.at(4).post()
		s.at(either(bad, 10.1, 9.9)).conflict(a, a, rival)
	}},
	{"leaving a block that has only just been posted is no rollback either", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		if bad {
			s.post(a)
		}
		s.at(0.5).rollBack(a)
		s.cascade(api.CauseRollback, a)
	}},
	{"nor is it one if Belay could not see the batch", falseNotice, func(s *story, bad bool) {
		a := s.grow(chainA)
		if s.cutOff(5, settlementNode); bad {
			s.post(a)
		}
		s.at(3).rollBack(a)
		s.cascade(api.CauseRollback, a)
	}},
}

var momentPairs = []pair{
	{"a notice takes a consumer that came only after its source had returned", []rule{ruleOneMoment}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		b := s.next(chainB).consume(1, a.log(0))
		if !bad {
			s.publish(b)
		}
		s.move(a, history.Flap)
		s.publish(b)
		s.cascade(api.CauseRollback, a, b)
	}},
	{"a notice takes blocks that came only after settlement had dropped their rival", []rule{ruleOneMoment}, func(s *story, bad bool) {
		a, rival := s.next(chainA), s.next(chainA)
		s.post(rival)
		if !bad {
			s.publish(a)
		}
		s.reorganize()
		s.publish(a)
		top := s.grow(chainA)
		s.rollBack(a)
		s.conflict(a, top, rival)
	}},
	{"a rollback is called a conflict, though its rival had left settlement before", []rule{ruleOneMoment}, func(s *story, bad bool) {
		a := s.next(chainA)
		s.post(s.build(a.parent))
		if bad {
			s.reorganize()
		}
		s.publish(a)
		s.rollBack(a)
		s.cascade(api.CauseSettlementConflict, a)
	}},
	{"two chains' blocks had fallen, but never at once", []rule{ruleOneMoment}, func(s *story, bad bool) {
		a, b := s.grow(chainA), s.grow(chainB)
		s.rollBack(b)
		if bad {
			s.move(b, history.Flap)
		}
		s.rollBack(a)
		s.move(b, history.Flap)
		s.cascade(api.CauseRollback, a, b)
	}},
}

// forgeryOf has chain B consume a log that a's block lacks, and returns B's block.
func (s *story) forgeryOf(a *draft) *draft { return s.grow(chainB, forged(a.log(0))) }

var waitPairs = []pair{
	{"a forgery's clock is longer by its source's block time", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.Chains[chainA].BlockTime = 6 * history.Second
		b := s.forgeryOf(s.grow(chainA))
		s.at(either(bad, 16.1, 15.9)).cascade(api.CauseInvalidMessage, b)
	}},
	{"but only if that is over 4 s", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.Chains[chainA].BlockTime = either[moment](bad, 4, 5) * history.Second
		b := s.forgeryOf(s.grow(chainA))
		s.at(10.1).cascade(api.CauseInvalidMessage, b)
	}},
	{"a late consumer's is longer too", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.Chains[chainA].BlockTime = either[moment](bad, 4, 6) * history.Second
		a := s.grow(chainA)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		b := s.grow(chainB, a.log(0))
		s.grow(chainA)
		s.at(15.9).cascade(api.CauseRollback, b)
	}},
	{"a forgery's is not longer if the block is posted", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.Chains[chainA].BlockTime = 6 * history.Second
		a := s.grow(chainA)
		s.post(either(bad, []*draft{a}, nil)...)
		b := s.forgeryOf(a)
		s.at(10.1).cascade(api.CauseInvalidMessage, b)
	}},
	{"by a posted block that its chain has left, it starts at settlement's next block", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.rollBack(a)
		b := s.forgeryOf(a)
		s.at(4).post()
		s.at(either(bad, 14.1, 13.9)).cascade(api.CauseInvalidMessage, b)
	}},
	{"by one that was only posted, once that can be read", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.next(chainA)
		s.post(a)
		b := s.forgeryOf(a)
		s.at(4).publish(a)
		s.at(either(bad, 14.1, 13.9)).cascade(api.CauseInvalidMessage, b)
	}},
	{"a check of an absent log may be retry until its source's next block", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		if bad {
			s.grow(chainA)
		}
		s.kill(replica0, 5)
		s.at(3).answer(retry, forged(a.log(0)))
	}},
	{"a block that has long waited for a source is not valid even at local-unsafe", []rule{ruleWaited}, func(s *story, bad bool) {
		b := s.grow(chainB, s.next(chainA).log(0))
		s.at(either(bad, 8.1, 7.9)).answer(validAt(api.LocalUnsafe), b.log(0))
		s.at(11).answer(retry, b.log(0))
	}},
}

// void has an operator ask to void a block.
func (s *story) void(d *draft) {
	s.out.Write(&history.Void{Sent: s.tick(), Chain: d.Chain, Block: *d.ref()})
}

var decreePairs = []pair{
	{"a block is voided that nobody asked for", []rule{ruleVoid, ruleOnlyFallen}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.post(a)
		s.void(either(bad, b, a))
		s.cascade(api.CauseVoided, a, b, c)
	}},
	{"a void is acknowledged with no notice", []rule{ruleVoid}, func(s *story, bad bool) {
		s.out.Write(&history.Void{Sent: s.tick(), Acked: either(bad, s.tick(), 0), Block: *s.grow(chainA).ref(), Notice: 1})
	}},
	{"a void gives an ordinary cascade", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.void(a)
		s.cascade(api.CauseVoided, either(bad, []*draft{a, b}, []*draft{a, b, c})...)
		s.at(11)
	}},
	{"a voided block is never finalized, nor a finalized one voided", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.finalize()
		s.show(either(bad, api.Finalized, api.CrossSafe), a)
		s.void(a)
		s.cascade(api.CauseVoided, a)
	}},
	{"only a forced abandon works on a chain that is heard", []rule{ruleAbandon, ruleOnlyFallen}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.out.Write(&history.Abandon{Sent: s.at(3).tick(), Force: !bad})
		s.abandonNotice(a, b, c)
	}},
	{"it lasts until the chain is readmitted", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a := s.grow(chainA)
		readmitted := s.at(3).now + 2*history.Second
		s.out.Write(&history.Abandon{Sent: s.tick(), Force: true, ReadmitSent: readmitted, ReadmitAcked: readmitted})
		s.abandonNotice(a)
		s.grow(chainA)
		s.at(either(bad, 4.9, 5.1)).answer(unsafe, a.log(0))
	}},
	{"an abandon goes on: what loses its batch falls, with its consumers", []rule{ruleChainTold}, func(s *story, bad bool) {
		posted, unposted := s.grow(chainA), s.grow(chainA)
		b := s.grow(chainB, posted.log(0))
		s.post(posted)
		s.kill(sequencerA, 20)
		s.at(3).abandon(unposted)
		s.at(5).reorganize()
		s.post()
		s.at(either(bad, 15.1, 14.9)).abandonNotice(posted, b)
	}},
	{"and so does what comes to wait for the chain", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.kill(sequencerA, 20)
		s.at(3).abandon(a)
		waiter := s.build(s.grow(chainB))
		s.at(7).publish(waiter.consume(1, s.next(chainA).log(0)))
		s.at(either(bad, 17.1, 16.9)).push(api.Notice{
			Number: 2, Time: storyTime, Cause: api.CauseAbandoned, Fault: s.notices[0].Fault, Chains: []api.Fall{replacing(waiter)},
		})
		s.tell(chainB)
	}},
	{"abandon_after counts no time in which settlement was not heard", wrongAbandon, func(s *story, bad bool) {
		s.run.AbandonAfter = 10 * history.Second
		a := s.grow(chainA)
		s.at(2).kill(sequencerA, 18)
		s.at(3).kill(settlementNode, 4)
		s.at(either(bad, 14.5, 16.0)).abandonNotice(a)
	}},
}

// Settlement has the batch for a moment, and Belay gives no notice. The chain never leaves its block, which is canonical again.
func TestABlockIsValidAgainOnceTheBatchThatDisplacedItIsDropped(t *testing.T) {
	s := newStory(t)
	a := s.grow(chainA)
	b := s.grow(chainB, a.log(0))
	rival := s.build(a.parent)
	s.post(rival)
	s.at(0.1).reorganize()
	s.at(11).answer(unsafe, b.log(0))
	s.at(14).post(rival)
	s.at(16).notice(api.CauseSettlementConflict, replacing(a), replacing(b))
	for _, violation := range s.judge().Violations {
		t.Error(violation)
	}
}
