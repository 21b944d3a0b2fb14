package fill

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// The chain is served, but its node has pruned the receipts. Nobody has the segment in between.
func TestANewDiskIsNotReadyWithoutWhatOnlyItsPeersHave(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2*logindex.SegmentHeights+5, 1), t.TempDir()
	held := slices.Concat(blocks[200:logindex.SegmentHeights], blocks[2*logindex.SegmentHeights:])
	finalizeIn(t, dir, held...)
	holder := startNode(t, dir, logindex.Options{}, new(fakeChain))
	holder.setFinal(held[len(held)-1])
	eventually.Holds(t, "the holder's marks count", func() bool { return holder.isFinal(held[0]) })
	n := startServedOnceFinal(t, logindex.Options{}, holder.addr)
	n.setFinal(held[len(held)-1])
	eventually.Holds(t, "it is ready", func() bool { return !n.Copying(chainA) })
	expectOnDisk(t, n.index, true, held...)
}

// The other voter has yet to say what it has. That matters only for what the archive lacks.
func TestAnArchivedSegmentMakesRoomBeforeAnyVoterIsHeard(t *testing.T) {
	t.Parallel()
	voters := func() []logindex.Voter {
		return []logindex.Voter{{Name: "self", Self: true}, {Name: "other", Peer: "unheard"}}
	}
	x := manual(t, t.TempDir(), withObjects(4, logindex.Options{BudgetBytes: fullSegmentBytes, Unserved: chainAIsDead, Voters: voters}))
	listAll(x, chainB)
	blocks := run(chainB, 0, 3*logindex.SegmentHeights, logindex.PageEntries)
	store(t, x, blocks...)
	makeRoom(t, x, nil)
	expectOnDisk(t, x, false, blocks[:logindex.SegmentHeights]...)
}

// The node has pruned the receipts, and only the voter that is down has them.
func TestANewDiskWaitsForAVoterThatIsDown(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 20, 1), t.TempDir()
	finalizeIn(t, dir, blocks...)
	holder, other := startNode(t, dir, logindex.Options{}, new(fakeChain)), startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	holder.setFinal(blocks[19])
	voters := []logindex.Voter{{Name: "self", Self: true}, {Name: "other", Peer: other.addr}, {Name: "holder", Peer: holder.addr}}
	var back atomic.Int32
	n := startNodeWith(t, t.TempDir(), logindex.Options{Voters: func() []logindex.Voter { return slices.Clone(voters) }}, new(fakeChain), func(f *Filler) {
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
	n, last := startNode(t, t.TempDir(), logindex.Options{ExpiryWindow: time.Minute}, new(fakeChain)), newSample(chainA, 300, 0, 1)
	n.index.Expiry.SetFinal(chainB, last.Time+3600)
	n.setFinal(last)
	n.Retire(chainA)
	eventually.Holds(t, "it is done", func() bool { return n.Progress()[0].Done })
}

func TestAnIndexThatFillsItsFileSystemLeavesTheArchiverRoom(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 100)
	x.Disk.CapacityBytes = 2 * fullSegmentBytes
	listAll(x, chainB)
	for _, b := range run(chainB, 0, 3*logindex.SegmentHeights, logindex.PageEntries) {
		store(t, x, b)
		makeRoom(t, x, nil)
		if spare, reserve := x.Disk.Space(); spare < reserve {
			t.Fatalf("block %d leaves %d bytes", b.Number, spare)
		}
	}
}

// Only the voter that is down has the older blocks.
func TestANewDiskThatRestartsInMidCopyStillWaitsForAVoterThatIsDown(t *testing.T) {
	t.Parallel()
	blocks, dirs := run(chainA, 0, 20, 1), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	_, stop := open(t, dirs[0], logindex.Options{})
	stop()
	finalizeIn(t, dirs[0], blocks[10:]...)
	finalizeIn(t, dirs[2], blocks...)
	other, holder := startNode(t, dirs[1], logindex.Options{}, new(fakeChain)), startNode(t, dirs[2], logindex.Options{}, new(fakeChain))
	holder.setFinal(blocks[19])
	voters := []logindex.Voter{{Name: "self", Self: true}, {Name: "other", Peer: other.addr}, {Name: "holder", Peer: holder.addr}}
	var back atomic.Int32
	var filler atomic.Pointer[Filler]
	options := logindex.Options{
		Voters:   func() []logindex.Voter { return slices.Clone(voters) },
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
	eventually.Holds(t, "the disk is no longer new", func() bool { return !n.index.Disk.IsNew() })
	expectOnDisk(t, n.index, true, blocks...)
}

// startServedOnceFinal starts a node whose chain is unserved until its finalized head is known, as a validator's is.
func startServedOnceFinal(t *testing.T, o logindex.Options, peers ...string) node {
	var filler atomic.Pointer[Filler]
	o.Unserved = func(chain message.ChainID) bool { return filler.Load() == nil || !filler.Load().KnowsFinal(chain) }
	return startNodeWith(t, t.TempDir(), o, new(fakeChain), filler.Store, peers...)
}
