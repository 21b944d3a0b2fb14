package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// derivedScene is a stepScene whose chain is derived. Its one node gives the safe head that the test has set.
type derivedScene struct {
	*stepScene
	safe *ethrpc.SafeHead
}

func newDerivedScene(t *testing.T, options ...func(*scene)) *derivedScene {
	s := &derivedScene{stepScene: newStepScene(t, 0, 0, options...)}
	settlement, anchor := s.state.SettlementAt(0), s.blocks[0].Block()
	s.state = new(safety.State)
	s.restart()
	s.nodes.Safe = &SafeHeads{Agree: 1, Readings: make([]SafeReading, 1)}
	s.apply(&safety.Network{
		Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: settlement},
		Chains:     []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: anchor, Derived: true}},
	})
	s.post()
	s.derives(s.blocks[0], s.settlementHead)
	s.passes(2 * MaxLag)
	return s
}

// derives has the node call a block safe, and name a block of settlement, or with nil none.
func (s *derivedScene) derives(safe, origin *treeBlock) {
	s.safe = &ethrpc.SafeHead{Posted: safe.Block(), Verified: safe.Block()}
	if origin != nil {
		s.safe.Origin = origin.Block()
	}
}

// passes lets some time pass, and applies all that the gate gives. With no safe head, the node does not answer for that.
func (s *derivedScene) passes(span time.Duration) {
	for range span / tick {
		if s.safe != nil {
			s.nodes.Safe.Readings[0] = s.nodes.Safe.Readings[0].Next(*s.safe, s.now.Add(tick))
		}
		if record := s.look(); record != nil {
			s.state, _ = s.state.Apply(record)
		}
	}
}

// settlesAt demands that the head at a level has some height, once the gate has had its time.
func (s *derivedScene) settlesAt(level api.Level, height uint64, when string) {
	s.Helper()
	s.passes(3 * MaxLag)
	if got := s.state.Chain(0).Height(level); got != height {
		s.Fatalf("%s, the %v head is %d", when, level, got)
	}
}

// finalizeSettlement has settlement build a block, and finalize it.
func (s *derivedScene) finalizeSettlement() {
	s.post()
	head, _, revision := s.state.SettlementHeads()
	s.apply(&safety.Settlement{Revision: revision, Base: head, Finalized: head})
}

func TestABlockIsCreditedOnlyOnceItsNodeHasReadSettlementsHead(t *testing.T) {
	s := newDerivedScene(t)
	s.post()
	batch := s.settlementHead
	s.derives(s.blocks[2], batch.parent)
	s.settlesAt(api.CrossSafe, 0, "while the batch may be in a dropped block")
	s.finalizeSettlement()
	s.derives(s.blocks[2], batch)
	s.settlesAt(api.CrossSafe, 2, "once the node has read that far, though it trails finality")
}

func TestANodeThatHasStalledOnADroppedBlockOfSettlementPostsNothing(t *testing.T) {
	s := newDerivedScene(t)
	s.post()
	s.derives(s.blocks[2], s.settlementHead)
	s.turn()
	for range 2 {
		s.finalizeSettlement()
		s.settlesAt(api.CrossSafe, 0, "with no batch")
	}
}

func TestWithOnlyTagsABlockIsCreditedOnceItsNodeCallsItFinalized(t *testing.T) {
	s := newDerivedScene(t)
	s.post()
	s.derives(s.blocks[2], nil)
	s.settlesAt(api.CrossSafe, 0, "while the node may have stalled")
	s.finalizeSettlement()
	s.post()
	s.safe.Finalized = s.blocks[1].Block()
	s.settlesAt(api.Finalized, 1, "with no second wait for finality")
	s.settlesAt(api.CrossSafe, 1, "above the tag")
}

func TestASafeHeadThatWasOnlyAssumedPostsNothingUntilItMoves(t *testing.T) {
	s := newDerivedScene(t)
	s.derives(s.blocks[2], s.settlementHead)
	for _, evident := range []bool{true, false} {
		s.safe.Finalized, s.safe.Assumed = s.safe.Posted, evident
		s.settlesAt(api.CrossSafe, 0, "after an execution-layer sync")
	}
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.CrossSafe, 3, "once the node has derived a block")
}

func TestADeadSequencersBlocksAreFinalizedOnlyByANodeThatGoesOnDeriving(t *testing.T) {
	s := newDerivedScene(t)
	s.derives(s.blocks[2], s.settlementHead)
	s.settlesAt(api.CrossSafe, 2, "at first")
	s.head = nil
	s.passes(2 * MaxLag)
	if through := Observe(s.state.Chain(0), &s.nodes, true, Lately(s.now)).Through; through != 0 {
		t.Errorf("with no node heard, the blocks stand through %d", through)
	}
	s.finalizeSettlement()
	s.settlesAt(api.Finalized, 0, "while the rollup node may be frozen")
	s.derives(s.blocks[2], s.settlementHead)
	s.settlesAt(api.Finalized, 2, "once it has moved")
}

func TestALowHeadFellsNoBlockThatItsRollupNodeMayYetCallSafe(t *testing.T) {
	for name, fail := range map[string]func(*derivedScene){
		"it is silent": func(s *derivedScene) { s.safe = nil },
		"it is behind": func(s *derivedScene) { s.post() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newDerivedScene(t)
			fail(s)
			s.head = s.blocks[2]
			s.passes(2 * lowHeadLasts)
			s.settlesAt(api.LocalUnsafe, 3, "while "+name)
			s.derives(s.blocks[0], s.settlementHead)
			s.settlesAt(api.LocalUnsafe, 2, "once it has read settlement")
		})
	}
}

func TestABriefRivalUnpostsABlockOnlyIfThatHasCeasedToBeSafe(t *testing.T) {
	for safe, posted := range map[int]uint64{2: 2, 3: 3} {
		s := newDerivedScene(t)
		s.derives(s.blocks[3], s.settlementHead)
		s.settlesAt(api.CrossSafe, 3, "at first")
		s.head = s.rival(3)
		s.derives(s.blocks[safe], s.settlementHead)
		s.passes(MaxLag / 4)
		if got := s.state.Chain(0).Posted(); got != posted {
			t.Errorf("with the safe head at %d, block %d is posted", safe, got)
		}
	}
}

func TestASafeHeadFromBeforeAThawVouchesForNothing(t *testing.T) {
	s := newDerivedScene(t)
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.CrossSafe, 3, "at first")
	s.nodes.BlockTime = modelBlockTime
	s.passes(minFrozenAfter)
	s.head = s.child(s.head, s.now)
	if s.poll(tick, s.head); s.nodes.SafeThrough(s.agreed()) != 0 {
		t.Error("it does, though the chain may have left block 3 meanwhile")
	}
	if s.passes(tick); s.nodes.SafeThrough(s.agreed()) != 3 {
		t.Error("a newer one does not")
	}
}
