package logindex

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

func TestAnOldRollbackExpiresNoNewLog(t *testing.T) {
	x, final := manual(t, t.TempDir(), Options{ExpiryWindow: time.Minute}), newSample(chainA, 5, 0, 1)
	final.Time += 3600
	store(t, x, newSample(chainA, 12, 1, 1), final)
	x.expiry.setFinal(chainA, final.Time)
	x.prune()
	expectOnDisk(t, x, true, final)
}

func TestOtherFilesPushNoLastCopyOffTheDisk(t *testing.T) {
	x, blocks := manual(t, t.TempDir(), Options{}), run(chainA, 0, 2*segmentHeights, pageEntries)
	store(t, x, blocks...)
	x.disk.capacityBytes = fullSegmentBytes / 2
	x.prune()
	offerAll(x, newSample(chainA, 2*segmentHeights, 0, pageEntries))
	expectOnDisk(t, x, true, blocks...)
}

// The chain is served, but its node has pruned the receipts. Nobody has the segment in between.
func TestANewDiskIsNotReadyWithoutWhatOnlyItsPeersHave(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2*segmentHeights+5, 1), t.TempDir()
	held := slices.Concat(blocks[200:segmentHeights], blocks[2*segmentHeights:])
	finalizeIn(t, dir, held...)
	holder := startNode(t, dir, Options{}, new(fakeChain))
	holder.setFinal(held[len(held)-1])
	eventually.Holds(t, "the holder's marks count", func() bool { return holder.isFinal(held[0]) })
	servedOnceFinal := func(f *Filler) {
		f.index.unserved = func(chain message.ChainID) bool { return !f.KnowsFinal(chain) }
	}
	n := startNodeWith(t, t.TempDir(), Options{}, new(fakeChain), servedOnceFinal, holder.addr)
	n.setFinal(held[len(held)-1])
	eventually.Holds(t, "it is ready", func() bool { return !n.Copying(chainA) })
	expectOnDisk(t, n.index, true, held...)
}

// The budget is for two thirds of the history, and two voters are left. The other has every segment.
func TestSecondCopiesMakeRoomBeforeTheOldestWhileAVoterIsBeingReplaced(t *testing.T) {
	t.Parallel()
	blocks := slowPast(8)
	ranksFirst := func(self int, s sample) bool {
		return len(newFormat([32]byte{}).rankedHigher(s.id().segment(), among(2, self))) == 0
	}
	self := slices.IndexFunc([]int{0, 1}, func(k int) bool { return ranksFirst(k, blocks[0]) })
	x := manual(t, t.TempDir(), Options{
		BudgetBytes: 7 * segmentHeights * (recordBytes + entryBytes + sumBytes),
		Voters:      func() []Voter { return among(2, self) },
		Replacing:   func() bool { return true },
	})
	store(t, x, blocks...)
	expectOnDisk(t, x, true, slices.DeleteFunc(blocks, func(s sample) bool { return !ranksFirst(self, s) })...)
}

// The other voter has yet to say what it has. That matters only for what the archive lacks.
func TestAnArchivedSegmentMakesRoomBeforeAnyVoterIsHeard(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 1)
	x.voters = func() []Voter { return []Voter{{Name: "self", Self: true}, {Name: "other", Peer: "unheard"}} }
	listAll(x, chainB)
	blocks := run(chainB, 0, 3*segmentHeights, pageEntries)
	store(t, x, blocks...)
	expectOnDisk(t, x, false, blocks[:segmentHeights]...)
}

// The node has pruned the receipts, and only the voter that is down has them.
func TestANewDiskWaitsForAVoterThatIsDown(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 20, 1), t.TempDir()
	finalizeIn(t, dir, blocks...)
	holder, other := startNode(t, dir, Options{}, new(fakeChain)), startNode(t, t.TempDir(), Options{}, new(fakeChain))
	holder.setFinal(blocks[19])
	voters := []Voter{{Name: "self", Self: true}, {Name: "other", Peer: other.addr}, {Name: "holder", Peer: holder.addr}}
	var back atomic.Int32
	n := startNodeWith(t, t.TempDir(), Options{Voters: func() []Voter { return slices.Clone(voters) }}, new(fakeChain), func(f *Filler) {
		f.peers = func() []string { return []string{other.addr, holder.addr}[:1+back.Load()] }
	})
	n.setFinal(blocks[19])
	eventually.Holds(t, "the live voter denies the block", func() bool { return n.chain(chainA).hole.Load() != nil })
	if n.ShareOf(chainA, holder.addr) != ShareAwaited {
		t.Error("it takes that for the word of all")
	}
	back.Store(1)
	eventually.Holds(t, "it has its share", func() bool { return n.ShareOf(chainA, holder.addr) == ShareHeld })
	expectOnDisk(t, n.index, true, blocks...)
}

func TestTheFillingOfAnExpiredChainEndsThoughNobodyHasABlock(t *testing.T) {
	t.Parallel()
	n, last := startNode(t, t.TempDir(), Options{ExpiryWindow: time.Minute}, new(fakeChain)), newSample(chainA, 300, 0, 1)
	n.index.expiry.setFinal(chainB, last.Time+3600)
	n.setFinal(last)
	n.Retire(chainA)
	eventually.Holds(t, "it is done", func() bool { return n.Progress()[0].Done })
}

func TestAnIndexThatFillsItsFileSystemLeavesTheArchiverRoom(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 100)
	x.disk.capacityBytes = 2 * fullSegmentBytes
	listAll(x, chainB)
	for _, b := range run(chainB, 0, 3*segmentHeights, pageEntries) {
		store(t, x, b)
		if spare, reserve := x.disk.space(); spare < reserve {
			t.Fatalf("block %d leaves %d bytes", b.Number, spare)
		}
	}
}

// Three voters had more of the chain together than one's budget. This disk is old, and has all but the last segment.
func TestADeadChainsLastSegmentIsTakenAfterTheOthers(t *testing.T) {
	t.Parallel()
	x := manual(t, t.TempDir(), Options{
		BudgetBytes: 2*fullSegmentBytes - pageBytes, Unserved: chainAIsDead, Voters: func() []Voter { return among(3, 0) },
	})
	x.finalHeads.Store(chainA, uint64(2*segmentHeights+5))
	blocks := run(chainA, 0, 2*segmentHeights+10, pageEntries)
	store(t, x, blocks...)
	expectOnDisk(t, x, true, blocks...)
}

// Only the voter that is down has the older blocks.
func TestANewDiskThatRestartsInMidCopyStillWaitsForAVoterThatIsDown(t *testing.T) {
	t.Parallel()
	blocks, dirs := run(chainA, 0, 20, 1), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	open(t, dirs[0], Options{}).Close()
	finalizeIn(t, dirs[0], blocks[10:]...)
	finalizeIn(t, dirs[2], blocks...)
	other, holder := startNode(t, dirs[1], Options{}, new(fakeChain)), startNode(t, dirs[2], Options{}, new(fakeChain))
	holder.setFinal(blocks[19])
	voters := []Voter{{Name: "self", Self: true}, {Name: "other", Peer: other.addr}, {Name: "holder", Peer: holder.addr}}
	var back atomic.Int32
	var filler atomic.Pointer[Filler]
	options := Options{
		Voters:   func() []Voter { return slices.Clone(voters) },
		Unserved: func(id message.ChainID) bool { return filler.Load() == nil || !filler.Load().KnowsFinal(id) }, // as in a validator
	}
	n := startNodeWith(t, dirs[0], options, new(fakeChain), func(f *Filler) {
		filler.Store(f)
		f.peers = func() []string { return []string{other.addr, holder.addr}[:1+back.Load()] }
	})
	n.setFinal(blocks[19])
	eventually.Holds(t, "the live voter denies a block", func() bool { return n.chain(chainA).hole.Load() != nil })
	if n.hasPeersShare(n.chain(chainA)) {
		t.Fatal("it takes that for the word of all")
	}
	back.Store(1)
	eventually.Holds(t, "the disk is no longer new", func() bool { return !n.index.disk.isNew() })
	expectOnDisk(t, n.index, true, blocks...)
}
