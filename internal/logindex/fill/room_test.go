package fill

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// withDeadA returns an index with room for so many segments. A is dead, and each chain's first four segments have digests.
func withDeadA(t *testing.T, segments int64) *logindex.Index {
	return manual(t, t.TempDir(), withObjects(4, logindex.Options{BudgetBytes: segments * fullSegmentBytes, Unserved: chainAIsDead}))
}

// makeRoom runs one round of eviction on a [manual] index, in which reading an object gives a result.
func makeRoom(t *testing.T, x *logindex.Index, reading error) {
	f := &Filler{index: x, ctx: t.Context()}
	grounds := f.evictions()
	for i := range grounds {
		if !grounds[i].byPeers {
			grounds[i].prove = func(logindex.SegmentID) error { return reading }
		}
	}
	defer background.Start(x.WriteBehind)()
	f.makeRoom(grounds)
}

func TestNeitherTheBudgetNorAFullDiskDeletesALastCopy(t *testing.T) {
	t.Parallel()
	a, b := run(chainA, 0, 3*logindex.SegmentHeights, logindex.PageEntries), run(chainB, 0, 3*logindex.SegmentHeights, logindex.PageEntries)
	for _, o := range []logindex.Options{{}, {Unserved: func(message.ChainID) bool { return true }}, withFallen(a...)} {
		o.BudgetBytes = fullSegmentBytes
		x := manual(t, t.TempDir(), o)
		x.SetFinalHead(chainB, api.Block{Number: uint64(2 * logindex.SegmentHeights)})
		store(t, x, slices.Concat(a, b)...)
		makeRoom(t, x, nil)
		x.Disk.CapacityBytes = fullSegmentBytes
		if newSample(chainB, 3*logindex.SegmentHeights, 0, logindex.PageEntries).Put(x); x.Flush() == nil {
			t.Error("a block was written to a full file system")
		}
		x.Prune()
		makeRoom(t, x, nil)
		expectOnDisk(t, x, true, slices.Concat(a, b)...)
	}
}

func TestTheBudgetEvictsTheOldestArchivedSegmentOfAnyChain(t *testing.T) {
	t.Parallel()
	dir, o := t.TempDir(), withObjects(4, logindex.Options{BudgetBytes: 4 * fullSegmentBytes})
	a, b := run(chainA, 0, 1024, logindex.PageEntries), run(chainB, 0, 1024, logindex.PageEntries)
	store(t, manual(t, dir, logindex.Options{}), a...) // The files from before a restart count too.
	x := manual(t, dir, o)
	store(t, x, b...)
	listAll(x, chainA)
	listAll(x, chainB)
	makeRoom(t, x, nil)
	expectOnDisk(t, x, false, slices.Concat(a[:512], b[:512])...)
	expectOnDisk(t, x, true, slices.Concat(a[512:], b[512:])...)

	store(t, x, newSample(chainA, 1024, 0, logindex.PageEntries), a[5])
	expectOnDisk(t, x, false, a[5]) // It would only be evicted again, at the cost of reading its object.
}

// A's object may be damaged later, and only the disks could mend it.
func TestADeadChainsArchivedSegmentOutlastsThoseOfALiveChain(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 4)
	listAll(x, chainA)
	listAll(x, chainB)
	a, b := run(chainA, 0, 300, logindex.PageEntries), run(chainB, 0, 1024, logindex.PageEntries)
	store(t, x, slices.Concat(a, b)...)
	makeRoom(t, x, nil)
	expectOnDisk(t, x, true, a...)
	expectOnDisk(t, x, false, b[0])
}

// The bucket lacks A's lowest segment, and has the next. B may die, or drop its blocks.
func TestADeadChainsArchivedSegmentMakesRoomForWhatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 2)
	listAll(x, chainA).Relist(map[uint64]bool{logindex.SegmentHeights: true, 2 * logindex.SegmentHeights: true, 3 * logindex.SegmentHeights: true}, 0)
	a, b := run(chainA, 200, 512, logindex.PageEntries), run(chainB, 2048, 2048+logindex.SegmentHeights, logindex.PageEntries)
	store(t, x, slices.Concat(a, b)...)
	makeRoom(t, x, nil)
	expectOnDisk(t, x, true, slices.Concat(a[:56], b)...)
	expectOnDisk(t, x, false, a[56:]...)
}

// A new disk copies A's blocks. What is left of the reserve is for blocks that have no other copy.
func TestALowDiskLeavesToTheArchiveWhatThatHas(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 100)
	listAll(x, chainA)
	b := run(chainB, 2048, 2048+logindex.SegmentHeights, logindex.PageEntries)
	store(t, x, b[1:]...)
	x.Disk.CapacityBytes = fullSegmentBytes * 104 / 100
	a := newSample(chainA, 5, 0, logindex.PageEntries)
	store(t, x, a, b[0])
	expectOnDisk(t, x, false, a)
	expectOnDisk(t, x, true, b...)
}

// The store does not answer, and the file system is full. The object may have been damaged since it was read.
func TestAFullFileSystemKeepsASegmentWhileItsObjectCannotBeRead(t *testing.T) {
	t.Parallel()
	for _, chain := range []message.ChainID{chainA, chainB} {
		x := withDeadA(t, 100)
		listAll(x, chain).Relist(nil, 0) // The validator has restarted, and knows only the receipt.
		blocks, next := run(chain, 0, logindex.SegmentHeights, logindex.PageEntries), run(chainB, 4096, 4098, logindex.PageEntries)
		store(t, x, blocks...)
		x.Disk.CapacityBytes = fullSegmentBytes
		makeRoom(t, x, io.ErrUnexpectedEOF)
		offerAll(x, next[0])
		expectOnDisk(t, x, true, blocks...)

		makeRoom(t, x, nil)
		store(t, x, next[1])
		expectOnDisk(t, x, true, next[1])
	}
}

// The file system has little more room than the budget, and two chains pass for dead.
func TestWhatExceedsTheBudgetLeavesRoomForTheArchiver(t *testing.T) {
	t.Parallel()
	o := logindex.Options{BudgetBytes: 1 * fullSegmentBytes, CapacityBytes: fullSegmentBytes * 3 / 2}
	o.Unserved = func(message.ChainID) bool { return true }
	x := manual(t, t.TempDir(), withObjects(4, o))
	offerAll(x, slices.Concat(run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries), run(chainB, 0, logindex.SegmentHeights, logindex.PageEntries))...)
	if spare, reserve := x.Disk.Space(); spare < reserve/2 || spare > reserve {
		t.Errorf("%d bytes are left above a reserve of %d", spare, reserve)
	}
}

// A passes for dead, and has filled each disk. Its newest blocks are only in the peer's memory.
func TestAChainThatPassesForDeadKeepsNoValidatorUnready(t *testing.T) {
	blocks, o := run(chainA, 0, 10, logindex.PageEntries), logindex.Options{CapacityBytes: 5 * (logindex.RecordBytes + logindex.PageBytes), Unserved: chainAIsDead}
	peer, dir := startNode(t, t.TempDir(), o, new(fakeChain)), t.TempDir()
	for _, s := range blocks {
		s.Put(peer.index)
	}
	store(t, manual(t, dir, o), blocks[:5]...)
	restarted := startNode(t, dir, o, new(fakeChain), peer.addr)
	eventually.Holds(t, "the files are listed", restarted.index.Disk.Catalog.IsComplete)
	restarted.setFinal(blocks[9])
	eventually.Holds(t, "the walk ends", func() bool { return restarted.chain(chainA).markedBelow.Load() > 0 })
	if time.Sleep(copyPause); restarted.Copying(chainA) {
		t.Error("it has all that is on its peer's disk, and is still copying")
	}
}
