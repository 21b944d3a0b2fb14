package fill

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

// The disk is from a history that finalized a fork. It lacks this history's blocks, which the chain serves.
func TestAnAncestorIsFoundByParentLinksAndNotByMarks(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 6, 1)
	n := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{blocks: blocks})
	for _, s := range forkOf(blocks) {
		n.index.MarkFinal(chainA, s.Number, s.Put(n.index).Hash)
	}
	at := api.Block{Number: 5, Hash: blocks[5].Hash}
	eventually.Holds(t, "the walk ends", func() bool {
		at = n.Ancestor(chainA, at, 2)
		return at.Number == 2
	})
	if at.Hash != blocks[2].Hash {
		t.Errorf("it ends at %v", at)
	}
}

func TestAnObjectHasOnlyItsOwnDigest(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+1, 1)
	store := archived(t, logindex.Options{}, blocks)
	n, digest := startReader(t, store.Archive, blocks), digestsOf(store.Archive).Of(chainA, 0)
	has := func(first uint64, digest common.Hash) bool {
		has, err := n.HasDigest(t.Context(), chainA, first, digest)
		if err != nil {
			t.Fatal(err)
		}
		return has
	}
	if !has(0, digest) || has(0, common.Hash{1}) || has(logindex.SegmentHeights, digest) {
		t.Error("just the first object should have that digest, and no other")
	}
}
