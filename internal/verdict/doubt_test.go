package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// doubts demands that the blocks from a height up support no answer, and that the operator is told why.
func (s *scene) doubts(why Doubt, first uint64) {
	s.Helper()
	if through := Observe(s.state.Chain(0), &s.nodes, true, Lately(s.now)).Through; through != first-1 {
		s.Errorf("the blocks through %d support an answer, and not those through %d", through, first-1)
	}
	if said, from := s.nodes.Doubt(s.agreed(), s.now); said != why || from != first {
		s.Errorf("the doubt is %d from block %d, and not %d from %d", said, from, why, first)
	}
}

func TestALowHeadAfterABreakIsOnlyADoubtUntilARivalComes(t *testing.T) {
	s := newSceneOfThree(t, 2)
	low, top := s.blocks[1], s.blocks[2]
	s.now = s.now.Add(restartTakes)
	s.eachShows(3*lowHeadLasts, low, top, top)
	s.want(top, 0)
	s.doubts(LowAfterBreak, 2)

	rival := s.rebuilt(2)
	s.eachShows(2*RivalLasts, rival, rival, rival)
	s.want(rival, 1)
}

func TestALowHeadAfterAShorterBreakIsARollback(t *testing.T) {
	s := newScene(t, 2)
	s.now = s.now.Add(restartTakes - 2*tick)
	s.shows(s.blocks[1], lowHeadLasts+2*tick)
	s.want(s.blocks[1], 1)
}

func TestANodeThatRewindsAndThenRestartsLowerRollsNothingBack(t *testing.T) {
	s := newScene(t, 3)
	s.shows(s.blocks[2], time.Second)
	s.now = s.now.Add(restartTakes)
	s.shows(s.blocks[1], 2*lowHeadLasts)
	s.want(s.blocks[3], 0)
}

func TestAPeerThatSawTheNodeComeDownMakesALowHeadARollback(t *testing.T) {
	s := newScene(t, 2)
	s.shows(s.blocks[1], time.Second)
	peer := s.nodes
	s.restart()
	s.shows(s.blocks[1], tick)
	s.nodes = *s.nodes.WatchedBy(peer.Lows(s.now), s.now, s.now)
	s.shows(s.blocks[1], lowHeadLasts)
	s.want(s.blocks[1], 1)
}

func TestASiblingOfTheBlockToRebuildOnIsOnlyADoubtUntilItHasAChild(t *testing.T) {
	s := newScene(t, 3)
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	sibling := s.child(s.blocks[1], s.now)
	s.shows(sibling, 3*lowHeadLasts)
	s.want(s.blocks[3], 1)
	s.doubts(Sibling, 2)

	child := s.child(sibling, s.now)
	s.shows(child, 2*RivalLasts)
	s.want(child, 2)
}

func TestAChainIsNotSentBackFromASiblingOfThePostedBlockToRebuildOn(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.post(s.blocks[1:3]...)
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	s.head = s.rival(2)
	s.givesNothing(3*lowHeadLasts, "while the chain may be obeying")
	s.head = s.child(s.head, s.now)
	s.gives(2 * MaxLag)
}

func TestAReturnToADroppedBranchIsOnlyADoubtUntilItIsBuiltOn(t *testing.T) {
	for name, length := range map[string]int{"the new branch is shorter": 2, "it is longer": 5} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 4)
			head := s.grow(s.blocks[1], length)[length]
			s.shows(head, 2*RivalLasts)
			s.shows(s.blocks[4], 3*lowHeadLasts)
			s.want(head, 1)
			s.doubts(OldBranch, 2)

			child := s.child(s.blocks[4], s.now)
			s.shows(child, 2*MaxLag)
			s.want(child, 2)
		})
	}
}

// The stale node has a block that Belay never saw, but that the announcement named.
func TestAReturnToAnAnnouncedBranchIsOnlyADoubtUpToItsLastBlock(t *testing.T) {
	s := newScene(t, 2)
	last, rival := s.child(s.blocks[2], s.now), s.child(s.blocks[1], s.now)
	s.apply(&safety.Rewind{First: s.blocks[2].Block(), Last: last.Block()})
	s.shows(rival, tick)
	s.shows(last, 3*lowHeadLasts)
	s.want(rival, 1)
	s.doubts(OldBranch, 2)
}

func TestBlocksAreInDoubtOnceTheSequencersNodeIsUnheardAndNoBlockHasCome(t *testing.T) {
	s := newSceneOfThree(t, 1)
	top := s.child(s.blocks[1], s.now)
	s.eachShows(tick, top, top, top)
	replicasShow := func(span time.Duration) {
		for range span / tick {
			own := s.nodes.Readings[0]
			s.poll(tick, top, top, top)
			s.nodes.Readings[0] = own
		}
	}
	if replicasShow(lowHeadLasts - tick); s.nodes.sequencerMayHold(s.agreed(), s.now) != top.Number {
		t.Error("they are before 8 s have passed")
	}
	replicasShow(2 * tick)
	s.doubts(SequencerUnheard, 1)
}

func TestASequencersNodeThatHasLongBeenFrozenIsUnheardToo(t *testing.T) {
	s := newSceneOfThree(t, 1)
	s.nodes.BlockTime = slowBlockTime
	top := s.blocks[1]
	for range frozenAfterBlocks + 1 {
		top = s.child(top, s.now)
		s.eachShows(slowBlockTime, s.blocks[1], top, top)
	}
	s.doubts(SequencerUnheard, 1)
}

func TestReplicasThatKeepAnInvalidBlockRefuteNothingOnceTheSequencerHasRebuilt(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		s := newSceneOfThree(t, 2, spared)
		own, old := s.blocks[2], s.blocks[2]
		if s.apply(&safety.Refutation{Block: old.Block(), Reason: api.ReasonMalformed}); rebuilt {
			own = s.child(s.blocks[1], s.now)
		}
		suspicion, refutes := Suspicion{Since: s.now}, false
		s.eachShows(MaxLag+2*tick, own, old, old)
		why, _ := s.nodes.Doubt(s.agreed(), s.now)
		last := s.nodes.Readings[0] // From now on the replicas answer first.
		for range 3 {
			s.eachShows(MaxLag, own, old, old)
			s.nodes.Readings[0] = last
			c, settlement := s.state.Chain(0), quietSettlement(s.state, s.now.Add(readLate))
			refutes = suspicion.Refutes(Finding{Outcome: Absent, Block: c.At(2)}, c, &s.nodes, settlement, s.now)
		}
		if refutes == rebuilt || (why == ReplicasTrail) != rebuilt {
			t.Errorf("rebuilt: %v. That they refute is %v, and the doubt is %d", rebuilt, refutes, why)
		}
	}
}

func TestNoNoticeRestsOnAPostedBlockUntilItsHeaderIsServed(t *testing.T) {
	for name, differ := range map[string]func(*stepScene){
		"a conflict": func(s *stepScene) { s.post(s.rival(1)) },
		"a conflict over a low head": func(s *stepScene) {
			s.post(s.blocks[1], s.blocks[2], s.rival(3))
			s.head = s.blocks[2]
		},
		"a sending back": func(s *stepScene) {
			s.post(append(s.blocks[1:], s.child(s.head, s.now))...)
			s.head = s.child(s.head, s.now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, served := newStepScene(t, 0, 0), false
			s.gate.Placed = func(_, _ api.Block) bool { return served }
			differ(s)
			s.givesNothing(forEver, "while no node serves the header")
			served = true
			s.apply(s.gives(2 * tick))
			if notices, _ := s.state.Notices(0); notices[0].Cause != api.CauseSettlementConflict {
				t.Errorf("the cause is %s", notices[0].Cause)
			}
		})
	}
}

// The chain has truly left the block that it was told to rebuild on.
func TestARollbackOntoASiblingIsReportedThoughARebuildIsOwed(t *testing.T) {
	if known.Bug(t, "C-old-branch", `is agreed after 1 notices`) {
		return
	}
	s := newScene(t, 3)
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	sibling := s.child(s.blocks[1], s.now)
	s.shows(sibling, cascadeTime)
	s.want(sibling, 2)
}

func TestTheSequencersNodeAloneOnAnOldBranchCastsNoDoubtWhileTheChainBuilds(t *testing.T) {
	s := newSceneOfThree(t, 2)
	old, head := s.blocks[2], s.blocks[1]
	for range 2 * lowHeadLasts / time.Second {
		head = s.child(head, s.now)
		s.eachShows(time.Second, old, head, head)
	}
	s.want(head, 1)
	if why, _ := s.nodes.Doubt(s.agreed(), s.now); why != NoDoubt || s.nodes.sequencerMayHold(s.agreed(), s.now) != head.Number {
		t.Errorf("it does, and the doubt is %d", why)
	}
}

// The chain has had its notice from another validator, and this one applies it only later.
func TestASiblingThatWasSeenBeforeItsRebuildWasKnownIsOnlyADoubtToo(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.head = s.rival(2)
	s.givesNothing(2*MaxLag, "before the rebuild is known")
	// A validator of the last release takes the sibling for proof.
	held := &safety.Fall{First: s.blocks[2].Block(), Newest: s.state.Newest(), MayBeSibling: true}
	if _, err := s.state.Apply(held); err != nil {
		t.Fatal(err)
	}
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	if _, err := s.state.Apply(held); err == nil {
		t.Error("the core takes the fall that was judged before")
	}
	s.givesNothing(forEver, "once the rebuild is known")
	s.head = s.child(s.head, s.now)
	s.apply(s.gives(2 * MaxLag))
}

func TestARebuildStaysOwedWhileReplicasAreOnTheSibling(t *testing.T) {
	s := newSceneOfThree(t, 3)
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	target, sibling := s.blocks[2], s.child(s.blocks[1], s.now)
	s.eachShows(3*lowHeadLasts, target, sibling, sibling)
	s.want(s.blocks[3], 1)
	s.allShow(MaxLag, target)
	s.want(target, 1)
}

// The nodes froze before they showed the block that the notice replaces. Belay knows it only from its batch.
func TestASiblingIsOnlyADoubtAfterANoticeOfBlocksThatNoNodeShowed(t *testing.T) {
	s := newStepScene(t, 0, 0)
	unseen := s.child(s.blocks[3], s.now)
	s.post(append(s.blocks[1:], unseen)...)
	s.apply(&safety.Digest{Block: unseen.Block(), Parent: unseen.Parent, Time: unseen.Time})
	dropped, _, revision := s.state.SettlementHeads()
	s.settlementHead = new(treeBlock)
	s.settlementHead.Hash = s.state.SettlementAt(0).Hash
	s.settlementHead = s.child(s.settlementHead, s.now)
	s.apply(&safety.Settlement{
		Revision: revision, Base: s.state.SettlementAt(0), Replaces: dropped,
		Blocks: []safety.SettlementBlock{{Hash: s.settlementHead.Hash}},
	})
	s.post()
	s.apply(&safety.Void{ChainID: s.state.Network().Chains[0].ID, Hash: unseen.Hash})

	s.head = s.rival(3)
	s.givesNothing(3*lowHeadLasts, "while the chain may be obeying")
	s.head = s.child(s.head, s.now)
	s.apply(s.gives(3 * MaxLag))
	if s.state.Chain(0).Has(s.blocks[3].Block()) {
		t.Error("the block stands though its sibling has a child")
	}
}

// The validator is suspended while the node restarts, and both its clocks stand still.
func TestALowHeadOnANewConnectionIsOnlyADoubt(t *testing.T) {
	s := newScene(t, 2)
	s.nodes.Readings[0].Breaks++ // Every later reply has another count.
	s.shows(s.blocks[1], 3*lowHeadLasts)
	s.want(s.blocks[2], 0)
	s.doubts(LowAfterBreak, 2)
}

func TestALowHeadIsARollbackThoughItsConnectionIsRenewedAfterwards(t *testing.T) {
	s := newScene(t, 2)
	s.shows(s.blocks[1], time.Second)
	s.nodes.Readings[0].Breaks++
	s.shows(s.blocks[1], lowHeadLasts)
	s.want(s.blocks[1], 1)
}

func TestSettlementsReturnToADroppedBranchIsOnlyADoubtUntilItIsBuiltOn(t *testing.T) {
	s := newSettlementScene(t)
	allSay := func(span time.Duration, head *treeBlock) api.Block {
		for end := s.now.Add(span); s.now.Before(end); s.now = s.now.Add(LookPace) {
			for node := range s.nodes.Readings {
				if record := s.says(node, head, 0); record != nil {
					s.apply(record)
				}
			}
		}
		agreed, _, _ := s.state.SettlementHeads()
		return agreed
	}
	dropped, rival := s.head, s.child(s.head.parent, s.now)
	allSay(MaxLag, dropped)
	if allSay(MaxLag, rival) != rival.Block() {
		t.Fatal("the reorganization is not agreed")
	}
	if allSay(3*lowHeadLasts, dropped) != rival.Block() {
		t.Fatal("the return is agreed")
	}
	if why, _ := s.nodes.Doubt(AgreedSettlement(s.state), s.now); why != OldBranch {
		t.Errorf("the doubt is %d", why)
	}
	if child := s.child(dropped, s.now); allSay(2*MaxLag, child) != child.Block() {
		t.Error("the return is not agreed though it has a new block")
	}
}

func TestASiblingOfABlockThatHasHadAChildIsOnlyADoubt(t *testing.T) {
	for name, end := range map[string]func(*stepScene){
		"until it is built on":  func(s *stepScene) { s.head = s.child(s.head, s.now) },
		"until it is posted":    func(s *stepScene) { s.post(s.blocks[1], s.head) },
		"until it is announced": func(s *stepScene) { s.announce(s.blocks[2].Block(), s.blocks[2].Block()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, 0)
			s.head = s.rival(2)
			s.apply(s.gives(cascadeTime))
			s.want(s.blocks[2], 1) // The child is dropped, whichever way the chain goes on.
			s.restart()
			s.givesNothing(3*lowHeadLasts, "while the chain may be on its way to block 2")
			s.doubts(Sibling, 2)
			end(s)
			if s.apply(s.gives(3 * MaxLag)); s.state.Chain(0).IsLive(s.blocks[2].Block()) {
				t.Error("block 2 has not fallen")
			}
		})
	}
}

// The chain has truly replaced blocks 2 and 3, and is slow to build its second new block.
func TestADeepRollbackIsReportedInTimeThoughItsRivalHasNoChild(t *testing.T) {
	if known.Bug(t, "childless-rival", `is agreed after 1 notices`) {
		return
	}
	s := newScene(t, 3)
	rival := s.child(s.blocks[1], s.now)
	s.shows(rival, cascadeTime)
	s.want(rival, 2)
}

// The chain builds block 4 while the validator is paused, and then sets out for block 3.
func TestARewindByWayOfASiblingSparesATargetWhoseChildNobodySaw(t *testing.T) {
	for _, goesBack := range []bool{true, false} {
		s := newStepScene(t, 0, 0)
		s.head, s.now = s.rival(3), s.now.Add(modelBlockTime)
		s.givesNothing(2*cascadeTime, "while the chain may be on its way to block 3")
		if goesBack {
			s.head = s.child(s.blocks[3], s.now)
			s.givesNothing(cascadeTime, "once it has built on block 3")
		} else {
			s.head = s.child(s.head, s.now)
			s.gives(2 * MaxLag)
		}
	}
}

// Block 4 comes and goes between two polls, or never reaches the node.
func TestARewindByWayOfASiblingSparesATargetWhoseChildNoNodeShowed(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.head = s.rival(3)
	s.givesNothing(3*MaxLag, "while the chain may be on its way to block 3")
}

func TestBlocksAboveASiblingFallThoughTheChainKeepsBuildingAnother(t *testing.T) {
	s := newScene(t, 3)
	for range 3 {
		s.shows(s.child(s.blocks[1], s.now), 2*MaxLag)
		s.shows(s.blocks[1], MaxLag/2)
	}
	s.want(s.blocks[2], 1)
}

// The replicas stall on block 3, so its child is never agreed.
func TestARewindByWayOfASiblingSparesATargetWhoseChildTooFewNodesShowed(t *testing.T) {
	s := newSceneOfThree(t, 3)
	target := s.blocks[3]
	s.eachShows(3*MaxLag, s.child(target, s.now), target, target)
	sibling := s.child(target.parent, s.now)
	s.eachShows(3*MaxLag, sibling, sibling, sibling)
	if !s.state.Chain(0).IsLive(target.Block()) {
		t.Error("the target has fallen")
	}
}
