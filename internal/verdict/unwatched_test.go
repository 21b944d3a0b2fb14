package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// The chain rewinds just as the validator is cut off from it, and builds a rival just before it is heard again. The replicas have yet to get that.
func TestARivalThatIsFoundAfterAnOutageMayHaveEndedALowHead(t *testing.T) {
	s := newSceneOfThree(t, 2)
	low, top := s.blocks[1], s.blocks[2]
	s.poll(tick, top, top, top)
	rival := s.child(low, s.now.Add(cascadeTime))
	if s.poll(cascadeTime, rival, top, top); s.nodes.sequencerMayHold(s.agreed(), s.now) != low.Number {
		t.Error("a block that may have been dropped 10 s ago supports an answer")
	}
	if s.poll(MaxLag, rival, top, top); s.nodes.sequencerMayHold(s.agreed(), s.now) != top.Number {
		t.Error("one node's rival causes a retry for ever")
	}
}

func TestARivalOfAPostedHeadThatIsFoundAfterAnOutageIsNoLowHead(t *testing.T) {
	s := newSceneOfThree(t, 2)
	top := s.blocks[2]
	s.apply(s.posting(s.blocks[1:]...))
	if s.poll(cascadeTime, s.child(s.blocks[1], s.now), top, top); s.nodes.sequencerMayHold(s.agreed(), s.now) != top.Number {
		t.Error("it is")
	}
}

func TestReplicasThatAnswerFirstAfterAnOutageWaitForTheSequencersNode(t *testing.T) {
	s := newSceneOfThree(t, 2)
	top := s.blocks[2]
	s.poll(tick, top, top, top)
	replicasAnswer := func(after time.Duration) {
		own := s.nodes.Readings[0]
		s.poll(after, top, top, top)
		s.nodes.Readings[0] = own
	}
	if replicasAnswer(cascadeTime); s.nodes.sequencerMayHold(s.agreed(), s.now) != s.agreed().Posted {
		t.Error("a block that may have been dropped 10 s ago supports an answer")
	}
	if replicasAnswer(MaxLag); s.nodes.sequencerMayHold(s.agreed(), s.now) != s.agreed().Posted {
		t.Error("it does a second later, though the chain has built nothing")
	}
	top = s.child(top, s.now)
	if replicasAnswer(tick); s.nodes.sequencerMayHold(s.agreed(), s.now) != s.agreed().Top {
		t.Error("one dead node causes a retry, though the chain builds")
	}
}

// The node shows the rival, which has the log again, and restarts behind before that is agreed. Its catching up is no sign that the chain is there.
func TestANodeThatIsBehindARivalOfItsOwnRefutesNoConsumer(t *testing.T) {
	for _, blockTime := range []time.Duration{0, 2 * time.Second} {
		s := newStepScene(t, blockTime, 0)
		s.head = s.rebuilt(3)
		s.apply(s.gives(2 * MaxLag))
		s.head = s.blocks[1]
		seen, lost := s.now, Finding{Reason: api.ReasonRolledBack, Lost: s.blocks[3].Block(), Unbuilt: 3}
		for s.now.Sub(seen) <= MaxLag+tick {
			s.look()
		}
		if s.head = s.blocks[2]; s.refutes(lost, seen) {
			t.Errorf("with a block time of %v, the consumer of a log that may be back is refuted", blockTime)
		}
		for s.now.Sub(seen) < cascadeTime-2*tick {
			s.look()
		}
		if !s.refutes(lost, seen) {
			t.Errorf("with a block time of %v, it is not though the node has stayed low", blockTime)
		}
	}
}

// The nodes froze on the rival of a block that is final by now, so the core does not remember it. The chain has since obeyed, and posted another block.
func TestNodesThatStandOnTheRivalOfAFinalBlockSendNoChainBackAgain(t *testing.T) {
	t.Run("the batch comes at once", func(t *testing.T) { standOnTheRivalOfAFinalBlock(t, false, tick) })
	t.Run("it comes later", func(t *testing.T) { standOnTheRivalOfAFinalBlock(t, false, 3*MaxLag) })
	t.Run("the rival is built upon first", func(t *testing.T) { standOnTheRivalOfAFinalBlock(t, true, 3*MaxLag) })
}

func standOnTheRivalOfAFinalBlock(t *testing.T, builtOn bool, untilBatch time.Duration) {
	s := newStepScene(t, modelBlockTime, 0)
	s.post(s.blocks[1:]...)
	for _, b := range s.blocks[1:] {
		s.apply(&safety.Digest{Block: b.Block(), Parent: b.Parent, Time: b.Time})
	}
	head, _, revision := s.state.SettlementHeads()
	s.apply(&safety.Settlement{Revision: revision, Base: head, Finalized: head})
	if s.agreed().Final != 3 {
		t.Fatal("the batch is not finalized")
	}
	s.head = s.rival(3)
	if s.apply(s.gives(2 * MaxLag)); builtOn {
		s.head = s.child(s.head, s.now)
	}
	s.givesNothing(untilBatch, "once the chain has been told")
	s.post(s.child(s.blocks[3], s.now))
	s.givesNothing(cascadeTime, "while the node stands still")
	s.head = s.child(s.head, s.now)
	s.gives(2 * MaxLag)
}

// The node builds on the displaced block just before the next batch, and may then have frozen.
func TestAMoveFromJustBeforeABatchSendsNoChainBackAgain(t *testing.T) {
	s := newStepScene(t, modelBlockTime, 0)
	posted := s.grow(s.rival(3), 1)
	s.post(s.blocks[1], s.blocks[2], posted[0])
	s.apply(s.displaces())
	s.head = s.child(s.head, s.now)
	s.givesNothing(MaxLag+4*tick, "once the chain has been told")
	s.post(posted[1])
	s.givesNothing(3*MaxLag, "while it may have obeyed behind a frozen node")
}
