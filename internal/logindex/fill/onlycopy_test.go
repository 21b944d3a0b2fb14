package fill

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

// One peer has nothing. The other has lost some blocks, as in a power cut, and never had the oldest.
func TestANewDiskCopiesAllThatThePeersHaveOfADeadChain(t *testing.T) {
	blocks := run(chainA, 0, 700, 1)
	empty, full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	var held []sample
	for _, s := range blocks[300:] {
		if s.Number < 600 || s.Number > 650 {
			held = append(held, s.Put(full.index))
			full.index.MarkFinal(s.Chain, s.Number, s.Hash)
		}
	}
	fresh := startNode(t, t.TempDir(), logindex.Options{Unserved: chainAIsDead}, new(fakeChain), empty.addr, full.addr)
	if !fresh.Copying(chainA) {
		t.Fatal("it has nothing, and is not copying")
	}
	fresh.setFinal(blocks[699])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	for _, s := range held {
		if !fresh.isFinal(s) {
			t.Fatalf("the copying has ended without block %d", s.Number)
		}
	}
}

// The only peer with the logs is down as the copying ends. One block is missing there, which the backfill cannot pass.
func TestAPeerThatWasDownIsAskedForADeadChainsLogsOnceItIsBack(t *testing.T) {
	blocks := run(chainA, 0, 20, 1)
	empty, full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range blocks[:19] {
		s.Put(full.index)
		full.index.MarkFinal(s.Chain, s.Number, s.Hash)
	}
	var back atomic.Bool
	fresh := startNodeWith(t, t.TempDir(), logindex.Options{Unserved: chainAIsDead}, new(fakeChain), func(f *Filler) {
		f.peers = func() []string {
			if back.Load() {
				return []string{empty.addr, full.addr}
			}
			return []string{empty.addr}
		}
	})
	fresh.setFinal(blocks[19])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	back.Store(true)
	eventually.Holds(t, "the oldest block is copied", func() bool { return fresh.isFinal(blocks[0]) })
}

// The chain's nodes answered once, so the validator is ready. It may not take another's place until it has all that the peers have.
func TestAnIndexLacksTheLogsOfAChainThatDiesBeforeTheyAreCopied(t *testing.T) {
	var dead atomic.Bool
	fresh := startNode(t, t.TempDir(), logindex.Options{Unserved: func(message.ChainID) bool { return dead.Load() }}, new(fakeChain), pausedPeer(t))
	eventually.Holds(t, "the chain is seen to be served", fresh.chain(chainA).copied.Load)
	fresh.setFinal(newSample(chainA, 5, 0, 1))
	if dead.Store(true); fresh.Copying(chainA) || !fresh.Lacking(chainA) {
		t.Errorf("copying is %v, and lacking is %v", fresh.Copying(chainA), fresh.Lacking(chainA))
	}
}

// While the chain is served its blocks may make room, as its nodes have them. Here that happens on one validator alone.
func TestAChainThatDiesAgainIsCopiedAgain(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 20, 1)
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range blocks {
		s.Put(full.index)
		full.index.MarkFinal(s.Chain, s.Number, s.Hash)
	}
	var served atomic.Bool
	n := startNode(t, t.TempDir(), logindex.Options{Unserved: func(message.ChainID) bool { return !served.Load() }}, new(fakeChain), full.addr)
	n.setFinal(blocks[19])
	eventually.Holds(t, "the copying ends", func() bool { return !n.Lacking(chainA) })
	served.Store(true)
	eventually.Holds(t, "the chain is seen to be served", func() bool { return !n.chain(chainA).holdsAll.Load() })
	if err := n.index.Disk.Remove(blocks[0].ID().Segment()); err != nil {
		t.Fatal(err)
	}
	served.Store(false)
	eventually.Holds(t, "the copying ends again", func() bool { return !n.Lacking(chainA) })
	expectOnDisk(t, n.index, true, blocks...)
}

// A peer asks whether it may be made a voter, at a moment when this validator has missed that peer's heartbeats.
func TestAnIndexThatHearsNoPeerStillLacksWhatItHasNotCopied(t *testing.T) {
	fresh := startNode(t, t.TempDir(), logindex.Options{Unserved: chainAIsDead}, new(fakeChain))
	if fresh.setFinal(newSample(chainA, 5, 0, 1)); fresh.Copying(chainA) || !fresh.Lacking(chainA) {
		t.Errorf("copying is %v, and lacking is %v", fresh.Copying(chainA), fresh.Lacking(chainA))
	}
}

// This validator was cut off while the chain made its last blocks, and finality has stalled.
func TestBlocksThatAreLearnedOfAfterTheCopyingAreCopiedToo(t *testing.T) {
	blocks := run(chainA, 0, 5, 1)
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	var all []api.Block
	for _, s := range blocks {
		s.Put(full.index)
		all = append(all, s.Header().Block())
	}
	var known atomic.Int64
	known.Store(2)
	unfinalized := func(message.ChainID) []api.Block { return all[:known.Load()] }
	fresh := startNode(t, t.TempDir(), logindex.Options{Unserved: chainAIsDead, Unfinalized: unfinalized}, new(fakeChain), full.addr)
	fresh.setFinal(blocks[0])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Lacking(chainA) })
	known.Store(5)
	eventually.Holds(t, "the last block is copied", func() bool { return blocks[4].In(fresh.index) })
}

// agreedFor returns an agreed log that has a digest for each of the first segments.
func agreedFor(segments uint64) *fakeDigests {
	d := &fakeDigests{digests: map[uint64]common.Hash{}}
	for i := range segments {
		d.digests[i*logindex.SegmentHeights] = common.Hash{1}
	}
	return d
}

// withObjects gives an index an archive with no bucket, and digests for each chain's first segments.
func withObjects(segments uint64, o logindex.Options) logindex.Options {
	d := agreedFor(segments)
	d.archive = archive.New(archive.Options{Digests: d})
	o.Digests, o.Archive = d, d.archive
	return o
}

// listAll gives each of a chain's objects its receipt, and has them all listed.
func listAll(x *logindex.Index, chain message.ChainID) *archive.Shelf {
	s, listed := x.Digests.(*fakeDigests).archive.ShelfOf(chain), map[uint64]bool{}
	for _, first := range x.Digests.Objects(chain) {
		listed[first] = true
		x.Digests.(*fakeDigests).receipts.Store(first, x.Digests.Of(chain, first))
	}
	s.Relist(listed, 0)
	return s
}

// failingPeer is alive, and neither sends a block nor denies it.
func failingPeer(t *testing.T) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// The peer was down for long, and has not filled the gap.
func TestANewDiskCopiesADeadChainsArchivedBlocksTooThoughTheyLieBelowALongHole(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 6*logindex.SegmentHeights+10, 1)
	held := slices.Concat(blocks[200:logindex.SegmentHeights], blocks[6*logindex.SegmentHeights-20:])
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range held {
		s.Put(full.index)
		full.index.MarkFinal(s.Chain, s.Number, s.Hash)
	}
	fresh := startNode(t, t.TempDir(), withObjects(6, logindex.Options{Unserved: chainAIsDead}), new(fakeChain), full.addr)
	listAll(fresh.index, chainA)
	fresh.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	for _, s := range held {
		if !fresh.isFinal(s) {
			t.Fatalf("the copying has ended without block %d", s.Number)
		}
	}
}

// The segment has a digest, but its object may be damaged or missing. The peer that has the blocks fails for far longer than fallen blocks are waited for.
func TestArchivedBlocksThatAPeerFailsToSendAreWaitedFor(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 5, 1)
	full, failing := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), failingPeer(t)
	for _, s := range blocks {
		s.Put(full.index)
	}
	var peer atomic.Pointer[string]
	peer.Store(&failing)
	fresh := startNodeWith(t, t.TempDir(), logindex.Options{Unserved: chainAIsDead, Digests: agreedFor(1)}, new(fakeChain), func(f *Filler) {
		f.copyWait, f.peers = time.Millisecond, func() []string { return []string{*peer.Load()} }
	})
	fresh.setFinal(blocks[4])
	time.Sleep(4 * copyPause)
	if !fresh.Copying(chainA) || !fresh.Lacking(chainA) {
		t.Fatal("no block has been sent or denied, and the copying has ended")
	}
	peer.Store(&full.addr)
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	expectOnDisk(t, fresh.index, true, blocks...)
}

// The store is down, and may have been since before the digest was agreed. B has the whole disk.
func TestARefusedBlockIsLeftToTheArchiveOnlyOnceItHasItsReceipt(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 5, logindex.PageEntries), t.TempDir()
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range blocks {
		s.Put(full.index)
	}
	b := run(chainB, 2048, 2058, logindex.PageEntries)
	store(t, manual(t, dir, logindex.Options{}), b...)
	fresh := startNode(t, dir, withObjects(1, logindex.Options{CapacityBytes: folderBytes(t, dir), Unserved: chainAIsDead}), new(fakeChain), full.addr)
	eventually.Holds(t, "the files are listed", fresh.index.Disk.Catalog.IsComplete)
	fresh.index.Digests.(*fakeDigests).archive.ShelfOf(chainA)
	fresh.setFinal(blocks[4])
	eventually.Holds(t, "the walk ends", func() bool { return fresh.chain(chainA).markedBelow.Load() > 0 })
	time.Sleep(copyPause) // It would be taken for copied just after that.
	if !fresh.Copying(chainA) {
		t.Fatal("nothing is on the disk or listed, and the copying has ended")
	}
	listAll(fresh.index, chainA)
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	expectOnDisk(t, fresh.index, true, b...)
}

// Another chain fills the new disk, until its blocks expire.
func TestABlockThatTheDiskRefusedDoesNotCountAsCopied(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 5, logindex.PageEntries), t.TempDir()
	full := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	for _, s := range blocks {
		s.Put(full.index)
	}
	store(t, manual(t, dir, logindex.Options{}), run(chainB, 0, 10, logindex.PageEntries)...)
	o := logindex.Options{CapacityBytes: folderBytes(t, dir), Unserved: chainAIsDead}
	fresh := startNode(t, dir, o, new(fakeChain), full.addr)
	eventually.Holds(t, "the files are listed", fresh.index.Disk.Catalog.IsComplete)
	fresh.setFinal(blocks[4])
	eventually.Holds(t, "the walk ends", func() bool { return fresh.chain(chainA).markedBelow.Load() > 0 })
	time.Sleep(copyPause) // It would be taken for copied just after that.
	if !fresh.Copying(chainA) || !fresh.Lacking(chainA) {
		t.Fatal("nothing is on the disk, and the copying has ended")
	}
	fresh.removeSegmentOf(t, newSample(chainB, 0, 0, 0))
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	expectOnDisk(t, fresh.index, true, blocks...)
}

// watched returns a second address of a node, at which see is shown each request.
func (n node) watched(t *testing.T, see func(*http.Request)) string {
	inner, outer, listener := http.NewServeMux(), http.NewServeMux(), listen(t)
	n.Register(inner)
	outer.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		see(r)
		inner.ServeHTTP(w, r)
	})
	go func() { _ = n.transport.Serve(t.Context(), listener, outer) }()
	return listener.Addr().String()
}

// A validator is unready for as long as these questions take.
func TestAPeerIsAskedOnceForEachBlockThatItLacks(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	empty := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)).watched(t, func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/7/") {
			asked.Add(1)
		}
	})
	fresh := startNode(t, t.TempDir(), deadA, new(fakeChain), empty)
	fresh.setFinal(newSample(chainA, 9, 0, 1))
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	if asked.Load() != 1 {
		t.Errorf("it was asked %d times", asked.Load())
	}
}
