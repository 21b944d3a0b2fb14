package fill

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

// fakeBlocks stands in for the agreed log of a cluster with one chain.
type fakeBlocks struct {
	mu      sync.Mutex
	digests map[api.Block]common.Hash
	finals  map[api.Block]bool
	// replacing, unless nil, is called before each change.
	replacing func()
}

func (*fakeBlocks) Allowed() bool { return true }

func (*fakeBlocks) IsFinalHeight(message.ChainID, uint64) bool { return false }

func (d *fakeBlocks) Of(_ message.ChainID, b api.Block) (common.Hash, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.digests[b], d.finals[b]
}

func (d *fakeBlocks) Between(_ message.ChainID, first, end uint64) (blocks []api.Block) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for b := range d.digests {
		if first <= b.Number && b.Number < end {
			blocks = append(blocks, b)
		}
	}
	slices.SortFunc(blocks, func(a, b api.Block) int { return int(a.Number) - int(b.Number) })
	return blocks
}

func (d *fakeBlocks) Replace(_ context.Context, _ message.ChainID, b api.Block, old, with common.Hash, final bool) error {
	if d.replacing != nil {
		d.replacing()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.digests[b]; held != old && held != with {
		return errors.New("not agreed")
	}
	d.digests[b], d.finals[b] = with, d.finals[b] || final
	return nil
}

func (d *fakeBlocks) Forget(_ context.Context, chain message.ChainID, first, end uint64) error {
	for _, b := range d.Between(chain, first, end) {
		d.mu.Lock()
		delete(d.digests, b)
		d.mu.Unlock()
	}
	return nil
}

// fullDisks is a cluster whose disks take nothing, and whose nodes serve nothing.
type fullDisks struct {
	t      *testing.T
	store  *s3test.Server
	blocks *fakeBlocks
}

func newFullDisks(t *testing.T) fullDisks {
	t.Parallel()
	return fullDisks{t, s3test.Start(t), &fakeBlocks{digests: map[api.Block]common.Hash{}, finals: map[api.Block]bool{}}}
}

func (c fullDisks) start(peers ...string) node {
	return c.startWith(logindex.Options{CapacityBytes: 1}, peers...)
}

func (c fullDisks) startWith(o logindex.Options, peers ...string) node {
	o = usingStore(c.t, c.store.Archive, o, archive.Options{Blocks: c.blocks, Rank: always(0)})
	return startNode(c.t, c.t.TempDir(), o, new(fakeChain), peers...)
}

func (n node) awaitSingles(t *testing.T) {
	t.Helper()
	_ = n.index.InWriter(t.Context(), n.index.Flush) // The disk may be full.
	eventually.Holds(t, "no block waits for the store", func() bool { return n.archive.SinglesWaiting() == 0 })
}

func TestABlockThatNoDiskTakesIsArchivedThoughItsValidatorStopsAtOnce(t *testing.T) {
	c, block := newFullDisks(t), newSample(chainA, 5, 0, 3*logindex.PageEntries)
	writer := c.start()
	block.Put(writer.index)
	writer.Close()
	c.start().await(t, block)
}

func TestABlockThatAPeersDiskHasTakenIsNotArchivedSingly(t *testing.T) {
	c, blocks := newFullDisks(t), run(chainA, 5, 7, 1)
	roomy := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	blocks[0].Put(roomy.index)
	voters := func() []logindex.Voter { return []logindex.Voter{{Self: true}, {Name: "roomy", Peer: roomy.addr}} }
	n := c.startWith(logindex.Options{CapacityBytes: 1, Voters: voters}, roomy.addr)
	blocks[0].Put(n.index)
	blocks[1].Put(n.index)
	n.awaitSingles(t)
	if got := c.blocks.Between(chainA, 0, 10); len(got) != 1 || got[0].Number != 6 || len(c.store.Singles()) != 1 {
		t.Errorf("it has archived %v, as %v", got, c.store.Singles())
	}
}

func TestABlockThatLeavesMemoryBeforeASlowDiskTakesItIsArchivedSingly(t *testing.T) {
	c, blocks := newFullDisks(t), run(chainA, 0, 10, 1000)
	n, stalled, resume := c.startWith(logindex.Options{MemoryBytes: 50_000}), make(chan struct{}), make(chan struct{})
	go func() { _ = n.index.InWriter(t.Context(), func() error { close(stalled); <-resume; return nil }) }()
	<-stalled
	for _, s := range blocks {
		s.Put(n.index)
	}
	close(resume)
	n.awaitSingles(t)
	c.start().await(t, blocks[0])
}

// Whoever has a backup can make an object whose sums are right.
func TestASingleBlockIsBelievedOnlyWithItsAgreedDigest(t *testing.T) {
	c, block := newFullDisks(t), newSample(chainA, 5, 0, 3)
	writer := c.start()
	block.Put(writer.index)
	writer.awaitSingles(t)
	madeUp, _ := archive.EncodeSingle(writer.index.Format, writer.index.Format.Pack(block.Block, make([]common.Hash, 3)))
	if err := os.WriteFile(c.store.Singles()[0], madeUp, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := c.start().fromSingle(t.Context(), block.ID()); !errors.Is(err, logindex.ErrDamaged) {
		t.Errorf("reading it gives %v", err)
	}
}

func TestACorrectionTakesThePlaceOfAWrongReadingThatIsArchivedOrOnItsWay(t *testing.T) {
	for name, onItsWay := range map[string]bool{"archived": false, "on its way": true} {
		t.Run(name, func(t *testing.T) {
			c, block := newFullDisks(t), newSample(chainA, 5, 0, 3)
			n := c.start()
			correct := sync.OnceFunc(func() { n.Correct(block.Block, block.LogHashes()) })
			if onItsWay {
				c.blocks.replacing = correct
			}
			put(n.index, block.Block, make([]common.Hash, 3))
			n.awaitSingles(t)
			correct()
			n.awaitSingles(t)
			c.start().await(t, block)
		})
	}
}

func TestASecondReadingByAValidatorWithRoomCorrectsASingleBlock(t *testing.T) {
	c, block := newFullDisks(t), newSample(chainA, 5, 0, 3)
	full, roomy := c.start(), c.startWith(logindex.Options{})
	put(full.index, block.Block, make([]common.Hash, 3))
	full.awaitSingles(t)
	roomy.Correct(block.Block, block.LogHashes())
	roomy.awaitSingles(t)
	c.start().await(t, block)
}

// The second validator has the blocks only from their own objects, and no room to assemble the segment's.
func TestAFullDiskArchivesASegmentFromItsSingleBlocksAndThenDeletesThose(t *testing.T) {
	c, blocks := newFullDisks(t), run(chainA, 0, logindex.SegmentHeights+2, 2*archive.LeafEntries)
	writer := c.start()
	for _, s := range blocks {
		s.Put(writer.index)
	}
	writer.awaitSingles(t)
	writer.Close()
	n := c.start()
	n.setFinal(blocks[len(blocks)-1])
	awaitReceipt(t, c.store, true)
	eventually.Holds(t, "only the blocks above the segment are left", func() bool {
		n.chain(chainA).shelf.WakeWriter()
		return len(c.store.Singles()) == 2 && len(c.blocks.Between(chainA, 0, 1000)) == 2
	})
	startReader(t, c.store.Archive, blocks).finds(t, logindex.Matches, Public, claimsOf(blocks[:logindex.SegmentHeights])...)
}
