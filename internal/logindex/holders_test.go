package logindex

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/test/eventually"
)

// among lists some voters as one of them sees them.
func among(count, self int) (voters []Voter) {
	for k := range count {
		voters = append(voters, Voter{Name: fmt.Sprint("validator-", k), Self: k == self})
	}
	return voters
}

// slowPast is so many segments and one block, an hour apart.
func slowPast(segments uint64) []sample {
	blocks := run(chainA, 0, segments*segmentHeights+1, 1)
	for k := range blocks {
		blocks[k].Time = 1000 + 15*blocks[k].Number
	}
	return blocks
}

// slowSegmentBytes is what one of those takes, with its marks and its seal.
const slowSegmentBytes = segmentHeights*(2*recordBytes+entryBytes+sumBytes) + sealBytes

func TestEachSegmentHasTwoHoldersAndANewVoterTakesOnlyItsShare(t *testing.T) {
	const segments = 3000
	f, shares := newFormat([32]byte{}), make([]int, 4)
	for k := range uint64(segments) {
		id, holders := segmentID{chainA, k * segmentHeights}, 0
		for self := range 4 {
			if f.othersHold(id, among(4, self)) {
				continue
			}
			holders++
			shares[self]++
			if f.othersHold(id, among(3, self)) {
				t.Fatalf("voter %d gained segment %d as another joined", self, k)
			}
		}
		if holders != 2 {
			t.Fatalf("segment %d has %d holders", k, holders)
		}
	}
	if slices.Max(shares) > segments/2*11/10 {
		t.Errorf("the shares are %v", shares)
	}
}

// expectShareOnDisk demands every block whose segment the validator is to hold.
func expectShareOnDisk(t *testing.T, x *Index, blocks []sample) {
	t.Helper()
	for _, s := range blocks {
		if !x.format.othersHold(s.id().segment(), x.listVoters()) {
			expectOnDisk(t, x, true, s)
		}
	}
}

// shareOf counts the segments that a voter of three holds.
func shareOf(self int, segments uint64) (share int64) {
	for k := range segments {
		if !newFormat([32]byte{}).othersHold(segmentID{chainA, k * segmentHeights}, among(3, self)) {
			share++
		}
	}
	return share
}

func TestSpareCopiesMakeRoomBeforeOlderSegmentsUnlessTheirChainIsDead(t *testing.T) {
	t.Parallel()
	blocks := slowPast(16)
	self := slices.IndexFunc([]int{0, 1}, func(k int) bool { return shareOf(k, 1) == 1 }) // It holds the oldest.
	o := Options{BudgetBytes: (shareOf(self, 16) + 2) * segmentHeights * (recordBytes + entryBytes + sumBytes)}
	o.Voters = func() []Voter { return among(3, self) }
	fill := func() *Index {
		x := manual(t, t.TempDir(), o)
		x.finalHeads.Store(chainA, blocks[len(blocks)-1].Number)
		for _, s := range blocks[:len(blocks)-1] {
			x.expiry.setFinal(chainA, s.Time)
			store(t, x, s)
		}
		return x
	}
	x := fill()
	expectShareOnDisk(t, x, blocks[:len(blocks)-1])
	expectOnDisk(t, x, true, blocks[len(blocks)-240:len(blocks)-1]...)
	if total := x.disk.catalog.totalBytes.Load(); total > o.BudgetBytes || len(x.disk.catalog.firsts(chainA)) == 16 {
		t.Errorf("it has %d bytes, in %v", total, x.disk.catalog.firsts(chainA))
	}
	o.Unserved = chainAIsDead
	expectOnDisk(t, fill(), true, blocks[:len(blocks)-1]...)
}

func TestANewDiskFetchesItsShareThoughTheWholeDoesNotFitAndMoreOnceAVoterHasGone(t *testing.T) {
	t.Parallel()
	blocks := slowPast(16)
	var voters, requests atomic.Int64
	voters.Store(3)
	o := Options{BudgetBytes: (shareOf(0, 16) + 2) * slowSegmentBytes, MemoryBytes: 1 << 20}
	o.Voters = func() []Voter { return among(int(voters.Load()), 0) }
	count := passing(func(*http.Request) { requests.Add(1) })
	n := startNodeWith(t, t.TempDir(), o, new(fakeChain), count, startHolder(t, blocks).addr)
	n.setFinal(blocks[len(blocks)-2])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	if err := n.index.inWriter(t.Context(), n.index.flush); err != nil || requests.Load() > 4*16 {
		t.Errorf("it took %d requests: %v", requests.Load(), err)
	}
	expectShareOnDisk(t, n.index, blocks[:len(blocks)-1])
	n.finds(t, Matches, Public, claimsOf(blocks[:len(blocks)-1])...)

	// The newest spare copy is gone, and then this validator becomes its holder.
	k := len(blocks) - 2
	for !n.index.isSpare(blocks[k].id().segment(), blocks[k].Time) {
		k -= segmentHeights
	}
	if err := n.index.inWriter(t.Context(), func() error { return n.index.disk.remove(blocks[k].id().segment()) }); err != nil {
		t.Fatal(err)
	}
	voters.Store(2)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it holds the segment", func() bool { return blocks[k].in(n.index) })
}

func TestANewDiskFillsFromTheArchiveWithTheBlocksThatTheNodesWouldGive(t *testing.T) {
	t.Parallel()
	blocks := past()[:3*segmentHeights]
	blocks[0].Parent, blocks[7].logs = [32]byte{}, 2*leafEntries+3
	s3 := archived(t, Options{}, blocks)
	n := startArchiving(t, s3.Archive, Options{}, onlyHeadersOf(blocks), blocks[len(blocks)-1], always(1))
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	for _, s := range blocks {
		if !n.isFinal(s) || n.index.Compare(s.Block, s.logHashes()) != Matches {
			t.Fatalf("block %d is not held as it should be", s.Number)
		}
	}
	if err := n.index.inWriter(t.Context(), n.index.flush); err != nil || n.index.disk.readBlock(blocks[7].id()) == nil {
		t.Errorf("a large block cannot be read back: %v", err)
	}
}

func TestTheBackfillTakesNothingFromAnObjectOfAnotherHistory(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, segmentHeights, 1)
	fork := forkOf(blocks)
	n := startReader(t, archived(t, Options{}, fork).Archive, run(chainA, 0, 300, 1))
	if n.runFromArchive(n.chain(chainA), blocks[200].id(), 0, func(*packed, cost) bool { return true }) {
		t.Error("it took the fork's blocks")
	}
}

// Both holders of the two segments between have lost them.
func TestANewDiskCopiesADeadChainsSegmentsBelowALongHole(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 3*segmentHeights+5, 1), t.TempDir()
	held := slices.Concat(blocks[200:segmentHeights], blocks[3*segmentHeights:])
	finalizeIn(t, dir, held...)
	holder := startNode(t, dir, deadA, new(fakeChain))
	holder.setFinal(held[len(held)-1])
	n := startNode(t, t.TempDir(), deadA, new(fakeChain), holder.addr)
	n.setFinal(held[len(held)-1])
	eventually.Holds(t, "it is ready", func() bool { return !n.Copying(chainA) })
	expectOnDisk(t, n.index, true, held...)
}
