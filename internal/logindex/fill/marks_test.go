package fill

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

// finalizeUnnamed writes marks as de916af3 did.
func finalizeUnnamed(t *testing.T, dir string, blocks ...sample) {
	x := manual(t, dir, logindex.Options{})
	store(t, x, blocks...)
	for _, s := range blocks {
		if _, err := x.Disk.Segment(s.ID().Segment()).Append(logindex.FinalMark(s.ID())); err != nil {
			t.Fatal(err)
		}
	}
}

// Release de916af3 ran on a drill's index, and added the real chain's newer blocks. The chain is dead.
func TestUnnamedMarksCountOnlyWhereParentLinksReachThem(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 300, 1), t.TempDir()
	fork := forkOf(blocks[:5])
	finalizeUnnamed(t, dir, slices.Concat(fork, blocks[5:])...)
	n := startNode(t, dir, deadA, new(fakeChain))
	n.setFinal(blocks[299])
	n.finds(t, logindex.Matches, Public, claimsOf(blocks[5:])...)
	eventually.Holds(t, "the walk ends", func() bool { return n.chain(chainA).markedBelow.Load() > 0 })
	for _, claim := range claimsOf(slices.Concat(fork, blocks[:5])) {
		if got := n.look(claim, Public); got != logindex.Missing {
			t.Errorf("a log of block %d gives %v", claim.BlockNumber, got)
		}
	}
	n.Close()
	if err := n.index.InWriter(t.Context(), n.index.Flush); err != nil {
		t.Fatal(err)
	}
	expectFinal(t, finalizeIn(t, dir, blocks[299]), true, blocks[5:]...)
}

// An archived segment makes room before a lower one that the store has yet to take. It had the first process's last mark.
func TestAnEarlierProcesssMarksCountThoughItsLastHasMadeRoom(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 600, 1), t.TempDir()
	finalizeIn(t, dir, blocks[:100]...)
	finalizeIn(t, dir, blocks[99:300]...)
	if err := finalizeIn(t, dir, blocks[299:]...).Disk.Remove(blocks[299].ID().Segment()); err != nil {
		t.Fatal(err)
	}
	n := startNode(t, dir, deadA, new(fakeChain))
	n.setFinal(blocks[599])
	n.finds(t, logindex.Matches, Public, claimsOf(blocks[100:logindex.SegmentHeights])...)
}

// The disk has de916af3's marks, and has dropped the segment above them. A is dead, and the store then loses their object.
func TestTheAgreedDigestProvesBlocksThatNoParentLinkReaches(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2*logindex.SegmentHeights+10, 1), t.TempDir()
	s3, first := archived(t, logindex.Options{}, blocks), blocks[:logindex.SegmentHeights]
	finalizeUnnamed(t, dir, slices.Concat(forkOf(first), first, blocks[2*logindex.SegmentHeights:], forkOf(first))...)
	file := s3.Objects()[0]
	sound := contentOf(t, file)
	overwrite(t, file, nil)
	n, last := openOnDisk(t, dir, deadA, s3.Archive), blocks[len(blocks)-1]
	n.setFinalWithNoBackfill(last) // A backfill could take the blocks between from their object.
	awaitContent(t, file, sound)
	eventually.Holds(t, "the walk ends", func() bool { return n.chain(chainA).markedBelow.Load() > 0 })
	expectFinal(t, n.index, true, first...)
	if blocks[logindex.SegmentHeights+1].In(n.index) {
		t.Error("the backfill has gone on")
	}
}

// The peer has just been upgraded, and has yet to link its marks. No parent link leads the new disk past the segment
// that the peer has dropped, so it can ask for those below by number alone.
func TestANewDiskWaitsForAPeerThatHasYetToLinkItsMarks(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2*logindex.SegmentHeights+10, 1), t.TempDir()
	s3, first, head := archived(t, logindex.Options{}, blocks), blocks[:logindex.SegmentHeights], blocks[len(blocks)-1]
	finalizeUnnamed(t, dir, slices.Concat(first, blocks[2*logindex.SegmentHeights:])...)
	o := logindex.Options{Unserved: chainAIsDead, Digests: digestsOf(s3.Archive)}
	peer := startNode(t, dir, o, new(fakeChain))
	var asked atomic.Int64
	fresh := startNode(t, t.TempDir(), o, new(fakeChain), peer.watched(t, func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/255/") {
			asked.Add(1)
		}
	}))
	fresh.setFinal(head)
	eventually.Holds(t, "it asks again, or gives up", func() bool { return asked.Load() > 2 || !fresh.Copying(chainA) })
	peer.setFinal(head)
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	expectOnDisk(t, fresh.index, true, first...)
}

func TestPeersDoNotWaitForEachOtherToLinkBlocksThatNeitherCan(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 10, 1)
	var nodes [2]node
	var addrs [2]latest.Value[[]string]
	for i := range nodes {
		dir := t.TempDir()
		finalizeUnnamed(t, dir, slices.Concat(blocks[:4], blocks[6:])...)
		nodes[i] = startNodeWith(t, dir, deadA, new(fakeChain), func(f *Filler) { f.peers = addrs[1-i].Load })
		addrs[i].Store([]string{nodes[i].addr})
	}
	for _, n := range nodes {
		n.setFinal(blocks[9])
	}
	eventually.Holds(t, "the copying ends", func() bool { return !nodes[0].Copying(chainA) && !nodes[1].Copying(chainA) })
}

// An earlier release took the lower object from a drill's index. An object names no parents, but the nodes do.
func TestTheBackfillIsNotLedOffTheChainByALowerObjectOfAnotherHistory(t *testing.T) {
	t.Parallel()
	blocks, s3 := archivedOnAFork(t)
	n := startArchiving(t, s3.Archive, noBackfill, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], always(1))
	if got, want := n.lowestOfRun(blocks[300]), blocks[logindex.SegmentHeights].Block; got != want {
		t.Errorf("the run ends with %+v, want %+v", got, want)
	}
}

// archivedOnAFork returns two segments, and a store whose lower object has a fork's blocks in place of theirs.
func archivedOnAFork(t *testing.T) ([]sample, *s3test.Server) {
	blocks := run(chainA, 0, 2*logindex.SegmentHeights, 1)
	mixed := append(forkOf(blocks[:logindex.SegmentHeights]), blocks[logindex.SegmentHeights:]...)
	mixed[logindex.SegmentHeights].Parent = mixed[logindex.SegmentHeights-1].Hash
	return blocks, archived(t, logindex.Options{}, mixed)
}

// lowestOfRun returns the last block that the archive gives of a segment, from one block down.
func (n node) lowestOfRun(top sample) (lowest logindex.Block) {
	n.runFromArchive(n.chain(chainA), top.ID(), top.ID().Segment().First, func(p *logindex.Packed, _ pace.Cost) bool {
		lowest = p.Block
		return true
	})
	return lowest
}

func TestWithNoHeaderTheBackfillTakesNoParentFromALowerObject(t *testing.T) {
	t.Parallel()
	blocks, s3 := archivedOnAFork(t)
	n := startArchiving(t, s3.Archive, noBackfill, new(fakeChain), blocks[len(blocks)-1], always(1))
	if got, want := n.lowestOfRun(blocks[300]), blocks[logindex.SegmentHeights+1].Block; got != want {
		t.Errorf("the run ends with %+v, want %+v", got, want)
	}
}

// It is read back, and gets its receipt, before any of its heights has a mark.
func TestAnObjectThatLacksTheBackfillsNextBlockCountsAsDamaged(t *testing.T) {
	t.Parallel()
	blocks, s3 := archivedOnAFork(t)
	n, last := openOnDisk(t, t.TempDir(), logindex.Options{}, s3.Archive), blocks[len(blocks)-1]
	n.setFinalWithNoBackfill(last) // Only the run below meets the object.
	awaitReceipt(t, s3, true)
	n.lowestOfRun(blocks[logindex.SegmentHeights-1])
	awaitReceipt(t, s3, false)
}

func TestTheBackfillReportsADamagedObjectBeforeTheBucketIsListed(t *testing.T) {
	t.Parallel()
	blocks, s3 := archivedOnAFork(t)
	unlisted := through(t, s3, func(r *http.Request) {
		if r.URL.Query().Has("prefix") {
			<-t.Context().Done()
		}
	})
	n := startArchiving(t, unlisted, noBackfill, new(fakeChain), blocks[len(blocks)-1], always(1))
	n.lowestOfRun(blocks[logindex.SegmentHeights-1])
	if damaged := n.chain(chainA).shelf.Relist(nil, 0); !damaged[0] {
		t.Error("the report was dropped")
	}
}
