package logindex_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

// reopen returns a new process's index, with no block in memory but its finalized head, and no sealed segment open.
func reopen(t *testing.T, dir string, head sample) *logindex.Index {
	x := finalizeIn(t, dir, head)
	sealAndClose(x)
	return x
}

func TestASealedSegmentIsReadWithoutBeingOpened(t *testing.T) {
	t.Parallel()
	blocks, dir := past(), t.TempDir()
	store(t, manual(t, dir, logindex.Options{}), newSample(chainA, 3, 1, 9))
	sealedIn(t, dir, blocks)
	x := reopen(t, dir, blocks[len(blocks)-1])
	expectFinal(t, x, true, blocks...)
	for _, s := range blocks {
		s.Expect(t, x, logindex.Matches)
		late, forged := s.Claim(0), s.Claim(0)
		late.Timestamp++
		forged.Checksum[9]++
		if x.Match(s.Hash, s.Claim(s.Logs))&x.Match(s.Hash, late)&x.Match(s.Hash, forged) != logindex.Differs {
			t.Fatalf("block %d does not differ from a wrong claim", s.Number)
		}
	}
	if open := x.Disk.OpenCount(); open != 1 {
		t.Errorf("%d segments are open", open)
	}
	if counted, stored := x.Disk.Catalog.SizeBytes(), folderBytes(t, dir); counted != stored {
		t.Errorf("%d bytes are counted of %d", counted, stored)
	}
	newSample(chainA, 3, 1, 9).Expect(t, x, logindex.Matches) // A block that lost is still in the records.
}

func TestOnlyASegmentWithAllOfItsFinalBlocksIsSealed(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights, 1)
	rival := newSample(chainA, 100, 1, 1)
	x := finalizeIn(t, t.TempDir(), slices.Concat(blocks[:100], []sample{rival}, blocks[101:])...)
	if sealAndClose(x); x.Disk.Catalog.MayBeSealed(rival.ID().Segment()) {
		t.Error("it is sealed with a block that is no ancestor of the highest")
	}
	store(t, x, blocks[100])
	if sealAndClose(x); !x.Disk.Catalog.MayBeSealed(rival.ID().Segment()) {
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
	if _, whole := reopen(t, dir, blocks[299]).Disk.SealedBelow(blocks[255].ID()); whole {
		t.Error("the backfill would pass over the drill's segment")
	}
}

func TestNoDamageToASealCostsALogAndTheSealIsWrittenAgain(t *testing.T) {
	t.Parallel()
	blocks, dir := past()[:260], t.TempDir()
	sealedIn(t, dir, blocks)
	path := segmentPath(reopen(t, dir, blocks[259])) + logindex.SealSuffix
	sound := contentOf(t, path)
	spoiled := [][]byte{nil, sound[:3*logindex.RowBytes+5], sound[logindex.RowBytes:]}
	for at := range logindex.RowBytes {
		spoiled = append(spoiled, slices.Clone(sound))
		spoiled[len(spoiled)-1][3*logindex.RowBytes+at] ^= 1 << rand.N(8)
	}
	for k, content := range spoiled {
		overwrite(t, path, content)
		x := reopen(t, dir, blocks[259])
		expectFinal(t, x, true, blocks[3])
		blocks[3].Expect(t, x, logindex.Matches)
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
	if got := x.Match(right.Hash, right.Claim(69)); got != logindex.Differs {
		t.Fatalf("the wrong reading gives %v", got)
	}
	x.Disk.Erase(right.ID()) // The right one is lost before it is written.
	right.Expect(t, reopen(t, dir, blocks[259]), logindex.Missing)

	if err := x.Write(x.Format.Pack(right.Block, right.LogHashes())); err != nil {
		t.Fatal(err)
	}
	sealAndClose(x)
	if got := x.Match(right.Hash, right.Claim(69)); got != logindex.Matches {
		t.Errorf("the right reading gives %v", got)
	}
}

func TestASealExpiresWithItsSegment(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	sealedIn(t, dir, run(chainA, 0, logindex.SegmentHeights, 1))
	x := manual(t, dir, logindex.Options{})
	x.Expiry.SetFinal(chainA, 1e9)
	if x.Prune(); folderBytes(t, dir) != 0 || x.Disk.Catalog.SizeBytes() != 0 {
		t.Errorf("%d bytes are left, and %d are counted", folderBytes(t, dir), x.Disk.Catalog.SizeBytes())
	}
}
