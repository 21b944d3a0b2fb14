package fill

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/test/eventually"
)

// slowPast is so many segments and one block, an hour apart.
func slowPast(segments uint64) []sample {
	blocks := run(chainA, 0, segments*logindex.SegmentHeights+1, 1)
	for k := range blocks {
		blocks[k].Time = 1000 + 15*blocks[k].Number
	}
	return blocks
}

// slowSegmentBytes is what one of those takes, with its marks and its seal.
const slowSegmentBytes = logindex.SegmentHeights*(2*logindex.RecordBytes+logindex.EntryBytes+logindex.SumBytes) + logindex.SealBytes

// expectShareOnDisk demands every block whose segment the validator is to hold.
func expectShareOnDisk(t *testing.T, x *logindex.Index, blocks []sample) {
	t.Helper()
	for _, s := range blocks {
		if !x.Format.OthersHold(s.ID().Segment(), x.ListVoters()) {
			expectOnDisk(t, x, true, s)
		}
	}
}

// shareOf counts the segments that a voter of three holds.
func shareOf(self int, segments uint64) (share int64) {
	for k := range segments {
		if !logindex.NewFormat([32]byte{}).OthersHold(logindex.SegmentID{Chain: chainA, First: k * logindex.SegmentHeights}, among(3, self)) {
			share++
		}
	}
	return share
}

func TestANewDiskFetchesItsShareThoughTheWholeDoesNotFitAndMoreOnceAVoterHasGone(t *testing.T) {
	t.Parallel()
	blocks := slowPast(16)
	var voters, requests atomic.Int64
	voters.Store(3)
	o := logindex.Options{BudgetBytes: (shareOf(0, 16) + 2) * slowSegmentBytes, MemoryBytes: 1 << 20}
	o.Voters = func() []logindex.Voter { return among(int(voters.Load()), 0) }
	count := passing(func(*http.Request) { requests.Add(1) })
	n := startNodeWith(t, t.TempDir(), o, new(fakeChain), count, startHolder(t, blocks).addr)
	n.setFinal(blocks[len(blocks)-2])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	if err := n.index.InWriter(t.Context(), n.index.Flush); err != nil || requests.Load() > 4*16 {
		t.Errorf("it took %d requests: %v", requests.Load(), err)
	}
	expectShareOnDisk(t, n.index, blocks[:len(blocks)-1])
	n.finds(t, logindex.Matches, Public, claimsOf(blocks[:len(blocks)-1])...)

	// The newest spare copy is gone, and then this validator becomes its holder.
	k := len(blocks) - 2
	for !n.index.IsSpare(blocks[k].ID().Segment(), blocks[k].Time) {
		k -= logindex.SegmentHeights
	}
	if err := n.index.InWriter(t.Context(), func() error { return n.index.Disk.Remove(blocks[k].ID().Segment()) }); err != nil {
		t.Fatal(err)
	}
	voters.Store(2)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it holds the segment", func() bool { return blocks[k].In(n.index) })
}

func TestANewDiskFillsFromTheArchiveWithTheBlocksThatTheNodesWouldGive(t *testing.T) {
	t.Parallel()
	blocks := past()[:3*logindex.SegmentHeights]
	blocks[0].Parent, blocks[7].Logs = [32]byte{}, 2*archive.LeafEntries+3
	s3 := archived(t, logindex.Options{}, blocks)
	n := startArchiving(t, s3.Archive, logindex.Options{}, onlyHeadersOf(blocks), blocks[len(blocks)-1], always(1))
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	for _, s := range blocks {
		if !n.isFinal(s) || n.index.Compare(s.Block, s.LogHashes()) != logindex.Matches {
			t.Fatalf("block %d is not held as it should be", s.Number)
		}
	}
	if err := n.index.InWriter(t.Context(), n.index.Flush); err != nil || n.index.Disk.ReadBlock(blocks[7].ID()) == nil {
		t.Errorf("a large block cannot be read back: %v", err)
	}
}

func TestTheBackfillTakesNothingFromAnObjectOfAnotherHistory(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights, 1)
	fork := forkOf(blocks)
	n := startReader(t, archived(t, logindex.Options{}, fork).Archive, run(chainA, 0, 300, 1))
	if n.runFromArchive(n.chain(chainA), blocks[200].ID(), 0, func(*logindex.Packed, pace.Cost) bool { return true }) {
		t.Error("it took the fork's blocks")
	}
}

// Both holders of the two segments between have lost them.
func TestANewDiskCopiesADeadChainsSegmentsBelowALongHole(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 3*logindex.SegmentHeights+5, 1), t.TempDir()
	held := slices.Concat(blocks[200:logindex.SegmentHeights], blocks[3*logindex.SegmentHeights:])
	finalizeIn(t, dir, held...)
	holder := startNode(t, dir, deadA, new(fakeChain))
	holder.setFinal(held[len(held)-1])
	n := startNode(t, t.TempDir(), deadA, new(fakeChain), holder.addr)
	n.setFinal(held[len(held)-1])
	eventually.Holds(t, "it is ready", func() bool { return !n.Copying(chainA) })
	expectOnDisk(t, n.index, true, held...)
}
