package fill

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

// startOnDisk starts a validator that has a folder and a store, but no node of A. It scrubs often.
func startOnDisk(t *testing.T, dir string, o logindex.Options, s3 *s3test.Server, head sample) node {
	n := openOnDisk(t, dir, o, s3.Archive)
	n.setFinal(head)
	return n
}

func openOnDisk(t *testing.T, dir string, o logindex.Options, c config.Archive) node {
	o = usingStore(t, c, o, archive.Options{Rank: always(0)})
	return startFiller(t, dir, o, Options{scrubInterval: 100 * time.Millisecond}, new(fakeChain), func(*Filler) {})
}

// fillWithB writes a little more than a segment of B, and makes what room it can.
func (n node) fillWithB(t *testing.T) {
	for _, s := range run(chainB, 2048, 2048+logindex.SegmentHeights+10, logindex.PageEntries) {
		if err := n.index.Save(t.Context(), s.Put(n.index).ID()); err != nil {
			t.Fatal(err)
		}
	}
	n.makeRoom(n.evictions())
}

func awaitReceipt(t *testing.T, s3 *s3test.Server, want bool) {
	t.Helper()
	eventually.Holds(t, "the receipt is given or withdrawn", func() bool {
		return digestsOf(s3.Archive).HasReceipt(chainA, 0) == want
	})
}

func awaitContent(t *testing.T, file string, want []byte) {
	t.Helper()
	eventually.Holds(t, "the object is written again", func() bool {
		content, _ := os.ReadFile(file) // It may be missing.
		return bytes.Equal(content, want)
	})
}

func TestAnObjectThatIsOnlyListedMakesNoRoom(t *testing.T) {
	t.Parallel()
	x := withDeadA(t, 2)
	listAll(x, chainA)
	x.Digests.(*fakeDigests).receipts.Clear()
	a := run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries)
	store(t, x, slices.Concat(a, run(chainB, 2048, 2048+2*logindex.SegmentHeights, logindex.PageEntries))...)
	makeRoom(t, x, nil)
	expectOnDisk(t, x, true, a...)
}

// The objects have no receipts, like those of de916af3. Nobody has the blocks, to write them again.
func TestOnlyAnObjectThatIsSoundToItsLastByteGetsAReceipt(t *testing.T) {
	t.Parallel()
	blocks := past()
	blocks[3].Logs = 3*archive.LeafEntries + 1
	s3 := archived(t, logindex.Options{}, blocks)
	digests, files := digestsOf(s3.Archive), s3.Objects()
	digests.receipts.Clear()
	flipBitOf(t, files[1], int64(len(contentOf(t, files[1]))-1))
	overwrite(t, files[2], contentOf(t, files[2])[:5*archive.TableBytes])
	startOnDisk(t, t.TempDir(), logindex.Options{}, s3, blocks[len(blocks)-1])
	awaitReceipt(t, s3, true) // It is read last.
	if digests.HasReceipt(chainA, logindex.SegmentHeights) || digests.HasReceipt(chainA, 2*logindex.SegmentHeights) {
		t.Error("a damaged object has a receipt")
	}
}

// A is dead, and its object is damaged after it got its receipt. The disk lacks a block, so it cannot be written again.
func TestTheLastSoundCopyDoesNotMakeRoomOnTheStrengthOfADamagedObject(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries), t.TempDir()
	s3, last := archived(t, logindex.Options{}, blocks), blocks[len(blocks)-1]
	store(t, manual(t, dir, logindex.Options{}), blocks[1:]...)
	n := openOnDisk(t, dir, logindex.Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, s3.Archive)
	n.setFinalWithNoBackfill(last) // A backfill could take the lacking block from the object while that is sound.
	awaitReceipt(t, s3, true)
	flipBitOf(t, s3.Objects()[0], archive.TableBytes+archive.LeafHeadBytes)
	awaitReceipt(t, s3, false)
	expectOnDisk(t, n.index, false, blocks[0])
	n.fillWithB(t)
	expectOnDisk(t, n.index, true, last)
}

// A is dead, and no check reads either block.
func TestADamagedObjectAndADamagedDiskMendEachOther(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries+3), t.TempDir()
	s3, x := archived(t, logindex.Options{}, blocks), manual(t, dir, logindex.Options{})
	store(t, x, blocks...)
	damagePages(t, x, blocks[9], 0, 1)
	file := s3.Objects()[0]
	sound := contentOf(t, file)
	flipBitOf(t, file, archive.TableBytes+archive.LeafHeadBytes)
	startOnDisk(t, dir, deadA, s3, blocks[len(blocks)-1])
	awaitContent(t, file, sound)
	awaitReceipt(t, s3, true)
	if !blocks[9].WholeIn(dir) {
		t.Error("the disk is still damaged")
	}
}

// Release de916af3 took a drill's blocks from its index, and had their digest agreed.
func TestAnObjectOfAnotherHistoryIsWrittenAgainThoughItsDigestIsAgreed(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, logindex.SegmentHeights, 1), t.TempDir()
	right, s3 := archived(t, logindex.Options{}, blocks), archived(t, logindex.Options{}, forkOf(blocks))
	digestsOf(s3.Archive).receipts.Clear()
	finalizeUnnamed(t, dir, blocks...)
	startOnDisk(t, dir, logindex.Options{}, s3, blocks[len(blocks)-1])
	awaitContent(t, s3.Objects()[0], contentOf(t, right.Objects()[0]))
}

// A is dead, and its object has a receipt. The store then says that the whole bucket is gone, which is no outage.
func TestTheLastCopyDoesNotMakeRoomOnceTheBucketIsDeleted(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries), t.TempDir()
	s3, last := archived(t, logindex.Options{}, blocks), blocks[len(blocks)-1]
	store(t, manual(t, dir, logindex.Options{}), blocks...)
	reader := startOnDisk(t, t.TempDir(), logindex.Options{}, s3, last)
	awaitReceipt(t, s3, true)
	reader.Close()
	if err := os.RemoveAll(filepath.Dir(s3.Folder())); err != nil {
		t.Fatal(err)
	}
	n := startOnDisk(t, dir, logindex.Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, s3, last)
	eventually.Holds(t, "the listing fails", func() bool { return n.chain(chainA).shelf.LastStatus().Err != nil })
	if n.index.Archived(logindex.SegmentOf(chainA, 0)) {
		t.Error("the segment still counts as archived")
	}
	n.fillWithB(t)
	expectOnDisk(t, n.index, true, last)
}

// The object is damaged after its receipt, and the disk then needs room. A node may have pruned the blocks.
func TestASegmentMakesRoomOnlyIfItsObjectIsStillSound(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ damaged, dead bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		blocks, dir := run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries), t.TempDir()
		s3, last := archived(t, logindex.Options{}, blocks), blocks[len(blocks)-1]
		reader := startOnDisk(t, t.TempDir(), logindex.Options{}, s3, last)
		awaitReceipt(t, s3, true)
		reader.Close()
		if c.damaged {
			flipBitOf(t, s3.Objects()[0], archive.TableBytes+archive.LeafHeadBytes)
		}
		store(t, manual(t, dir, logindex.Options{}), blocks...)
		// With no finalized head, it makes no regular reading.
		o := logindex.Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: func(message.ChainID) bool { return c.dead }}
		n := openOnDisk(t, dir, o, s3.Archive)
		eventually.Holds(t, "the files are listed", n.index.Disk.Catalog.IsComplete)
		n.fillWithB(t)
		if c.damaged {
			expectOnDisk(t, n.index, true, last)
			continue
		}
		eventually.Holds(t, "the segment makes room", func() bool { return !n.index.Disk.Has(last.ID()) })
	}
}

func TestADeadChainsSegmentOutlastsTheBudgetWhileItsObjectCannotBeRead(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, logindex.SegmentHeights, logindex.PageEntries), t.TempDir()
	s3, last := archived(t, logindex.Options{}, blocks), blocks[len(blocks)-1]
	reader := startOnDisk(t, t.TempDir(), logindex.Options{}, s3, last)
	awaitReceipt(t, s3, true)
	reader.Close()
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(down.Close)
	behind := s3.Archive
	behind.Endpoint = down.URL
	store(t, manual(t, dir, logindex.Options{}), blocks...)
	n := openOnDisk(t, dir, logindex.Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, behind)
	eventually.Holds(t, "the files are listed", n.index.Disk.Catalog.IsComplete)
	n.fillWithB(t)
	expectOnDisk(t, n.index, true, last)
}

// The store lists the object, but for a while a proxy's page comes in its place.
func TestAProxysPageGetsNoReceipt(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, logindex.SegmentHeights, 1), t.TempDir()
	s3 := archived(t, logindex.Options{}, blocks)
	store(t, manual(t, dir, logindex.Options{}), blocks...)
	target, _ := url.Parse(s3.Archive.Endpoint)
	var pages atomic.Int64
	var mended atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.RawQuery == "" && !mended.Load() {
			pages.Add(1)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = w.Write([]byte("<html>Please sign in</html>"))
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	behind := s3.Archive
	behind.Endpoint = proxy.URL
	digestsOf(behind).receipts.Clear()
	openOnDisk(t, dir, deadA, behind).setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it has asked again", func() bool { return pages.Load() > 1 })
	if digestsOf(behind).HasReceipt(chainA, 0) {
		t.Error("the page has a receipt")
	}
	mended.Store(true)
	awaitReceipt(t, s3, true)
}

// A is dead, and nobody has the blocks of its newer segments. Those are more than a round attempts.
func TestADamagedObjectIsWrittenAgainThoughNewerOnesCannotBe(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2*archive.MinBatch*logindex.SegmentHeights, 1), t.TempDir()
	s3 := archived(t, logindex.Options{}, blocks[:logindex.SegmentHeights])
	store(t, manual(t, dir, logindex.Options{}), blocks[:logindex.SegmentHeights]...)
	file := s3.Objects()[0]
	sound := contentOf(t, file)
	flipBitOf(t, file, archive.TableBytes+archive.LeafHeadBytes)
	n := startOnDisk(t, dir, deadA, s3, blocks[len(blocks)-1])
	n.index.MarkFinal(chainA, logindex.SegmentHeights-1, blocks[logindex.SegmentHeights-1].Hash)
	awaitContent(t, file, sound)
}
