package logindex

import (
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
)

func withFallen(samples ...sample) Options {
	return Options{Fallen: func(chain message.ChainID) iter.Seq[api.Block] {
		var blocks []api.Block
		for _, s := range samples {
			if s.Chain == chain {
				blocks = append(blocks, s.header().Block())
			}
		}
		return slices.Values(blocks)
	}}
}

// One peer has the first block. Another, which is down at first, has the second. Nobody has the third.
func TestANewDiskCopiesTheFallenBlocksThatAnyPeerHas(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 1, 4, 1)
	up, down := startNode(t, t.TempDir(), Options{}, new(fakeChain)), startNode(t, t.TempDir(), Options{}, new(fakeChain))
	blocks[0].put(up.index)
	blocks[1].put(down.index)
	var peers atomic.Pointer[[]string]
	peers.Store(new([]string))
	fresh := startNodeWith(t, t.TempDir(), withFallen(blocks...), new(fakeChain), func(f *Filler) { f.peers = func() []string { return *peers.Load() } })
	if !fresh.Uncopied(chainA) || !fresh.Lacking(chainA) {
		t.Fatal("it has heard no peer, and lacks nothing")
	}
	peers.Store(&[]string{up.addr})
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Uncopied(chainA) })
	blocks[0].expect(t, fresh.index, Matches)
	peers.Store(&[]string{up.addr, down.addr})
	eventually.Holds(t, "the second block is copied", func() bool { return blocks[1].in(fresh.index) })
}

func TestAFallenBlockThatAPeerFailsToSendKeepsNoValidatorUnreadyForEver(t *testing.T) {
	t.Parallel()
	const wait = 300 * time.Millisecond
	began := time.Now()
	fresh := startNodeWith(t, t.TempDir(), withFallen(newSample(chainA, 1, 0, 1)), new(fakeChain), func(f *Filler) { f.copyWait = wait }, failingPeer(t))
	eventually.Holds(t, "the wait ends", func() bool { return !fresh.Lacking(chainA) })
	if took := time.Since(began); took < wait {
		t.Errorf("after %v, a failure has been taken for a denial", took)
	}
}

// A has dropped its first block, and builds nothing. B fills the disk.
func TestAFallenBlockMakesRoomOnlyIfItsChainTakesMoreThanItsShare(t *testing.T) {
	t.Parallel()
	for length, want := range map[uint64]bool{20: true, 2 * segmentHeights: false} {
		a := run(chainA, 0, length, pageEntries)
		o := withFallen(a...)
		o.BudgetBytes = 3 * segmentHeights * (recordBytes + pageBytes)
		x := manual(t, t.TempDir(), o)
		store(t, x, slices.Concat(a, run(chainB, 1000, 2000, pageEntries))...)
		if _, r := x.disk.find(a[0].id()); (r != nil) != want {
			t.Errorf("of %d fallen blocks, that the first is kept is %v", length, r != nil)
		}
	}
}

// A has dropped all its blocks, and builds nothing. B then fills the disk of one validator, which is to be made a voter.
func TestAnIndexLacksAFallenBlockThatHasMadeRoom(t *testing.T) {
	if known.Bug(t, "C-unread-source", `the first fallen block is not on the disk, and it lacks nothing`) {
		return
	}
	a := run(chainA, 0, 2*segmentHeights, pageEntries)
	full := startNode(t, t.TempDir(), Options{}, new(fakeChain))
	for _, s := range a {
		s.put(full.index)
	}
	o := withFallen(a...)
	o.BudgetBytes = 3 * segmentHeights * (recordBytes + pageBytes)
	n := startNode(t, t.TempDir(), o, new(fakeChain), full.addr)
	eventually.Holds(t, "the copying ends", func() bool { return !n.Uncopied(chainA) })
	expectOnDisk(t, n.index, true, a...)
	for _, s := range run(chainB, 1000, 2000, pageEntries) {
		s.put(n.index)
		_ = n.index.save(t.Context(), s.id()) // It fails if the block was written first.
	}
	eventually.Holds(t, "it lacks nothing", func() bool { return !n.Lacking(chainA) })
	if _, r := n.index.disk.find(a[0].id()); r == nil {
		t.Error("the first fallen block is not on the disk, and it lacks nothing")
	}
}

// Two indexes have long been ready when they hear of a fall, as after a pause.
func TestAnIndexLacksBlocksThatFellAfterItWasReady(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 1, 4, 1)
	full := startNode(t, t.TempDir(), Options{}, new(fakeChain))
	for _, s := range blocks {
		s.put(full.index)
	}
	var fallen atomic.Int64
	o := Options{Fallen: func(chain message.ChainID) iter.Seq[api.Block] {
		return withFallen(blocks[:fallen.Load()]...).Fallen(chain)
	}}
	reader := startNode(t, t.TempDir(), o, new(fakeChain), full.addr)
	failing := startNode(t, t.TempDir(), o, new(fakeChain), failingPeer(t))
	eventually.Holds(t, "both are ready", func() bool { return !reader.Uncopied(chainA) && !failing.Uncopied(chainA) })
	fallen.Store(3)
	if !failing.Lacking(chainA) {
		t.Error("no peer has sent the blocks, and it lacks nothing")
	}
	eventually.Holds(t, "the copying ends", func() bool { return !reader.Lacking(chainA) })
	expectOnDisk(t, reader.index, true, blocks...)
}

func TestABlockThatIsOnlyInMemoryIsWrittenOnceItFalls(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 1, 0, 1)
	n := startNodeWith(t, t.TempDir(), withFallen(block), new(fakeChain), func(f *Filler) {
		f.index.memory.blocks.put(f.index.format.pack(block.Block, block.logHashes())) // in no queue, as after a failed write
	})
	eventually.Holds(t, "the copying ends", func() bool { return !n.Uncopied(chainA) })
	expectOnDisk(t, n.index, true, block)
}
