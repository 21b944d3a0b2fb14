package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/safety"
)

const settlementPace = 12 * time.Second

// newPacedScene begins just as settlement's node has been seen to get a block.
func newPacedScene(t *testing.T) *stepScene {
	s := newStepScene(t, 0, settlementPace)
	s.post()
	s.look()
	return s
}

// turn has settlement replace its head. That is agreed at once.
func (s *stepScene) turn() {
	head, _, revision := s.state.SettlementHeads()
	s.settlementHead = s.child(s.settlementHead.parent, s.now)
	s.apply(&safety.Settlement{
		Revision: revision, Replaces: head, Base: s.state.SettlementAt(head.Number - 1),
		Blocks: []safety.SettlementBlock{{Hash: s.settlementHead.Hash}},
	})
}

func TestARollbackDoesNotWaitForABlockOfSettlementThatIsNotDue(t *testing.T) {
	s := newPacedScene(t)
	s.givesNothing(settlementPace-2*MaxLag, "at first")
	s.head = s.rebuilt(3)
	s.gives(MaxLag + 2*RivalLasts)
}

func TestASettlementNodeThatIsOverdueShowsNothingUnposted(t *testing.T) {
	s := newPacedScene(t)
	s.givesNothing(settlementPace, "at first")
	if s.refutes(Finding{Block: s.state.Chain(0).At(3)}, s.now) {
		t.Error("a log is absent, though the block that is due may post a rival that has it")
	}
	s.head = s.rebuilt(3)
	s.givesNothing(2*settlementPace, "while the block that is due may have the batch")
	s.post()
	s.gives(tick)
}

func TestABranchOfSettlementShowsNothingUnpostedUntilItHasGrown(t *testing.T) {
	s := newPacedScene(t)
	s.post(s.blocks[1:]...)
	s.look()
	s.turn()
	s.head = s.rebuilt(3)
	s.givesNothing(settlementPace/2, "while that branch may be a dropped one")
	restored, err := safety.Restore(s.state.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	s.state, s.gate = restored, Gate{}
	s.givesNothing(settlementPace/4, "after a restart")
	s.post()
	s.gives(tick)
}

func TestARelaySaysWhenSettlementsHeadCame(t *testing.T) {
	s := newPacedScene(t)
	s.givesNothing(settlementPace, "before")
	s.post()
	s.givesNothing(MaxLag, "at first")
	suspicion := Suspicion{Since: s.now}
	s.givesNothing(2*MaxLag, "at first")
	agreed := s.settlement.Agreed
	relayed := (*Nodes)(nil).WithRelayed(s.settlement.Relay(agreed, s.now), s.now, s.now, agreed)
	if relayed.Clock = &s.clock; !suspicion.Read(Settlement{Nodes: relayed, Agreed: agreed}, s.now) {
		t.Error("a validator that has only a relay waits for the next block")
	}
}

func TestASettlementNodeThatIsBackBehindShowsNothingUnposted(t *testing.T) {
	s := newStepScene(t, 0, 0)
	unread := s.child(s.settlementHead, s.now)
	s.settlementHead = unread
	s.look()
	s.head, s.settlementHead = s.rebuilt(3), unread.parent
	s.givesNothing(time.Minute, "while the block that it showed may have the batch")
	s.settlementHead = unread
	s.record(unread)
	s.gives(2 * tick)
}

func TestANodeThatContradictsFinalityDoesNotReachSettlement(t *testing.T) {
	s := newStepScene(t, 0, 0)
	rival := s.child(s.settlementHead, s.now)
	s.post()
	head, _, revision := s.state.SettlementHeads()
	s.apply(&safety.Settlement{Revision: revision, Base: head, Finalized: head})
	if s.look(); !reaches(s.settlement, s.now) {
		t.Fatal("a healthy node does not")
	}
	s.settlementHead = s.child(rival, s.now)
	if s.look(); reaches(s.settlement, s.now) {
		t.Error("it does, so no peer is asked to relay")
	}
}

func TestAConsumerThatComesDuringAnOutageFallsOnceSettlementIsBack(t *testing.T) {
	s := newStepScene(t, 0, 0, spared)
	suspicion, head := Suspicion{Since: s.now}, s.settlementHead
	s.settlementHead = nil
	if s.givesNothing(time.Minute, "during the outage"); s.stillRefutes(&suspicion) {
		t.Error("it falls, though a batch may bring its log")
	}
	if s.settlementHead = head; !s.stillRefutes(&suspicion) {
		t.Error("it does not fall once settlement is read")
	}
}

func TestAConsumerThatComesDuringAnOutageFallsWithItsSource(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.addConsumingChain()
	head := s.settlementHead
	s.head, s.settlementHead = s.rebuilt(3), nil
	s.givesNothing(MaxLag, "at first")
	consumer := s.consume()
	s.givesNothing(time.Minute, "during the outage")
	s.settlementHead = head
	if s.apply(s.gives(2 * tick)); s.state.Chain(1).IsLive(consumer) {
		t.Error("it does not")
	}
}
