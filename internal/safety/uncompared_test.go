package safety_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// The model gives each block one place, and has room for every batch. So here the core is on its own.

// afterARestore restores a script's state, and has it read one final settlement block for each batch.
func (s *script) afterARestore(t *testing.T, batches ...safety.Batch) *safety.State {
	s.run("restore", "confirm")
	base, _, revision := s.state.SettlementHeads()
	posts := &safety.Settlement{Revision: revision, Base: base, Whole: true}
	for k := range batches {
		posts.Finalized = api.Block{Number: base.Number + 1 + uint64(k), Hash: common.Hash{0xfe, byte(k)}}
		posts.Blocks = append(posts.Blocks, safety.SettlementBlock{Hash: posts.Finalized.Hash, Batches: batches[k : k+1]})
	}
	return mustApply(t, s.state, posts)
}

// firstBatch posts blocks on A's anchor, and then some more that have no names.
func (s *script) firstBatch(more int, names ...string) safety.Batch {
	batch := s.postAnywhere("A0", names...).Blocks[0].Batches[0]
	for n := range more {
		batch.Hashes = append(batch.Hashes, common.Hash{0xff, byte(n), byte(n >> 8), byte(n >> 16)})
	}
	return batch
}

// The chain has built so much on the second rival that the core would forget it, as it does other batches that it ignores.
func TestARivalWithALongBranchIsNotShed(t *testing.T) {
	s := newScript(t, 1)
	s.run("see A1", "block A1'")
	if state := s.afterARestore(t, s.firstBatch(0, "A1"), s.firstBatch(10_000, "A1'")); state.Rivals(0) == nil {
		t.Errorf("the operator is not asked: %q", describeChains(state))
	}
}

// The second batch has A2's hash in A1's place. To void that hash would undo A2.
func TestARealBlockInTheWrongPlaceIsNoRival(t *testing.T) {
	s := newScript(t, 1)
	s.run("block A2")
	state := s.afterARestore(t, s.firstBatch(0, "A1", "A2"), s.firstBatch(0, "A2"))
	rivals, c := state.Rivals(0), state.Chain(0)
	if rivals == nil || c.PostedElsewhere(rivals[0]) || !c.PostedElsewhere(rivals[1]) {
		t.Fatalf("before any header is read, the rivals are %v, or the wrong one is suspect", rivals)
	}
	head, _ := s.head(s.block("A2"))
	head.Revision = c.Revision()
	if rivals := mustApply(t, state, head).Rivals(0); rivals != nil {
		t.Errorf("once A2 has been read, the operator is asked about %v", rivals)
	}
}

// The backup is so old that the last batch fits only once the others' blocks are final.
func TestARestoredChainDoesNotWaitForBatchesThatCannotFit(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	long := s.firstBatch(1<<18 + 1<<14)
	last := len(long.Hashes)
	state := s.afterARestore(t, long, safety.Batch{First: uint64(last) + 1, Parent: long.Hashes[last-1], Hashes: []common.Hash{{0xfd}}})
	head := &safety.Head{Revision: state.Chain(0).Revision(), Base: s.block("A0").ref()}
	for _, hash := range long.Hashes {
		head.Headers = append(head.Headers, safety.Header{Hash: hash, Time: 1})
	}
	if state, _ = mustApply(t, state, head).Apply(head); state.Chain(0).Stale() {
		t.Error("the chain is still stale, so nothing of it will be digested")
	}
}
