package fill

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

// fakeDigests stands in for the agreed log of a cluster with one chain.
type fakeDigests struct {
	mu       sync.Mutex
	digests  map[uint64]common.Hash
	noQuorum bool
	// archive is that of [withObjects].
	archive  *archive.Archive
	receipts sync.Map // by first block, to the digest
}

var clusters sync.Map

// digestsOf returns the agreed log of the validators that use a store.
func digestsOf(c config.Archive) *fakeDigests {
	d, _ := clusters.LoadOrStore(c.CredentialsFile, &fakeDigests{digests: map[uint64]common.Hash{}})
	return d.(*fakeDigests)
}

func (d *fakeDigests) Of(_ message.ChainID, first uint64) common.Hash {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.digests[first]
}

func (d *fakeDigests) Objects(message.ChainID) []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.digests))
}

func (d *fakeDigests) HasReceipt(chain message.ChainID, first uint64) bool {
	digest, _ := d.receipts.Load(first)
	return digest == d.Of(chain, first)
}

func (d *fakeDigests) SetReceipt(
	_ context.Context, _ message.ChainID, first uint64, digest common.Hash, given bool,
) error {
	if given {
		d.receipts.Store(first, digest)
	} else {
		d.receipts.CompareAndDelete(first, digest)
	}
	return nil
}

func (d *fakeDigests) Replace(_ context.Context, _ message.ChainID, first uint64, old, with common.Hash) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if held := d.digests[first]; d.noQuorum || held != old && held != with {
		return errors.New("not agreed")
	}
	if d.digests[first] = with; with == (common.Hash{}) {
		delete(d.digests, first)
	}
	return nil
}

func TestAnObjectMadeWithTheClustersKeyIsNotBelieved(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights, 1)
	fork, store := forkOf(blocks), archived(t, logindex.Options{}, blocks)
	file := store.Objects()[0]
	sound := contentOf(t, file)
	overwrite(t, file, contentOf(t, archived(t, logindex.Options{}, fork).Objects()[0]))

	// The backfill begins at a head that the chain lacks.
	n := startArchiving(t, store.Archive, logindex.Options{}, &fakeChain{blocks: blocks}, newSample(chainA, logindex.SegmentHeights, 0, 1), always(1))
	n.finds(t, logindex.Differs, Public, fork[100].Claim(0))
	n.finds(t, logindex.Matches, Public, blocks[101].Claim(0))
	eventually.Holds(t, "the object is as it was", func() bool { return bytes.Equal(contentOf(t, file), sound) })
}

func TestEveryLogOfLargeBlocksIsFoundAndNoneBeyond(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+1, 0)
	sizes := []int{archive.LeafEntries - 1, archive.LeafEntries, archive.LeafEntries + 1, 4 * archive.LeafEntries, 4*archive.LeafEntries + 1}
	for i, logs := range sizes {
		blocks[i].Logs = logs
	}
	n := startReader(t, archived(t, logindex.Options{}, blocks).Archive, blocks)
	n.finds(t, logindex.Matches, Public, claimsOf(blocks[:len(sizes)])...)
	for i, logs := range sizes {
		n.finds(t, logindex.Differs, Public, blocks[i].Claim(logs), blocks[i].Claim(logs+archive.LeafEntries))
	}
}

func TestAPageIsNoLongerBelievedOnceItsDigestIsReplaced(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+1, 1)
	store := archived(t, logindex.Options{}, blocks)
	n, digests, claim := startReader(t, store.Archive, blocks), digestsOf(store.Archive), blocks[3].Claim(0)
	n.finds(t, logindex.Matches, Public, claim)
	if err := digests.Replace(t.Context(), chainA, 0, digests.Of(chainA, 0), common.Hash{1}); err != nil {
		t.Fatal(err)
	}
	if _, _, err := n.archive.ReadPage(t.Context(), logindex.PageOf(claim.Position)); !archive.Unusable(err) || n.look(claim, Public) != logindex.Missing {
		t.Errorf("the cached page or the cached table is still believed (%v)", err)
	}
}

func TestASecondReadingIsComparedWithEveryLeaf(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+1, 0)
	blocks[3].Logs = 3 * archive.LeafEntries
	n := startReader(t, archived(t, logindex.Options{}, blocks).Archive, blocks)
	right, other := blocks[3].LogHashes(), blocks[3].LogHashes()
	other[len(other)-1][0] ^= 1
	for i, reading := range [][]common.Hash{right, other, right[:len(right)-1], nil} {
		if same, err := n.archive.HasReading(t.Context(), n.index.Format.Pack(blocks[3].Block, reading)); err != nil || same != (i == 0) {
			t.Errorf("reading %d: %v, %v", i, same, err)
		}
	}
}

func TestNothingIsWrittenWithoutAQuorum(t *testing.T) {
	t.Parallel()
	blocks, store := run(chainA, 0, logindex.SegmentHeights, 1), s3test.Start(t)
	digestsOf(store.Archive).noQuorum = true
	n := startArchiving(t, store.Archive, logindex.Options{}, &fakeChain{blocks: blocks}, blocks[255], always(0))
	eventually.Holds(t, "the failure is reported", func() bool { return n.Progress()[0].ArchiveError != nil })
	if objects := store.Objects(); len(objects) > 0 {
		t.Errorf("the bucket has %v", objects)
	}
}

func TestARetiredChainsObjectsExpireAsTheOtherChainsGoOn(t *testing.T) {
	t.Parallel()
	const window = 1000
	blocks, o := run(chainA, 0, 2*logindex.SegmentHeights+1, 1), logindex.Options{ExpiryWindow: window * time.Second}
	head, store := blocks[len(blocks)-1], archived(t, o, blocks)
	holds := func(slowest uint64, want ...uint64) {
		t.Helper()
		n := startArchiving(t, store.Archive, o, &fakeChain{}, head, always(0))
		defer n.Close()
		n.index.Expiry.SetFinal(chainB, slowest)
		n.index.Expiry.SetFinal(message.ChainIDFromUint64(7), head.Time+2*window)
		n.Retire(chainA)
		eventually.Holds(t, "just the window is left", func() bool {
			return len(store.Objects()) == len(want) && slices.Equal(digestsOf(store.Archive).Objects(chainA), want) && n.archiveIsComplete() &&
				n.Progress()[0].Done == (len(want) == 0) // Nobody has the head, which is in no object.
		})
	}
	holds(blocks[300].Time+window, 256)
	holds(head.Time + window + 1)
	holds(head.Time + window + 1) // After a restart nothing is left to show that all has expired.
}
