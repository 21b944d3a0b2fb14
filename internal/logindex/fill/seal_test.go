package fill

import (
	"os"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

func TestTheBackfillPassesASealedSegmentUnlessItHasLostPages(t *testing.T) {
	t.Parallel()
	chain, dir := &fakeChain{blocks: past()}, t.TempDir()
	sealedIn(t, dir, chain.blocks)
	if err := os.Truncate(segmentPath(manual(t, dir, logindex.Options{}))+logindex.PagesSuffix, 100_000); err != nil {
		t.Fatal(err)
	}
	n := startNode(t, dir, logindex.Options{}, chain)
	n.setFinal(chain.blocks[len(chain.blocks)-1])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	if n.index.Disk.Loaded(logindex.SegmentOf(chainA, logindex.SegmentHeights)) != nil {
		t.Error("a sound segment was opened")
	}
	for _, s := range chain.blocks {
		s.Expect(t, n.index, logindex.Matches)
	}
}

// The backfill passes a sealed segment, so nothing would fetch the blocks whose records a loss of power has taken.
func TestASealedSegmentThatHasLostRecordsIsStillCopiedOnceItsChainIsDead(t *testing.T) {
	t.Parallel()
	blocks, dir := slowPast(2), t.TempDir()
	sealedIn(t, dir, blocks)
	path := manual(t, dir, logindex.Options{}).Disk.Path(blocks[0].ID().Segment())
	if err := os.Truncate(path+logindex.RecordsSuffix, 100*logindex.RecordBytes+7); err != nil {
		t.Fatal(err)
	}
	holder := startNode(t, dir, deadA, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	n := startNode(t, t.TempDir(), deadA, new(fakeChain), holder.addr)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it is ready", func() bool { return !n.Copying(chainA) })
	expectOnDisk(t, n.index, true, blocks...)
}
