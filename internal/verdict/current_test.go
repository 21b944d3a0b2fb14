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
	s.head = s.rival(3)
	s.gives(MaxLag + 2*RivalLasts)
}

func TestASettlementNodeThatIsOverdueShowsNothingUnposted(t *testing.T) {
	s := newPacedScene(t)
	s.givesNothing(settlementPace, "at first")
	if s.refutes(Finding{Block: s.state.Chain(0).At(3)}, s.now) {
		t.Error("a log is absent, though the block that is due may post a rival that has it")
	}
	s.head = s.rival(3)
	s.givesNothing(2*settlementPace, "while the block that is due may have the batch")
	s.post()
	s.gives(tick)
}

func TestABranchOfSettlementShowsNothingUnpostedUntilItHasGrown(t *testing.T) {
	s := newPacedScene(t)
	s.post(s.blocks[1:]...)
	s.look()
	s.turn()
	s.head = s.rival(3)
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
	s.givesNothing(MaxLag, "at first")
	suspicion := Suspicion{Since: s.now}
	s.givesNothing(2*MaxLag, "at first")
	agreed := s.settlement.Agreed
	relayed := (*Nodes)(nil).WithRelayed(s.settlement.Relay(agreed, s.now), s.now, s.now, agreed)
	if !suspicion.Read(Settlement{Nodes: relayed, Agreed: agreed}, s.now) {
		t.Error("a validator that has only a relay waits for the next block")
	}
}
