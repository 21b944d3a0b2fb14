package fill

import (
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// holdingsWith returns the holdings of a disk with a run of final blocks.
func holdingsWith(t *testing.T, o logindex.Options, blocks []sample) (h Holdings) {
	dir := t.TempDir()
	finalizeIn(t, dir, blocks...)
	n := startNode(t, dir, o, new(fakeChain))
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it lists its blocks", func() bool {
		marked := n.isFinal(blocks[0])
		h, _ = n.Holdings()
		return marked && h != nil
	})
	return h
}

func TestHoldingsNameABlockThatOnlyAnotherDiskHas(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+20, 1)
	whole, kept := holdingsWith(t, logindex.Options{}, blocks), holdingsWith(t, logindex.Options{}, blocks[101:])
	kept.Add(holdingsWith(t, logindex.Options{}, blocks[:100]))
	for _, leaving := range []Holdings{whole, kept.Everything()} {
		if got, want := kept.Lacked(leaving), fmt.Sprint("block 100 of chain ", chainA); got != want {
			t.Errorf("they lack %q, and not %q", got, want)
		}
	}
	kept.Add(holdingsWith(t, logindex.Options{}, blocks[90:110]))
	if got := kept.Lacked(whole) + kept.Lacked(kept.Everything()); got != "" {
		t.Errorf("together they have all, yet lack %s", got)
	}
}

func TestHoldingsNameAnEntrustedBlockThatOnlyAnotherDiskHas(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 6, 1)
	o := logindex.Options{Entrusted: func(message.ChainID) []api.Block {
		return []api.Block{blocks[3].ID().Block(), blocks[4].ID().Block(), blocks[5].ID().Block()}
	}}
	holding := func(onDisk []sample) (h Holdings) {
		dir := t.TempDir()
		store(t, finalizeIn(t, dir, blocks[:4]...), onDisk...)
		n := startNode(t, dir, o, new(fakeChain))
		n.setFinal(blocks[3])
		eventually.Holds(t, "it lists its blocks", func() bool {
			marked := n.isFinal(blocks[0])
			h, _ = n.Holdings()
			return marked && h != nil
		})
		return h
	}
	whole, kept := holding(blocks[4:]), holding(blocks[4:5])
	for _, leaving := range []Holdings{whole, kept.Everything()} {
		if got, want := kept.Lacked(leaving), fmt.Sprint("block 5 of chain ", chainA); got != want {
			t.Errorf("they lack %q, and not %q", got, want)
		}
	}
	if got := whole.Lacked(whole) + whole.Lacked(whole.Everything()); got != "" {
		t.Errorf("it has all, yet lacks %s", got)
	}
}

func TestNoDiskNeedHoldWhatHasExpired(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 200, 1)
	window := time.Duration(blocks[199].Time-blocks[101].Time) * time.Second
	kept := holdingsWith(t, logindex.Options{ExpiryWindow: window}, blocks[100:])
	if got := kept.Lacked(kept.Everything()); got != "" {
		t.Errorf("it lacks %s", got)
	}
}

func TestALowDiskSaysThatWaitingWillNotFillIt(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2*logindex.SegmentHeights, logindex.PageEntries), t.TempDir()
	finalizeIn(t, dir, blocks...)
	n := startNode(t, dir, logindex.Options{CapacityBytes: fullSegmentBytes}, new(fakeChain))
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it refuses its share", func() bool { return n.ShareOf(chainA, "") == ShareRefused })
}

// The operator goes by these before the next disk is replaced.
func TestANewDiskThatIsTooSmallIsNeitherReadyNorDoneNorHoldsItsShare(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 3*logindex.SegmentHeights, logindex.PageEntries), t.TempDir()
	finalizeIn(t, dir, blocks...)
	holder := startNode(t, dir, logindex.Options{}, new(fakeChain))
	holder.setFinal(blocks[len(blocks)-1])
	o := logindex.Options{CapacityBytes: 3 * fullSegmentBytes / 2}
	n := startServedOnceFinal(t, o, holder.addr)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it has filled what it can", func() bool { return n.chain(chainA).backfill.report().Done })
	time.Sleep(2 * copyPause) // It would be taken for copied by then.
	if got := n.ShareOf(chainA, holder.addr); got != ShareRefused || n.Progress()[0].Done || !n.Copying(chainA) {
		t.Errorf("its share is %d, that it is copying is %v, and it reports %+v", got, n.Copying(chainA), n.Progress())
	}
}

// The finalized head rose while the disk's validator was stopped, and the blocks in between have yet to be fetched.
func TestADiskMayHaveTheLastCopyOfABlockThatItCannotYetTellToBeFinal(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 30, 1), t.TempDir()
	finalizeIn(t, dir, blocks[:20]...)
	leaving := startNode(t, dir, logindex.Options{}, new(fakeChain))
	leaving.setFinal(blocks[29])
	var taken Holdings
	eventually.Holds(t, "it lists its blocks", func() bool { taken, _ = leaving.Holdings(); return taken != nil })
	if got, want := holdingsWith(t, logindex.Options{}, blocks[10:]).Lacked(taken), fmt.Sprint("block 0 of chain ", chainA); got != want {
		t.Errorf("the others lack %q, and not %q", got, want)
	}
}

// The archiver's next listing is a minute away.
func TestNoVoterLeavesOnTheStrengthOfABucketThatHasBeenEmptied(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+1, 1)
	emptied := func(t *testing.T, dir string, peers ...string) node {
		s3 := archived(t, logindex.Options{}, blocks)
		var frozen atomic.Bool
		noWrites := through(t, s3, func(r *http.Request) {
			if frozen.Load() && r.Method != http.MethodGet {
				panic(http.ErrAbortHandler)
			}
		})
		o := usingStore(t, noWrites, logindex.Options{}, archive.Options{Rank: always(0)})
		n := startNode(t, dir, o, new(fakeChain), peers...)
		n.setFinalWithNoBackfill(blocks[len(blocks)-1])
		n.awaitArchive(t)
		eventually.Holds(t, "the segment is archived", func() bool {
			return n.index.Disk.Catalog.IsComplete() && n.index.Archived(blocks[0].ID().Segment())
		})
		frozen.Store(true)
		if err := os.RemoveAll(s3.Folder()); err != nil {
			t.Fatal(err)
		}
		return n
	}
	t.Run("its holdings", func(t *testing.T) {
		h, err := emptied(t, t.TempDir()).Holdings()
		if got, want := h.Lacked(h.Everything()), fmt.Sprint("block 0 of chain ", chainA); got != want {
			t.Errorf("it lacks %q, and not %q: %v", got, want, err)
		}
	})
	t.Run("its reading", func(t *testing.T) {
		sound, damaged := t.TempDir(), t.TempDir()
		finalizeIn(t, sound, blocks...)
		damagePages(t, finalizeIn(t, damaged, blocks...), blocks[7], 0)
		leaving := startNode(t, sound, logindex.Options{}, new(fakeChain))
		leaving.setFinal(blocks[len(blocks)-1])
		eventually.Holds(t, "its marks count", func() bool { return leaving.isFinal(blocks[0]) })
		if err := emptied(t, damaged, leaving.addr).readChainThrough(chainA, leaving.addr); err != nil || !blocks[7].WholeIn(damaged) {
			t.Errorf("the block is not mended: %v", err)
		}
	})
}
