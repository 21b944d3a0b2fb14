package safety_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/safety"
)

// The model gives each block one place, so here the core is on its own.

// postAnywhere returns a settlement block with one batch, which puts any blocks on any parent.
func (s *script) postAnywhere(parent string, names ...string) *safety.Settlement {
	head, _, revision := s.state.SettlementHeads()
	batch := safety.Batch{First: s.block(parent).number + 1, Parent: s.block(parent).ref().Hash}
	for _, name := range names {
		batch.Hashes = append(batch.Hashes, s.block(name).ref().Hash)
	}
	hash := common.Hash{0xff, byte(head.Number)}
	return &safety.Settlement{Revision: revision, Base: head, Blocks: []safety.SettlementBlock{{Hash: hash, Batches: []safety.Batch{batch}}}}
}

func TestABlockThatWasMisplacedStillCountsInItsOwnPlace(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A2")
	offByOne := s.postAnywhere("A0", "A2")
	s.state = mustApply(t, s.state, offByOne)
	posted, _ := s.state.Chain(0).Conflict()
	s.state = mustApply(t, s.state, &safety.Misplaced{Block: posted, Parent: s.block("A0").ref().Hash})
	s.state = mustApply(t, s.state, s.postAnywhere("A0", "A1", "A2"))
	s.same("the chain", describeChain(s.state.Chain(0)), "A: A2 cross-safe")
	s.same("the latest notice", s.state.LatestNotice(), uint64(0))
}

func TestABatchEndsBeforeABlockThatIsKnownToHaveAnotherParent(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A2", "see A1'")
	state := mustApply(t, s.state, s.postAnywhere("A0", "A1'", "A2"))
	s.same("the chain", describeChain(state.Chain(0)), "A: A1' cross-safe")
}

// A batch puts A2 on A1', and the chain shows it on A1, with A3. That A3 is known says nothing of A2's place.
func TestAKnownBlockOnAnUnreadOneHidesNoMisplacement(t *testing.T) {
	s := newScript(t, 1)
	head, _ := s.head(s.block("A3"))
	s.state = mustApply(t, s.state, s.postAnywhere("A0", "A1'", "A2"))
	head.Revision = s.state.Chain(0).Revision()
	s.state = mustApply(t, s.state, &safety.SendBack{Head: *head, RebuildOn: s.block("A2").ref()})
	s.state = mustApply(t, s.state, s.postAnywhere("A2", "A3"))
	state := mustApply(t, s.state, &safety.Misplaced{Block: s.block("A2").ref(), Parent: s.block("A1'").ref().Hash})
	s.same("the settled head", state.Chain(0).Posted(), uint64(1))
}

// A batch puts A2 on A1'. The refutation was judged while A2 stood on A1, where it belongs.
func TestABlockIsRefutedOnlyOnItsOwnParent(t *testing.T) {
	s := newScript(t, 1)
	s.run("block A2", "see A1'")
	state := mustApply(t, s.state, s.postAnywhere("A0", "A1'", "A2"))
	for parent, want := range map[string]error{"A1": safety.ErrStale, "A1'": nil} {
		_, err := state.Apply(&safety.Refutation{Block: s.block("A2").ref(), Parent: s.block(parent).ref().Hash})
		if !errors.Is(err, want) {
			t.Errorf("with %s for its parent, the refutation gives %v", parent, err)
		}
	}
}
