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
	// records has what the node shows of each timestamp.
	records map[uint64]ethrpc.Derivation
}

func newDerivedScene(t *testing.T, options ...func(*scene)) *derivedScene {
	s := &derivedScene{stepScene: newStepScene(t, 0, 0, append(options, spared)...), records: map[uint64]ethrpc.Derivation{}}
	settlement, anchor := s.state.SettlementAt(0), s.blocks[0].Block()
	for k := 1; k < len(s.blocks); k++ { // No two blocks of the OP Stack share a timestamp.
		s.now = s.now.Add(time.Second)
		s.blocks[k] = s.child(s.blocks[k-1], s.now)
	}
	s.head, s.state = s.blocks[3], new(safety.State)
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

// derives has the node call a block safe, and name a block of settlement. It shows that it has derived the new blocks
// from settlement's head.
func (s *derivedScene) derives(safe, origin *treeBlock) {
	s.safe = &ethrpc.SafeHead{Posted: safe.Block(), Verified: safe.Block(), Origin: origin.Block(), Derived: true}
	for b := safe; b != nil && !s.records[b.Time].Covers(b.Block()); b = b.parent {
		s.records[b.Time] = ethrpc.Derivation{Hash: b.Hash, From: s.settlementHead.Block()}
	}
}

// answers polls the node, as a watcher does.
func (s *derivedScene) answers() {
	r := &s.nodes.Safe.Readings[0]
	*r = r.Next(*s.safe, s.now.Add(tick))
	inquiry := s.nodes.Inquire(s.state, 0, *r)
	for _, timestamp := range inquiry.Wanted() {
		inquiry.Take(timestamp, s.records[timestamp])
	}
	r.Derivations = inquiry.Derivations
}

// passes lets some time pass, and applies all that the gate gives. With no safe head, the node does not answer for that.
func (s *derivedScene) passes(span time.Duration) {
	for range span / tick {
		if s.safe != nil {
			s.answers()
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

func TestABlockIsCreditedOnlyOnceItsNodeHasReachedItsBatch(t *testing.T) {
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

func TestABlockIsCreditedToTheBlockThatItWasDerivedFrom(t *testing.T) {
	s := newDerivedScene(t)
	var batches []api.Block
	for _, b := range s.blocks[1:4] {
		s.post()
		s.derives(b, s.settlementHead)
		batches = append(batches, s.settlementHead.Block())
	}
	s.post()
	s.settlesAt(api.CrossSafe, 3, "with three batches")
	for k, want := range batches {
		if got := s.state.Chain(0).PostedIn(s.blocks[k+1].Block()); got != want {
			t.Errorf("block %d is credited to %v, and was derived from %v", k+1, got, want)
		}
	}
}

func TestACreditStopsBelowTheFirstBlockThatItsNodeHasNoRecordOf(t *testing.T) {
	for synced := 1; synced <= 3; synced++ {
		s := newDerivedScene(t)
		s.derives(s.blocks[3], s.settlementHead)
		s.safe.Finalized = s.blocks[synced].Block()
		delete(s.records, s.blocks[synced].Time)
		s.finalizeSettlement()
		s.settlesAt(api.CrossSafe, uint64(synced-1), "after an execution-layer sync")
	}
}

func TestBlocksThatShareATimestampAreShownByTheHighest(t *testing.T) {
	s := newDerivedScene(t)
	blocks := s.grow(s.head, 3)
	s.head = blocks[3]
	s.derives(blocks[0], s.settlementHead)
	for _, b := range []*treeBlock{blocks[2], blocks[3]} {
		s.safe.Posted = b.Block()
		s.records[b.Time] = ethrpc.Derivation{Hash: b.Hash, From: s.settlementHead.Block()}
		s.settlesAt(api.CrossSafe, b.Number, "with one record for several blocks")
	}
}

func TestAReplacementIsCreditedThoughItsNodesRecordNamesTheOriginal(t *testing.T) {
	for replaced, want := range map[bool]uint64{true: 3, false: 1} {
		s := newDerivedScene(t)
		s.derives(s.blocks[3], s.settlementHead)
		s.records[s.blocks[2].Time] = ethrpc.Derivation{Hash: [32]byte{1}, Replaced: replaced, From: s.settlementHead.Block()}
		s.settlesAt(api.CrossSafe, want, "with a record of another block")
	}
}

func TestANodeThatHasStalledPostsNothingThoughItNamesSettlementsHead(t *testing.T) {
	s := newDerivedScene(t)
	s.post()
	s.derives(s.blocks[2], s.settlementHead)
	s.settlesAt(api.CrossSafe, 2, "at first")
	s.turn()
	for range 2 {
		s.finalizeSettlement()
		s.safe.Origin = s.settlementHead.Block()
		s.settlesAt(api.CrossSafe, 0, "with no batch")
	}
}

func TestABlockIsFinalizedOnlyOnceItsNodeCallsItFinalized(t *testing.T) {
	s := newDerivedScene(t)
	s.derives(s.blocks[2], s.settlementHead)
	s.finalizeSettlement()
	s.settlesAt(api.Finalized, 0, "while it calls none finalized")
	s.safe.Finalized = s.blocks[1].Block()
	s.settlesAt(api.Finalized, 1, "once it calls one so")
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
	s.settlesAt(api.Finalized, 0, "while the rollup node does not call them finalized")
	s.derives(s.blocks[2], s.settlementHead)
	s.safe.Finalized = s.safe.Posted
	s.settlesAt(api.Finalized, 2, "once it does")
}

func TestALowHeadInvalidatesNoBlockThatItsRollupNodeMayYetCallSafe(t *testing.T) {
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
			s.settlesAt(api.LocalUnsafe, 3, "while it may have read only part of settlement's head")
			s.post()
			s.derives(s.blocks[0], s.settlementHead)
			s.settlesAt(api.LocalUnsafe, 2, "once it has read settlement")
		})
	}
}

// The chain's node has lost blocks 2 and 3, so only the agreed branch shows that block 2 is under the safe head.
func TestALowHeadInvalidatesNoBlockUnderItsRollupNodesSafeHead(t *testing.T) {
	s := newDerivedScene(t)
	s.head = s.blocks[1]
	s.passes(2 * lowHeadLasts)
	s.post()
	s.derives(s.blocks[3], s.settlementHead)
	s.settlesAt(api.LocalUnsafe, 3, "once the node calls them safe")
	if notices := s.state.LatestNotice(); notices > 0 {
		t.Errorf("there are %d notices", notices)
	}
}

func TestABriefRivalUnpostsABlockOnlyIfThatHasCeasedToBeSafe(t *testing.T) {
	for safe, posted := range map[int]uint64{2: 2, 3: 3} {
		s := newDerivedScene(t)
		s.derives(s.blocks[3], s.settlementHead)
		s.settlesAt(api.CrossSafe, 3, "at first")
		s.head = s.rebuilt(3)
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
	came := Window{Since: s.nodes.Safe.Readings[0].Asked, Now: s.now, ForAnswer: true}
	if s.poll(tick, s.head); s.nodes.SafeThrough(s.agreed(), came) != 0 {
		t.Error("it does, though the chain may have left block 3 meanwhile")
	}
	if s.passes(tick); s.nodes.SafeThrough(s.agreed(), came) != 3 {
		t.Error("a newer one does not")
	}
}
