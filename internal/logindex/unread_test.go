package logindex_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/indextest"
	"github.com/meridian-network/belay/test/fakeclock"
)

// nextTick lets the writer of a running index do its regular work, in a bubble.
func nextTick() {
	time.Sleep(logindex.PruneInterval)
	synctest.Wait()
}

func TestWhatCouldNotBeOpenedIsReadOnceItCanBe(t *testing.T) {
	for name, pathIn := range map[string]func(*logindex.Index) string{
		"records":        func(x *logindex.Index) string { return segmentPath(x) + logindex.RecordsSuffix },
		"pages":          func(x *logindex.Index) string { return segmentPath(x) + logindex.PagesSuffix },
		"chain's folder": func(x *logindex.Index) string { return filepath.Dir(segmentPath(x)) },
		"whole folder":   func(x *logindex.Index) string { return x.Disk.Root() },
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				dir, block := t.TempDir(), newSample(chainA, 5, 0, 3)
				path := pathIn(indextest.FinalizeIn(t, dir, block))
				place := indextest.Hide(t, path)
				x, _ := indextest.Open(t, dir, logindex.Options{})
				nextTick()
				block.Expect(t, x, logindex.Missing)
				if end, err := x.HeldBelow(logindex.Height{Chain: chainA, Number: 1000}); err == nil && end == 0 {
					t.Error("it says that it has nothing")
				}
				indextest.Unhide(t, path, place)
				nextTick()
				block.Expect(t, x, logindex.Matches)
			})
		})
	}
}

// The first block has no logs, so its record is of use with no pages. Only that block has expired.
func TestASegmentIsNotDatedByThePartThatCouldBeRead(t *testing.T) {
	dir, blocks := t.TempDir(), run(chainA, 0, logindex.SegmentHeights, 1)
	blocks[0].Logs = 0
	path := segmentPath(indextest.FinalizeIn(t, dir, blocks...)) + logindex.PagesSuffix
	place := indextest.Hide(t, path)
	x := manual(t, dir, logindex.Options{ExpiryWindow: time.Hour})
	x.Expiry.SetFinal(chainA, blocks[1].Time+3600)
	x.Prune()
	indextest.Unhide(t, path, place)
	blocks[1].Expect(t, manual(t, dir, logindex.Options{}), logindex.Matches)
}

// The chain dropped a block, stood still, and then built the unread one below it.
func TestAnUnreadSegmentExpiresOnlyWithAFinalBlockAboveIt(t *testing.T) {
	dir, dropped := t.TempDir(), newSample(chainA, logindex.SegmentHeights, 1, 1)
	unread, above := newSample(chainA, 200, 0, 1), newSample(chainA, 2*logindex.SegmentHeights, 0, 1)
	unread.Time, above.Time = 100_000, 100_001
	x := indextest.FinalizeIn(t, dir, unread, above)
	store(t, x, dropped)
	path := segmentPath(x) + logindex.RecordsSuffix
	for _, now := range []uint64{above.Time, above.Time + 3601} {
		place := indextest.Hide(t, path)
		x = manual(t, dir, logindex.Options{ExpiryWindow: time.Hour})
		x.Expiry.SetFinal(chainA, now)
		x.Prune()
		indextest.Unhide(t, path, place)
		if kept := unread.WholeIn(dir); kept != (now == above.Time) {
			t.Fatalf("at %d, that it is kept is %v", now, kept)
		}
	}
}

func TestACorrectionReachesASegmentThatCouldNotBeRead(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		dir, block := t.TempDir(), newSample(chainA, 5, 0, 3)
		first := manual(t, dir, logindex.Options{})
		indextest.Put(first, block.Block, block.Misread())
		if err := first.Flush(); err != nil {
			t.Fatal(err)
		}
		path := segmentPath(first) + logindex.RecordsSuffix
		place := indextest.Hide(t, path)
		x, stop := indextest.Open(t, dir, logindex.Options{})
		x.Replace(x.Format.Pack(block.Block, block.LogHashes()).AsCorrection())
		nextTick()
		indextest.Unhide(t, path, place)
		nextTick()
		stop()
		block.Expect(t, manual(t, dir, logindex.Options{}), logindex.Matches)
	})
}

// A peer's copy lacks the first page. This disk's is sound, but cannot be read for a while.
func TestAPatchHidesNoPageThatOnlyFailedToBeRead(t *testing.T) {
	dir, block := t.TempDir(), newSample(chainA, 5, 0, 2*logindex.PageEntries)
	x := indextest.FinalizeIn(t, dir, block)
	theirs := x.Disk.ReadAsItIs(block.ID())
	theirs.Pages = flip(theirs.Pages, 0)
	writeOnly, err := os.OpenFile(segmentPath(x)+logindex.PagesSuffix, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	pages := x.Disk.PagesFile(block.ID().Segment())
	defer (*pages).Close()
	*pages = writeOnly
	x.Disk.ReadBlock(block.ID())
	if x.Patch(theirs) == nil {
		t.Error("the block passes for mended")
	}
	block.Expect(t, manual(t, dir, logindex.Options{}), logindex.Matches)
}

func TestAFolderThatCannotBeListedMayBeALaterReleases(t *testing.T) {
	dir := t.TempDir()
	if err := logindex.CheckFormat(filepath.Join(dir, "none")); err != nil {
		t.Errorf("with no folder: %v", err)
	}
	if indextest.Hide(t, dir); logindex.CheckFormat(dir) == nil {
		t.Error("it passes for empty")
	}
}
