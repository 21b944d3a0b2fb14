package fill

import (
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

func withFallen(samples ...sample) logindex.Options {
	return logindex.Options{Fallen: func(chain message.ChainID) iter.Seq[api.Block] {
		var blocks []api.Block
		for _, s := range samples {
			if s.Chain == chain {
				blocks = append(blocks, s.Header().Block())
			}
		}
		return slices.Values(blocks)
	}}
}

// One peer has the first block. Another, which is down at first, has the second. Nobody has the third.
func TestANewDiskCopiesTheFallenBlocksThatAnyPeerHas(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 1, 4, 1)
	up, down := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	blocks[0].Put(up.index)
	blocks[1].Put(down.index)
	var peers atomic.Pointer[[]string]
	peers.Store(new([]string))
	fresh := startNodeWith(t, t.TempDir(), withFallen(blocks...), new(fakeChain), func(f *Filler) { f.peers = func() []string { return *peers.Load() } })
	if !fresh.Uncopied(chainA) || !fresh.Lacking(chainA) {
		t.Fatal("it has heard no peer, and lacks nothing")
	}
	peers.Store(&[]string{up.addr})
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Uncopied(chainA) })
	blocks[0].Expect(t, fresh.index, logindex.Matches)
	peers.Store(&[]string{up.addr, down.addr})
	eventually.Holds(t, "the second block is copied", func() bool { return blocks[1].In(fresh.index) })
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

// A has dropped all its blocks, and builds nothing. B then fills the disk of one validator, which is to be made a voter.
func TestAFallenBlockOutlastsTheBudget(t *testing.T) {
	a := run(chainA, 0, 2*logindex.SegmentHeights, logindex.PageEntries)
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range a {
		s.Put(full.index)
	}
	o := withFallen(a...)
	o.BudgetBytes = 3 * logindex.SegmentHeights * (logindex.RecordBytes + logindex.PageBytes)
	n := startNode(t, t.TempDir(), o, new(fakeChain), full.addr)
	eventually.Holds(t, "the copying ends", func() bool { return !n.Uncopied(chainA) })
	expectOnDisk(t, n.index, true, a...)
	for _, s := range run(chainB, 1000, 2000, logindex.PageEntries) {
		s.Put(n.index)
		_ = n.index.Save(t.Context(), s.ID()) // It fails if the block was written first.
	}
	eventually.Holds(t, "it lacks nothing", func() bool { return !n.Lacking(chainA) })
	if !n.index.Disk.Has(a[0].ID()) {
		t.Error("the first fallen block is not on the disk, and it lacks nothing")
	}
}

// Two indexes have long been ready when they hear of a fall, as after a pause.
func TestAnIndexLacksBlocksThatFellAfterItWasReady(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 1, 4, 1)
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range blocks {
		s.Put(full.index)
	}
	var fallen atomic.Int64
	o := logindex.Options{Fallen: func(chain message.ChainID) iter.Seq[api.Block] {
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
		err := f.index.InWriter(t.Context(), func() error {
			f.index.Disk.CapacityBytes = 1
			defer func() { f.index.Disk.CapacityBytes = 0 }()
			block.Put(f.index)
			return f.index.Flush()
		})
		if err == nil {
			t.Fatal("the full disk took the block")
		}
	})
	eventually.Holds(t, "the copying ends", func() bool { return !n.Uncopied(chainA) })
	expectOnDisk(t, n.index, true, block)
}
