package fill

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

var _ Source = (*ethrpc.Chain)(nil)

// fakeChain serves a run of blocks from number 0.
type fakeChain struct {
	blocks []sample
	// Requests for logs below this number never return.
	hangsBelow uint64
	logsAsked  atomic.Int64
}

func (c *fakeChain) Header(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	for _, s := range c.blocks {
		if s.Hash == hash {
			return s.Header(), nil
		}
	}
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

func (c *fakeChain) FinalHeader(_ context.Context, number uint64, _ api.Block) (ethrpc.Header, error) {
	if number >= uint64(len(c.blocks)) {
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return c.blocks[number].Header(), nil
}

func (c *fakeChain) Ancestors(ctx context.Context, of ethrpc.Header, n int) (headers []ethrpc.Header, err error) {
	for ; len(headers) < n; headers = append(headers, of) {
		if of, err = c.Header(ctx, of.Parent); err != nil {
			break
		}
	}
	return headers, err
}

func (c *fakeChain) Logs(ctx context.Context, h ethrpc.Header) (*ethrpc.Logs, error) {
	c.logsAsked.Add(1)
	if h.Number < c.hangsBelow {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &ethrpc.Logs{Hashes: c.blocks[h.Number].LogHashes()}, nil
}

// node is an index and its filler, listening on loopback.
type node struct {
	*Filler
	addr string
	// Close stops the filler. The index goes on.
	Close func()
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// pausedPeer accepts connections, and never answers.
func pausedPeer(t testing.TB) string { return listen(t).Addr().String() }

func startNode(t testing.TB, dir string, o logindex.Options, chain *fakeChain, peers ...string) node {
	return startNodeWith(t, dir, o, chain, func(*Filler) {}, peers...)
}

func startNodeWith(t testing.TB, dir string, o logindex.Options, chain *fakeChain, prepare func(*Filler), peers ...string) node {
	return startFiller(t, dir, o, Options{}, chain, prepare, peers...)
}

func startFiller(t testing.TB, dir string, o logindex.Options, with Options, chain *fakeChain, prepare func(*Filler), peers ...string) node {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	with.Index, _ = open(t, dir, o)
	if a, _ := o.Archive.(*archive.Archive); a != nil && a.Bucket != nil {
		with.Archive = a
	}
	with.Transport, with.Peers = transport, func() []string { return peers }
	f := New(with)
	prepare(f)
	f.AddChain(chainA, chain, nil)
	mux, listener := http.NewServeMux(), listen(t)
	f.Register(mux)
	go func() { _ = transport.Serve(t.Context(), listener, mux) }()
	stop := background.Start(f.Run)
	t.Cleanup(stop)
	return node{f, listener.Addr().String(), stop}
}

// await repeats Want until the block is held, and then checks all of it.
func (n node) await(t testing.TB, s sample) {
	t.Helper()
	eventually.Holds(t, "the block arrives", func() bool { n.Want(s.Chain, s.Number, s.Hash); return s.In(n.index) })
	s.Expect(t, n.index, logindex.Matches)
}

func (n node) setFinal(s sample) { n.SetFinal(s.Chain, s.Header().Block(), s.Time) }

// setFinalWithNoBackfill is the first setFinal, and leaves the backfill nothing to walk.
func (n node) setFinalWithNoBackfill(s sample) {
	c := n.chain(s.Chain)
	c.backfill.mu.Lock()
	c.backfill.started, c.backfill.final, c.backfill.finalTime = true, s.Header().Block(), s.Time
	c.backfill.mu.Unlock()
	n.setFinal(s)
	n.index.SetFinalHead(s.Chain, s.Header().Block())
	c.shelf.WakeWriter()
}

func (n node) isFinal(s sample) bool {
	hash, _ := n.index.Final(s.Chain, s.Number)
	return hash == s.Hash && s.In(n.index)
}

func TestShareReachesPeersPastAPausedOne(t *testing.T) {
	a, b := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}), startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{})
	paused := pausedPeer(t)
	sender := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}, paused, a.addr, b.addr)
	for _, s := range run(chainA, 0, 2*maxPushesPerPeer, 70) {
		_ = sender.Share(s.Block, &ethrpc.Logs{Hashes: s.LogHashes()})
		s.Expect(t, sender.index, logindex.Matches)
		eventually.Holds(t, "the peers have the block", func() bool { return s.In(a.index) && s.In(b.index) })
		s.Expect(t, b.index, logindex.Matches)
	}
	sender.mu.Lock()
	defer sender.mu.Unlock()
	if waiting := sender.pushing[paused]; waiting > maxPushesPerPeer {
		t.Errorf("%d pushes wait for the paused peer", waiting)
	}
}

func TestWantFindsThePeerThatHasTheBlock(t *testing.T) {
	dir, block := t.TempDir(), newSample(chainA, 5, 0, 1000)
	store(t, manual(t, dir, logindex.Options{}), block)
	holder, empty := startNode(t, dir, logindex.Options{}, &fakeChain{}), startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{})
	startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}, pausedPeer(t), empty.addr, holder.addr).await(t, block)
}

func TestWantFallsBackToTheChainOnce(t *testing.T) {
	chain := &fakeChain{blocks: run(chainA, 0, 6, 50)}
	stranger := startNode(t, t.TempDir(), logindex.Options{Key: [32]byte{9}}, &fakeChain{})
	put(stranger.index, chain.blocks[5].Block, make([]common.Hash, 50))
	n := startNode(t, t.TempDir(), logindex.Options{}, chain, stranger.addr, pausedPeer(t))
	for range 1000 {
		n.Want(chainA, 5, chain.blocks[5].Hash)
	}
	n.await(t, chain.blocks[5])
	if asked := chain.logsAsked.Load(); asked != 1 {
		t.Errorf("the chain was asked %d times", asked)
	}
}

func TestFetchRefusesABlockAtAnotherNumber(t *testing.T) {
	chain := &fakeChain{blocks: run(chainA, 0, 6, 1)}
	n := startNode(t, t.TempDir(), logindex.Options{}, chain)
	if _, err := n.fetch(t.Context(), n.chain(chainA), "test", logindex.BlockAt(chainA, 4, chain.blocks[5].Hash), nil); err == nil {
		t.Error("block 5 was taken for block 4")
	}
}

func TestWantFinalLearnsTheHash(t *testing.T) {
	blocks, short := run(chainA, 0, 100, 3), logindex.Options{ExpiryWindow: time.Second} // so that no backfill reaches them
	holder := startNode(t, t.TempDir(), short, &fakeChain{})
	newSample(chainA, 20, 1, 3).Put(holder.index)
	newSample(chainA, 10, 1, 3).Put(holder.index)
	holder.index.MarkFinal(chainA, 20, blocks[20].Put(holder.index).Hash)

	n := startNode(t, t.TempDir(), short, &fakeChain{blocks: blocks[:15]}, holder.addr)
	n.setFinal(blocks[99])
	for _, s := range []sample{blocks[20], blocks[10]} { // one from the peer, one from the chain
		n.finds(t, logindex.Matches, Public, s.Claim(0))
		if hash, _ := n.index.FinalAt(s.Claim(0).Position); hash != s.Hash {
			t.Errorf("block %d has another hash", s.Number)
		}
		s.Expect(t, n.index, logindex.Matches)
	}
}

func TestAFloodForOldBlocksIsBoundedAndStarvesNoNewOne(t *testing.T) {
	chain := &fakeChain{blocks: run(chainA, 0, 2002, 1), hangsBelow: 1990}
	n := startNode(t, t.TempDir(), logindex.Options{ExpiryWindow: time.Second}, chain) // the backfill stops after two blocks
	n.setFinal(chain.blocks[2000])
	for number := range uint64(100_000) {
		n.WantFinal(message.Position{ChainID: chainA, BlockNumber: number}, Public)
	}
	n.await(t, chain.blocks[2001])
	eventually.Holds(t, "the consumed block arrives", func() bool {
		n.WantFinal(chain.blocks[1995].Claim(0).Position, Digest)
		return n.isFinal(chain.blocks[1995])
	})
	old := n.chain(chainA).lanes[public]
	old.mu.Lock()
	defer old.mu.Unlock()
	if old.admitted != maxLaneRequests {
		t.Errorf("%d requests for old blocks are waiting", old.admitted)
	}
	if asked := chain.logsAsked.Load(); asked > int64(old.parallel)+4 {
		t.Errorf("the chain was asked %d times", asked)
	}
}

func TestBackfillCoversTheWindowAndLaterGaps(t *testing.T) {
	chain, o := &fakeChain{blocks: run(chainA, 0, 400, 3)}, logindex.Options{ExpiryWindow: 200 * time.Second}
	first := startNode(t, t.TempDir(), o, chain)
	first.setFinal(chain.blocks[200])
	eventually.Holds(t, "the backfill ends", func() bool { return first.Progress()[0].Done })
	if got, want := first.Progress()[0], (Progress{chainA, 99, chain.blocks[99].Time, chain.blocks[99].Time, 1, true, nil}); got != want || chain.blocks[98].In(first.index) {
		t.Errorf("progress %+v, want %+v", got, want)
	}
	for _, s := range chain.blocks[201:] { // more heads than there may be gaps
		if s.Number%2 == 0 {
			first.setFinal(s)
		}
	}
	second := startNode(t, t.TempDir(), o, &fakeChain{}, first.addr)
	second.setFinal(chain.blocks[398])
	for _, s := range chain.blocks[298:399] {
		eventually.Holds(t, "both have the window", func() bool { return first.isFinal(s) && second.isFinal(s) })
		s.Expect(t, second.index, logindex.Matches)
	}
}

func TestFilledBackSaysHowFarTheWalkHasCome(t *testing.T) {
	chain := &fakeChain{blocks: run(chainA, 0, 100, 3), hangsBelow: 50}
	n := startNode(t, t.TempDir(), logindex.Options{}, chain)
	if n.FilledBack(chainA, 0, 0) {
		t.Error("filled before it has a final head")
	}
	n.setFinal(chain.blocks[99])
	span := time.Duration(chain.blocks[99].Time-chain.blocks[50].Time) * time.Second
	eventually.Holds(t, "the walk reaches block 50", func() bool { return n.FilledBack(chainA, span, 0) })
	if n.FilledBack(chainA, span+time.Second, 48) || !n.FilledBack(chainA, time.Hour, 49) {
		t.Error("block 49 should be the first that is missing")
	}
}

func TestTheBudgetEndsNoBackfillOfBlocksThatNoArchiveHas(t *testing.T) {
	blocks := run(chainA, 0, 6*logindex.SegmentHeights, 1)
	holder := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{})
	for _, s := range blocks {
		s.Put(holder.index)
	}
	const segmentBytes = logindex.SegmentHeights*(2*logindex.RecordBytes+logindex.EntryBytes+logindex.SumBytes) + logindex.SealBytes
	n := startNode(t, t.TempDir(), logindex.Options{BudgetBytes: segmentBytes * 3 / 2, MemoryBytes: 200_000}, &fakeChain{}, holder.addr)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	if err := n.index.InWriter(t.Context(), n.index.Flush); err != nil {
		t.Fatal(err)
	}
	expectOnDisk(t, n.index, true, blocks...)
}
