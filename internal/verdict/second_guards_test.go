package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// In most scenes another guard hides the loss of each of these. Here each one decides alone.

func TestANodeStaysBelowOnlyABlockThatItShowedAndOnlyWhileItIsWatched(t *testing.T) {
	for name, c := range map[string]struct {
		showed int
		pace   time.Duration
		want   bool
	}{
		"it showed it, and is watched": {3, tick, true},
		"it never showed it":           {2, tick, false},
		"the validator pauses":         {3, lowHeadLasts / 2, false},
	} {
		s := newScene(t, 3)
		r := read(&Reading{Node: 1}, s.blocks[c.showed], s.agreed(), s.now)
		for after := tick; after < 2*lowHeadLasts; after += c.pace {
			r = read(r, s.blocks[2], s.agreed(), s.now.Add(after))
		}
		if got := r.staysBelow(s.agreed(), 3); got != c.want {
			t.Errorf("%s: that it stays below the block is %v", name, got)
		}
	}
}

func TestAFreezeThatHasEndedDoesNotShowThatSettlementHadNoMoreBlocks(t *testing.T) {
	for stood, want := range map[time.Duration]bool{quickBlockTime: true, frozenAfterBlocks*quickBlockTime + MaxLag: false} {
		s := newStepScene(t, 0, quickBlockTime)
		s.post()
		s.givesNothing(stood, "while the head stands")
		asked := s.now
		s.settlementHead = s.child(s.settlementHead, s.now)
		if s.look(); s.settlement.IsRecorded(Window{Since: asked, Now: s.now}) != want {
			t.Errorf("after a head that stood for %v, that settlement was recorded is %v", stood, !want)
		}
	}
}

// Only that header can show that the batch is misplaced, and does not count.
func TestTheHeaderOfAPostedBlockThatItsChainHasLeftIsAskedFor(t *testing.T) {
	s := newStepScene(t, 0, 0)
	s.gate.Placed = func(_, _ api.Block) bool { return false }
	posted := s.child(s.head, s.now)
	s.post(append(s.blocks[1:], posted)...)
	s.head = s.child(s.head, s.now)
	if s.givesNothing(MaxLag, "while no node serves the header"); s.rule().Unplaced != posted.Block() {
		t.Error("it is not")
	}
}

// A block consumes a log of its own height, and a later batch has its sibling. So its batch counts before it is sound.
func TestABlockThatTiesWithItsConsumerRefutesOnlyWhileSettlementHoldsItsBatch(t *testing.T) {
	for _, heard := range []bool{true, false} {
		s := newStepScene(t, 0, 0, spared)
		s.undigested, s.settlement.Chains.Readings = true, onlyNodes{&s.nodes}
		s.post(s.blocks[1:]...)
		s.post(s.rival(3))
		if s.look(); !heard {
			s.settlementHead = nil
		}
		b := s.state.Chain(0).At(3)
		if s.refutes(Finding{Block: b, Consumer: &safety.Link{Block: b.Block}}, s.now) != heard {
			t.Errorf("that settlement is heard is %v, and that the block refutes is %v", heard, !heard)
		}
	}
}

// No timestamp shows that the block is old, and the machine has rebooted.
func TestAnUndatedNodeOfSettlementThatRisesThroughAgreedBlocksGivesNoSignOfLife(t *testing.T) {
	s := newStepScene(t, 0, slowBlockTime, spared)
	s.post()
	low := s.settlementHead
	s.post()
	frozenAt := s.settlementHead
	s.settlement.Readings[0], s.settlementHead = new(Reading), low
	s.look()
	s.settlementHead = frozenAt
	if s.look(); s.settlement.IsRecorded(ForSupport(s.now)) {
		t.Error("settlement counts as read, though its node has shown nothing new")
	}
	s.post()
	if s.look(); !s.settlement.IsRecorded(ForSupport(s.now)) {
		t.Error("it does not after a new block")
	}
}
