package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func TestSettlementIsReadWhileARivalWaitsForItsChild(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	s.head = s.rival(3)
	s.givesNothing(modelBlockTime, "while the chain may be on its way to block 3")
	s.head = s.child(s.head, s.now)
	s.gives(tick)
}

// The chain may have been back on block 3, and its batch be yet to show.
func TestSettlementIsReadAgainIfTheNodeWasNotWatchedToStayOnTheRival(t *testing.T) {
	for name, between := range map[string]func(*stepScene){
		"it went back":   func(s *stepScene) { s.head = s.blocks[3]; s.look() },
		"it had another": func(s *stepScene) { s.head = s.rival(3); s.look() },
		"it was unheard": func(s *stepScene) { s.now = s.now.Add(2 * MaxLag) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, modelBlockTime, 0)
			rival := s.rival(3)
			s.head = rival
			s.givesNothing(modelBlockTime, "at first")
			between(s)
			s.head = s.child(rival, s.now)
			s.givesNothing(MaxLag, "while settlement's node may trail")
			s.gives(2 * RivalLasts)
		})
	}
}

func TestABatchThatLandsWhileARivalWaitsForItsChildLeavesNoRollback(t *testing.T) {
	s := newStepScene(t, modelBlockTime, settlementPace)
	s.post()
	s.head = s.rival(3)
	s.givesNothing(modelBlockTime, "at first")
	s.post(s.blocks[1:]...)
	s.head = s.child(s.head, s.now)
	if record, falls := s.await(5 * time.Second).(*safety.Fall); falls {
		t.Errorf("the gate gives %+v", record)
	}
}

// The node freezes on the sibling. The chain goes back to block 3, and posts it.
func TestANodeThatStaysOnASiblingOfABlockThatIsThenPostedSendsNoChainBack(t *testing.T) {
	s := newStepScene(t, settlementPace, 0)
	s.head = s.rival(3)
	s.givesNothing(MaxLag, "at first")
	s.post(s.blocks[1:]...)
	s.givesNothing(cascadeTime, "while the node may have frozen")
	s.restartWithNote(MaxLag, func() {})
	s.givesNothing(cascadeTime, "after a restart")
	s.head = s.child(s.head, s.now)
	s.gives(2 * tick)
}

// The validator is cut off from the chain, which goes back to block 1, posts block 3, and leaves only that one.
func TestAnOldStrayBranchSendsNoChainBackToABlockThatMayBeInvalid(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.post(s.blocks[1:3]...)
	s.head = s.rebuilt(1)
	s.givesNothing(MaxLag/2, "while settlement's node may trail")
	s.head, s.undigested = nil, true
	s.post(s.blocks[3])
	s.givesNothing(3*MaxLag, "while the chain is unheard")
	for s.head = s.rebuilt(3); s.now.Sub(epoch) < forEver/4; s.head = s.child(s.head, s.now) {
		s.givesNothing(modelBlockTime, "while block 3 is unread")
	}
	s.undigested = false
	s.gives(2 * tick)
}

// An old disk, or a sequencer that has been deposed, may be on a sibling that the chain left long ago.
func TestANodeThatWasNotSeenToComeDownToASiblingInvalidatesNoBlockAboveIt(t *testing.T) {
	t.Run("it restarts there", func(t *testing.T) {
		s := newStepScene(t, 0, 0)
		s.head, s.now = s.rival(2), s.now.Add(2*restartTakes)
		s.givesNothing(2*cascadeTime, "while the chain may have kept block 3")
	})
	t.Run("it was always there", func(t *testing.T) {
		s := newSceneOfThree(t, 1)
		s.nodes.Sequencer = true
		sibling, top := s.child(s.blocks[1], s.now), s.grow(s.blocks[1], 2)[2]
		s.eachShows(2*MaxLag, sibling, top, top)
		s.want(top, 0)
		s.eachShows(2*cascadeTime, sibling, sibling, sibling)
		s.want(top, 0)
	})
}

// The replicas go back to block 2 by way of its sibling. The chain drops nothing.
func TestReplicasThatStayOnASiblingInvalidateNoBlockAboveIt(t *testing.T) {
	for _, marked := range []bool{true, false} {
		s := newSceneOfThree(t, 3)
		s.nodes.Sequencer = marked
		top, sibling := s.blocks[3], s.rival(2)
		s.eachShows(2*cascadeTime, top, sibling, sibling)
		s.want(top, 0)
		if s.eachShows(cascadeTime, sibling, sibling, sibling); marked {
			s.want(s.blocks[2], 1)
		} else {
			s.want(top, 0)
		}
	}
}

// Block 3 consumed from another chain, which has rolled back at the same time. That chain's notice comes first.
func TestAnOrderToRebuildOnADroppedBlockDoesNotBeginItsWaitAgain(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	s.head = s.rebuilt(2)
	s.givesNothing(MaxLag, "while settlement's node may trail")
	s.apply(&safety.Refutation{Block: s.blocks[3].Block(), Reason: api.ReasonMalformed})
	s.apply(s.gives(2 * RivalLasts))
	if s.state.Chain(0).Has(s.blocks[2].Block()) {
		t.Error("block 2 has not fallen")
	}
}
