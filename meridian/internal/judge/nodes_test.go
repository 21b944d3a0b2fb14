package judge

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

const (
	sequencerA = "chain-0"
	replica0   = "chain-0-replica-0"
	replica1   = "chain-0-replica-1"
)

// threeNodes gives chain A two replicas, which follow its new blocks at once, and a block time.
func (s *story) threeNodes(blockSeconds moment) {
	s.run.Chains[chainA].Nodes = history.Nodes{Names: []string{sequencerA, replica0, replica1}, Sequencer: sequencerA}
	s.run.Chains[chainA].BlockTime = blockSeconds * history.Second
	s.following = []string{sequencerA, replica0, replica1}
	s.view(s.heads[chainA], s.following...)
}

func (s *story) view(d *draft, nodes ...string) {
	for _, node := range nodes {
		s.out.Write(&history.View{At: s.now, Node: node, Block: *d.ref()})
	}
}

// stick leaves nodes of chain A on the head that they show.
func (s *story) stick(nodes ...string) {
	s.following = slices.DeleteFunc(s.following, func(node string) bool { return slices.Contains(nodes, node) })
}

// abandon has an operator abandon chain A, which loses its block, as the consumers do theirs.
func (s *story) abandon(lost *draft, consumers ...*draft) {
	s.out.Write(&history.Abandon{Sent: s.tick(), Acked: s.now + history.Second, Chain: chainA, Notice: uint64(s.latest()) + 1})
	s.abandonNotice(lost, consumers...)
}

func (s *story) abandonNotice(lost *draft, consumers ...*draft) {
	falls := []api.Fall{{ChainID: idOf(chainA), FirstReplaced: lost.ref(), LastReplaced: lost.ref()}}
	for _, d := range consumers {
		falls = append(falls, replacing(d))
	}
	s.notice(api.CauseAbandoned, falls...)
	for _, d := range consumers {
		s.tell(d.Chain)
	}
}

var unsafe = validAt(api.CrossUnsafe)

var evidencePairs = []pair{
	{"valid on one node's word", []rule{ruleConcurredCheck}, func(s *story, bad bool) {
		s.threeNodes(2)
		s.stick(either(bad, []string{replica0, replica1}, []string{replica0})...)
		s.answer(unsafe, s.grow(chainA).log(0))
	}},
	{"valid over a second after two nodes of three went back", []rule{ruleConcurredCheck}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.at(1).view(a.parent, replica0, replica1)
		s.at(either(bad, 2.1, 1.9)).answer(unsafe, a.log(0))
	}},
	{"valid with one node behind and another out of reach", []rule{ruleConcurredCheck}, func(s *story, bad bool) {
		s.threeNodes(2)
		s.stick(replica0)
		a := s.grow(chainA)
		s.cutOff(5, either(bad, replica1, replica0))
		s.at(2).answer(unsafe, a.log(0))
	}},
	{"a level on one node's word", []rule{ruleConcurredLevel}, func(s *story, bad bool) {
		s.threeNodes(2)
		s.stick(replica0, replica1)
		a := s.grow(chainA)
		if !bad {
			s.post(a)
		}
		s.show(api.LocalUnsafe, a)
	}},
	{"a validator that was paused may trail as the nodes do when it wakes", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.stick(replica0, replica1)
		s.rollBack(a)
		rival := s.grow(chainA)
		s.at(2).event(history.Event{Do: doPause, Node: fmt.Sprint("validator-", s.via)}, 1)
		q := s.at(2.1).check(invalid, rival.log(0))
		if s.at(2.5); bad {
			s.view(rival, replica0, replica1)
		}
		q.Done, q.Attempts[0].Received = s.at(3.1).now, s.now
		s.out.Write(q)
	}},
	{"a validator that was paused may say valid late only if the nodes trail when it wakes", []rule{ruleNoLateValid}, func(s *story, bad bool) {
		s.threeNodes(0)
		a := s.grow(chainA)
		s.stick(replica0, replica1)
		s.rollBack(a)
		rival := s.grow(chainA)
		s.at(12).event(history.Event{Do: doPause, Node: fmt.Sprint("validator-", s.via)}, 1)
		q := s.at(12.1).check(unsafe, a.log(0))
		if s.at(12.5); bad {
			s.view(rival, replica0, replica1)
		}
		q.Done, q.Attempts[0].Received = s.at(13.1).now, s.now
		s.out.Write(q)
	}},
	{"a frozen node is not heard", []rule{ruleSilentChain}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.at(either(bad, 9.1, 8.9)).answer(unsafe, a.log(0))
	}},
	{"valid for a log of a made-up fork", []rule{ruleMadeUp, ruleTrueLevel}, func(s *story, bad bool) {
		s.threeNodes(2)
		fork := s.build(s.grow(chainA).parent)
		s.out.Write((*history.MadeUp)(&fork.Block))
		s.view(fork, replica0)
		s.answer(either(bad, unsafe, invalid), fork.log(0))
	}},
	{"retry although two nodes of three are healthy", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.kill(replica0, 5)
		if !bad {
			s.event(history.Event{Do: doLie, Node: replica1, How: "receipts"}, 5)
		}
		s.at(3).answer(retry, a.log(0))
	}},
	{"a node over a second behind is not healthy", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.kill(replica0, 5)
		s.stick(replica1)
		late := s.at(2).grow(chainA)
		s.at(either(bad, 2.9, 3.1)).view(late, replica1)
		s.at(4).answer(retry, a.log(0))
	}},
	{"nodes that have frozen may themselves cause a retry, but not a moment sooner", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.kill(sequencerA, 10)
		s.at(either(bad, 7.9, 8.1)).answer(retry, a.log(0))
	}},
	{"a node that is about to die may not", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.kill(replica0, 10)
		s.at(either(bad, 3.5, 2.9)).kill(replica1, 1)
		s.at(3).answer(retry, a.log(0))
	}},
	{"a retry just after the leader's death is not a node's doing", []rule{ruleNoRetry}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.grow(chainA)
		s.kill(replica0, 5)
		s.at(2.9).kill(either(bad, "entry-1", "validator-1"), 1)
		s.at(3).answer(retry, forged(a.log(0)))
	}},
	{"frozen nodes keep a rolled-back log valid, two hops away", []rule{ruleFrozen}, func(s *story, bad bool) {
		s.threeNodes(3)
		a, _, c := threeHops(s)
		s.stick(sequencerA)
		s.rollBack(a)
		s.at(either(bad, 14.1, 13.9)).answer(unsafe, c.log(0))
	}},
	{"cross-safe may trail by the lag of settlement's healthy nodes", []rule{ruleTrueLevel, ruleSupported}, func(s *story, bad bool) {
		s.run.SettlementNodes = history.Nodes{Names: []string{settlementNode, "settlement-replica-0"}}
		a := s.grow(chainA)
		s.post(a)
		s.out.Write(&history.View{At: s.now, Node: "settlement-replica-0", Block: s.pages[1]})
		s.at(1).reorganize()
		s.post()
		s.out.Write(&history.View{At: s.at(1.5).now, Node: "settlement-replica-0", Block: s.pages[1]})
		s.at(either(bad, 1.6, 1.4)).answer(validAt(api.CrossSafe), a.log(0))
		s.show(api.CrossSafe, a)
	}},
	{"a block that the nodes have yet to show is not invalid", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.threeNodes(2)
		s.stick(replica0, replica1)
		s.answer(either(bad, invalid, retry), s.grow(chainA).log(0))
	}},
	{"invalid may trail a flap by the replicas' stated lag", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.threeNodes(2)
		s.run.NodeLag = 300 * history.Millisecond
		a := s.grow(chainA)
		s.flap(1, func(int) {})
		s.at(either(bad, 0.9, 0.7)).answer(invalid, a.log(0))
	}},
	{"invalid may trail a reappeared log by the nodes' lag", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.rollBack(a)
		s.grow(chainA)
		s.stick(replica0, replica1)
		s.at(1).rollBack(s.heads[chainA])
		twin := s.twin(a)
		s.at(1.5).view(twin, replica0, replica1)
		s.at(either(bad, 1.6, 1.4)).answer(invalid, a.log(0))
	}},
}

var falseNotice = []rule{ruleOnlyFallen, ruleNoFalseNotice}

var behindPairs = []pair{
	{"a node that comes back behind shows no rollback", falseNotice, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.kill(sequencerA, 1)
		s.at(1).view(a.parent, sequencerA)
		if s.at(2); bad {
			s.cascade(api.CauseRollback, a, b)
		}
		s.at(3).view(a, sequencerA)
	}},
	{"nor does a node of settlement", falseNotice, func(s *story, bad bool) {
		s.post()
		s.kill(settlementNode, 1)
		if s.replaced = s.pages[1]; !bad {
			s.reorganize()
		}
		s.notice(api.CauseSettlementReorg)
	}},
	{"the sequencer's node shows one by staying low for 8 s", falseNotice, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.at(1).view(a.parent, sequencerA)
		s.at(either(bad, 8.9, 9.1)).cascade(api.CauseRollback, a, b)
		s.answer(either(bad, retry, invalid), a.log(0), b.log(0))
	}},
	{"a replica that stays low shows none", falseNotice, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.at(1).view(a.parent, either(bad, replica0, sequencerA))
		s.at(9.1).cascade(api.CauseRollback, a)
	}},
	{"a node that rises starts its 8 s again", falseNotice, func(s *story, bad bool) {
		s.threeNodes(2)
		first, second := s.grow(chainA), s.grow(chainA)
		s.at(1).view(either(bad, first.parent, first), sequencerA)
		s.at(5).view(first, sequencerA)
		s.at(9.1).cascade(api.CauseRollback, second)
	}},
	{"a node below the settled head shows none", falseNotice, func(s *story, bad bool) {
		s.threeNodes(2)
		first, second := s.grow(chainA), s.grow(chainA)
		s.post(first)
		s.at(3).view(either(bad, first.parent, first), sequencerA)
		s.at(11.1).cascade(api.CauseRollback, second)
	}},
	{"nor does one while the agreed head rises", falseNotice, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.at(1).view(a.parent, sequencerA)
		s.stick(sequencerA)
		lost := replacing(a)
		if bad {
			lost.LastReplaced = s.at(4).grow(chainA).ref()
		}
		s.at(9.1).notice(api.CauseRollback, lost)
	}},
}

var clockPairs = []pair{
	{"a rewind that the sequencer's node shows has 10 s, with no other node", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.threeNodes(2)
		a, b, c := threeHops(s)
		s.kill(replica0, 12)
		s.kill(replica1, 12)
		s.at(1).rollBack(a)
		s.at(either(bad, 11.1, 10.9)).cascade(api.CauseRollback, a, b, c)
	}},
	{"one that it does not show starts at the first rival block", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.threeNodes(10)
		a, b, c := threeHops(s)
		s.stick(sequencerA)
		s.rollBack(a)
		s.at(3).grow(chainA)
		s.at(either(bad, 13.1, 12.9)).cascade(api.CauseRollback, a, b, c)
	}},
	{"or at its announcement", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.threeNodes(10)
		a, b, c := threeHops(s)
		s.stick(sequencerA)
		s.rollBack(a)
		s.out.Write(&history.Announce{Sent: s.tick(), Acked: either(bad, s.tick(), 0), First: *a.ref(), Last: *a.ref()})
		s.at(3).grow(chainA)
		s.at(11).cascade(api.CauseRollback, a, b, c)
	}},
	{"the clock runs while any two nodes of three are healthy", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.threeNodes(10)
		a, b, c := threeHops(s)
		s.cutOff(5, either(bad, []string{replica0}, []string{replica0, replica1})...)
		s.rollBack(a)
		s.grow(chainA)
		s.at(12).cascade(api.CauseRollback, a, b, c)
	}},
	{"to reach a chain that must be told is to reach its sequencer", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.threeNodes(10)
		b := s.grow(chainB)
		a := s.grow(chainA, b.log(0))
		s.show(api.CrossUnsafe, a)
		s.cutOff(5, either(bad, []string{replica0, replica1}, []string{sequencerA})...)
		s.rollBack(b)
		s.at(12).cascade(api.CauseRollback, b, a)
	}},
	{"a rollback needs no notice only if it is taken back within 10 s", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.grow(chainB, a.log(0))
		s.rollBack(a)
		s.at(either(bad, 10.1, 9.9)).move(a, history.Publish)
		s.at(12)
	}},
	{"a notice may follow a rollback that was taken back, but not for ever", []rule{ruleOnlyFallen, ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.rollBack(a)
		s.move(a, history.Publish)
		s.at(either(bad, 10.1, 1)).cascade(api.CauseRollback, a, b)
	}},
}

// undoneAndBack has a notice roll a block back, and its chain then go back to it.
func undoneAndBack(s *story) *draft {
	a := s.grow(chainA)
	s.rollBack(a)
	s.cascade(api.CauseRollback, a)
	s.move(a, history.Publish)
	return a
}

var returnPairs = []pair{
	{"a block returns only with a new one on top", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a := undoneAndBack(s)
		if !bad {
			s.grow(chainA)
		}
		s.answer(unsafe, a.log(0))
	}},
	{"which two nodes of three must show", []rule{ruleNotUndone}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := undoneAndBack(s)
		s.stick(replica0, replica1)
		top := s.grow(chainA)
		s.at(0.5).view(top, either(bad, sequencerA, replica0))
		s.answer(unsafe, a.log(0))
	}},
	{"replicas that lag may show one after the chain has left it, unless that was announced", []rule{ruleNotUndone}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.stick(replica0, replica1)
		top := s.grow(chainA)
		s.rollBack(a)
		s.out.Write(&history.Announce{Sent: s.tick(), Acked: s.tick(), First: *a.ref(), Last: *either(bad, top, a).ref()})
		s.cascade(api.CauseRollback, a)
		s.at(0.3).view(top, replica0, replica1)
		s.answer(unsafe, a.log(0))
	}},
	{"and only if they show the same one", []rule{ruleNotUndone}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.stick(replica0, replica1)
		top, fork := s.grow(chainA), s.build(a)
		s.out.Write((*history.MadeUp)(&fork.Block))
		s.rollBack(a)
		s.at(1.2).cascade(api.CauseRollback, a)
		s.at(1.3).view(top, replica0)
		s.view(either(bad, fork, top), replica1)
		s.answer(unsafe, a.log(0))
	}},
	{"or once it is posted", []rule{ruleFallShown}, func(s *story, bad bool) {
		a := undoneAndBack(s)
		s.post(either(bad, nil, []*draft{a})...)
		s.show(api.CrossUnsafe, a)
	}},
	{"meanwhile its logs are retry, not invalid", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.answer(either(bad, invalid, retry), undoneAndBack(s).log(0))
	}},
	{"a notice that comes after the chain is back holds the block down too", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.grow(chainA)
		s.move(a, history.Flap)
		s.cascade(api.CauseRollback, a)
		s.answer(either(bad, unsafe, retry), a.log(0))
	}},
}

var wrongAbandon = []rule{ruleAbandon, ruleOnlyFallen, ruleNoFalseNotice}

var abandonPairs = []pair{
	{"a chain is abandoned although one voter hears it", wrongAbandon, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		deaf := []string{"validator-0", "validator-1", "validator-2"}[:either(bad, 2, 3)]
		s.event(history.Event{Do: doPartition, Sides: [][]string{{sequencerA}, deaf}}, 15)
		s.at(5).abandon(a, b, c)
		s.answer(either(bad, retry, invalid), a.log(0))
	}},
	{"or although settlement is not heard", wrongAbandon, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.cutOff(15, sequencerA, either(bad, settlementNode, "entry-1"))
		s.at(11).abandon(a)
	}},
	{"or with nobody asking, before its time", wrongAbandon, func(s *story, bad bool) {
		s.run.AbandonAfter = 10 * history.Second
		a := s.grow(chainA)
		s.at(5).kill(sequencerA, 15)
		s.at(either(bad, 12.0, 15.0)).abandonNotice(a)
	}},
	{"an abandon is acknowledged with no notice", []rule{ruleAbandon}, func(s *story, bad bool) {
		s.out.Write(&history.Abandon{Sent: s.tick(), Acked: either(bad, s.tick(), 0), Notice: 1})
	}},
	{"a chain whose nodes are frozen is silent", []rule{ruleAbandon, ruleOnlyFallen}, func(s *story, bad bool) {
		s.threeNodes(2)
		a := s.grow(chainA)
		s.at(either(bad, 7.9, 8.1)).abandon(a)
	}},
	{"a block that waits for an abandoned chain falls too", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		waiter := s.next(chainB)
		waiter.Timestamp += 2
		s.publish(waiter.consume(1, s.next(chainA).log(0)))
		s.kill(sequencerA, 20)
		s.at(3).abandon(a, either(bad, nil, []*draft{waiter})...)
		s.at(14)
	}},
	{"an abandoned log is not valid, though its chain goes on building", []rule{ruleNotUndone, ruleSilentChain}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.cutOff(5, sequencerA)
		s.at(3).abandon(a)
		s.grow(chainA)
		s.at(either(bad, 4.9, 5.1)).answer(unsafe, a.log(0))
	}},
	{"an abandoned chain is told to rebuild only for consuming what fell", []rule{ruleAbandonedRebuild}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		second := s.grow(chainA, either(bad, s.anchors[chainB], b).log(0))
		s.kill(sequencerA, 10)
		s.out.Write(&history.Abandon{Sent: s.at(3).tick()})
		lost := replacing(second)
		lost.FirstReplaced = a.ref()
		s.notice(api.CauseAbandoned, lost, replacing(b))
	}},
	{"and it is told of that when it returns", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.kill(sequencerA, 5)
		s.at(3).abandon(a, b)
		second := s.at(6).grow(chainA, b.log(0))
		s.at(either(bad, 16.1, 15.9)).cascade(api.CauseAbandoned, second) // The same cause, but no second abandon.
	}},
	{"a block on an invalid one is invalid, even while its chain is abandoned", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		source := s.anchors[chainB].log(0)
		a := s.grow(chainA, either(bad, source, forged(source)))
		s.cutOff(5, sequencerA)
		s.at(3).abandon(a)
		s.report(api.InvalidBlock, s.grow(chainA))
	}},
	{"and one that the chain drops meanwhile is rolled back", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		s.cutOff(5, sequencerA)
		s.at(3).abandon(s.grow(chainA))
		top := s.grow(chainA)
		if !bad {
			s.rollBack(top)
		}
		s.report(api.RolledBack, top)
	}},
	{"a returned chain's blocks rise to finalized, and new consumers stand", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		second := s.grow(chainA, a.log(0))
		s.kill(sequencerA, 5)
		s.out.Write(&history.Abandon{Sent: s.at(3).tick()})
		s.notice(api.CauseAbandoned, api.Fall{ChainID: idOf(chainA), FirstReplaced: a.ref(), LastReplaced: second.ref()})
		s.at(6).post(a, second)
		s.finalize()
		s.show(api.Finalized, second)
		if b := s.at(16).grow(chainB, a.log(0)); bad {
			s.cascade(api.CauseInvalidMessage, b)
		}
	}},
}

// sameTime builds a block with its parent's timestamp.
func (s *story) sameTime(parent *draft) *draft {
	d := s.build(parent)
	d.Timestamp = parent.Timestamp
	return d
}

var sharedTimestampPairs = []pair{
	{"a circle runs through two blocks of one chain", []rule{ruleNeverCrossUnsafe}, func(s *story, bad bool) {
		first, b := s.next(chainA), s.next(chainB)
		second := s.sameTime(first)
		s.publish(first.consume(1, b.log(either[uint32](bad, 2, 0))))
		s.publish(second)
		s.publish(b.consume(1, second.log(0)))
		s.show(api.CrossUnsafe, b)
	}},
	{"a block consumes its own child's log", []rule{ruleNeverCrossUnsafe}, func(s *story, bad bool) {
		first := s.next(chainA)
		second := s.sameTime(first)
		either(bad, first, second).consume(1, either(bad, second, first).log(0))
		s.publish(first)
		s.show(api.CrossUnsafe, s.publish(second))
	}},
	{"a log is not absent while the next block may share the timestamp", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		m := s.sameTime(s.sameTime(a)).log(0)
		s.publish(either(bad, s.sameTime(a), s.build(a)))
		s.answer(invalid, m)
	}},
}
