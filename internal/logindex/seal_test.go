package logindex

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/meridian-network/belay/test/eventually"
)

// sealAndClose does what the writer does within two ticks.
func sealAndClose(x *Index) {
	x.sealOpen()
	x.sealOpen()
}

// sealedIn writes and seals some blocks, which begin with a whole segment.
func sealedIn(t *testing.T, dir string, blocks []sample) {
	x := finalizeIn(t, dir, blocks...)
	sealAndClose(x)
	if size := len(contentOf(t, segmentPath(x)+sealSuffix)); size != sealBytes {
		t.Fatalf("the seal has %d bytes", size)
	}
}

// reopen returns a new process's index, with no block in memory but its finalized head, and no sealed segment open.
func reopen(t *testing.T, dir string, head sample) *Index {
	x := finalizeIn(t, dir, head)
	sealAndClose(x)
	return x
}

func TestASealedSegmentIsReadWithoutBeingOpened(t *testing.T) {
	t.Parallel()
	blocks, dir := past(), t.TempDir()
	store(t, manual(t, dir, Options{}), newSample(chainA, 3, 1, 9))
	sealedIn(t, dir, blocks)
	x := reopen(t, dir, blocks[len(blocks)-1])
	expectFinal(t, x, true, blocks...)
	for _, s := range blocks {
		s.expect(t, x, Matches)
		late, forged := s.claim(0), s.claim(0)
		late.Timestamp++
		forged.Checksum[9]++
		if x.Match(s.Hash, s.claim(s.logs))&x.Match(s.Hash, late)&x.Match(s.Hash, forged) != Differs {
			t.Fatalf("block %d does not differ from a wrong claim", s.Number)
		}
	}
	if open := x.disk.openCount.Load(); open != 1 {
		t.Errorf("%d segments are open", open)
	}
	if counted, stored := x.disk.catalog.totalBytes.Load(), folderBytes(t, dir); counted != stored {
		t.Errorf("%d bytes are counted of %d", counted, stored)
	}
	newSample(chainA, 3, 1, 9).expect(t, x, Matches) // A block that lost is still in the records.
}

func TestOnlyASegmentWithAllOfItsFinalBlocksIsSealed(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, segmentHeights, 1)
	rival := newSample(chainA, 100, 1, 1)
	x := finalizeIn(t, t.TempDir(), slices.Concat(blocks[:100], []sample{rival}, blocks[101:])...)
	if sealAndClose(x); x.disk.catalog.mayBeSealed(rival.id().segment()) {
		t.Error("it is sealed with a block that is no ancestor of the highest")
	}
	store(t, x, blocks[100])
	if sealAndClose(x); !x.disk.catalog.mayBeSealed(rival.id().segment()) {
		t.Error("it is not sealed")
	}
}

func TestADrillsSealMakesNoBlockFinal(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 300, 1), t.TempDir()
	fork := forkOf(blocks[100:])
	fork[0].Parent = blocks[99].Hash
	sealedIn(t, dir, slices.Concat(blocks[:100], fork))
	for _, s := range fork[:3] {
		expectFinal(t, reopen(t, dir, blocks[299]), false, s)
	}
	if _, whole := reopen(t, dir, blocks[299]).disk.sealedBelow(blocks[255].id()); whole {
		t.Error("the backfill would pass over the drill's segment")
	}
}

func TestNoDamageToASealCostsALogAndTheSealIsWrittenAgain(t *testing.T) {
	t.Parallel()
	blocks, dir := past()[:260], t.TempDir()
	sealedIn(t, dir, blocks)
	path := segmentPath(reopen(t, dir, blocks[259])) + sealSuffix
	sound := contentOf(t, path)
	spoiled := [][]byte{nil, sound[:3*rowBytes+5], sound[rowBytes:]}
	for at := range rowBytes {
		spoiled = append(spoiled, slices.Clone(sound))
		spoiled[len(spoiled)-1][3*rowBytes+at] ^= 1 << rand.N(8)
	}
	for k, content := range spoiled {
		overwrite(t, path, content)
		x := reopen(t, dir, blocks[259])
		expectFinal(t, x, true, blocks[3])
		blocks[3].expect(t, x, Matches)
		if sealAndClose(x); !slices.Equal(contentOf(t, path), sound) {
			t.Fatalf("damage %d was not mended", k)
		}
	}
}

// The wrong reading lacks the block's last pages, so its row alone would deny their logs.
func TestAWrongReadingNeverComesBackFromASeal(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 260, 1), t.TempDir()
	sealedIn(t, dir, blocks)
	x, right := reopen(t, dir, blocks[259]), newSample(chainA, 5, 0, 70)
	if got := x.Match(right.Hash, right.claim(69)); got != Differs {
		t.Fatalf("the wrong reading gives %v", got)
	}
	x.disk.erase(right.id()) // The right one is lost before it is written.
	right.expect(t, reopen(t, dir, blocks[259]), Missing)

	if err := x.write(x.format.pack(right.Block, right.logHashes())); err != nil {
		t.Fatal(err)
	}
	sealAndClose(x)
	if got := x.Match(right.Hash, right.claim(69)); got != Matches {
		t.Errorf("the right reading gives %v", got)
	}
}

func TestTheBackfillPassesASealedSegmentUnlessItHasLostPages(t *testing.T) {
	t.Parallel()
	chain, dir := &fakeChain{blocks: past()}, t.TempDir()
	sealedIn(t, dir, chain.blocks)
	if err := os.Truncate(segmentPath(manual(t, dir, Options{}))+pagesSuffix, 100_000); err != nil {
		t.Fatal(err)
	}
	n := startNode(t, dir, Options{}, chain)
	n.setFinal(chain.blocks[len(chain.blocks)-1])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	if _, open := n.index.disk.open.Load(segmentID{chainA, segmentHeights}); open {
		t.Error("a sound segment was opened")
	}
	for _, s := range chain.blocks {
		s.expect(t, n.index, Matches)
	}
}

func TestASealExpiresWithItsSegment(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sealedIn(t, dir, run(chainA, 0, segmentHeights, 1))
	x := manual(t, dir, Options{})
	x.expiry.setFinal(chainA, 1e9)
	if x.prune(); folderBytes(t, dir) != 0 || x.disk.catalog.totalBytes.Load() != 0 {
		t.Errorf("%d bytes are left, and %d are counted", folderBytes(t, dir), x.disk.catalog.totalBytes.Load())
	}
}

// The backfill passes a sealed segment, so nothing would fetch the blocks whose records a loss of power has taken.
func TestASealedSegmentThatHasLostRecordsIsStillCopiedOnceItsChainIsDead(t *testing.T) {
	t.Parallel()
	blocks, dir := slowPast(2), t.TempDir()
	sealedIn(t, dir, blocks)
	path := manual(t, dir, Options{}).disk.path(blocks[0].id().segment())
	if err := os.Truncate(path+recordsSuffix, 100*recordBytes+7); err != nil {
		t.Fatal(err)
	}
	holder := startNode(t, dir, deadA, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	n := startNode(t, t.TempDir(), deadA, new(fakeChain), holder.addr)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it is ready", func() bool { return !n.Copying(chainA) })
	expectOnDisk(t, n.index, true, blocks...)
}
