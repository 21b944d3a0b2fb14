package logindex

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

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

// startOnDisk starts a validator that has a folder and a store, but no node of A. It scrubs often.
func startOnDisk(t *testing.T, dir string, o Options, s3 *s3test.Server, head sample) node {
	n := openOnDisk(t, dir, o, s3.Archive)
	n.setFinal(head)
	return n
}

func openOnDisk(t *testing.T, dir string, o Options, c config.Archive) node {
	b, err := bucket.Open(&c)
	if err != nil {
		t.Fatal(err)
	}
	o.Digests = digestsOf(c)
	return startNodeWith(t, dir, o, new(fakeChain), func(f *Filler) {
		f.scrubInterval = 100 * time.Millisecond
		f.UseArchive(ArchiveOptions{Bucket: b, Rank: always(0)})
	})
}

// fillWithB writes a little more than a segment of B.
func (n node) fillWithB(t *testing.T) {
	for _, s := range run(chainB, 2048, 2048+segmentHeights+10, pageEntries) {
		if err := n.index.save(t.Context(), s.put(n.index).id()); err != nil {
			t.Fatal(err)
		}
	}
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
	x.digests.(*fakeDigests).receipts.Clear()
	a := run(chainA, 0, segmentHeights, pageEntries)
	store(t, x, slices.Concat(a, run(chainB, 2048, 2048+2*segmentHeights, pageEntries))...)
	expectOnDisk(t, x, true, a...)
}

// The objects have no receipts, like those of de916af3. Nobody has the blocks, to write them again.
func TestOnlyAnObjectThatIsSoundToItsLastByteGetsAReceipt(t *testing.T) {
	t.Parallel()
	blocks := past()
	blocks[3].logs = 3*leafEntries + 1
	s3 := archived(t, Options{}, blocks)
	digests, files := digestsOf(s3.Archive), s3.Objects()
	digests.receipts.Clear()
	flipBitOf(t, files[1], int64(len(contentOf(t, files[1]))-1))
	overwrite(t, files[2], contentOf(t, files[2])[:5*tableBytes])
	startOnDisk(t, t.TempDir(), Options{}, s3, blocks[len(blocks)-1])
	awaitReceipt(t, s3, true) // It is read last.
	if digests.HasReceipt(chainA, segmentHeights) || digests.HasReceipt(chainA, 2*segmentHeights) {
		t.Error("a damaged object has a receipt")
	}
}

// A is dead, and its object is damaged after it got its receipt. The disk lacks a block, so it cannot be written again.
func TestTheLastSoundCopyDoesNotMakeRoomOnTheStrengthOfADamagedObject(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, segmentHeights, pageEntries), t.TempDir()
	s3, last := archived(t, Options{}, blocks), blocks[len(blocks)-1]
	store(t, manual(t, dir, Options{}), blocks[1:]...)
	n := openOnDisk(t, dir, Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, s3.Archive)
	n.index.horizon.Store(last.Time + 1) // Or the backfill could take the lacking block from the object while that is sound.
	n.setFinal(last)
	awaitReceipt(t, s3, true)
	flipBitOf(t, s3.Objects()[0], tableBytes+leafHeadBytes)
	awaitReceipt(t, s3, false)
	expectOnDisk(t, n.index, false, blocks[0])
	n.fillWithB(t)
	expectOnDisk(t, n.index, true, last)
}

// A is dead, and no check reads either block.
func TestADamagedObjectAndADamagedDiskMendEachOther(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, segmentHeights, pageEntries+3), t.TempDir()
	s3, x := archived(t, Options{}, blocks), manual(t, dir, Options{})
	store(t, x, blocks...)
	damagePages(t, x, blocks[9], 0, 1)
	file := s3.Objects()[0]
	sound := contentOf(t, file)
	flipBitOf(t, file, tableBytes+leafHeadBytes)
	startOnDisk(t, dir, deadA, s3, blocks[len(blocks)-1])
	awaitContent(t, file, sound)
	awaitReceipt(t, s3, true)
	if !blocks[9].wholeIn(dir) {
		t.Error("the disk is still damaged")
	}
}

// Release de916af3 took a drill's blocks from its index, and had their digest agreed.
func TestAnObjectOfAnotherHistoryIsWrittenAgainThoughItsDigestIsAgreed(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, segmentHeights, 1), t.TempDir()
	right, s3 := archived(t, Options{}, blocks), archived(t, Options{}, forkOf(blocks))
	digestsOf(s3.Archive).receipts.Clear()
	finalizeUnnamed(t, dir, blocks...)
	startOnDisk(t, dir, Options{}, s3, blocks[len(blocks)-1])
	awaitContent(t, s3.Objects()[0], contentOf(t, right.Objects()[0]))
}

// A is dead, and its object has a receipt. The store then says that the whole bucket is gone, which is no outage.
func TestTheLastCopyDoesNotMakeRoomOnceTheBucketIsDeleted(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, segmentHeights, pageEntries), t.TempDir()
	s3, last := archived(t, Options{}, blocks), blocks[len(blocks)-1]
	store(t, manual(t, dir, Options{}), blocks...)
	reader := startOnDisk(t, t.TempDir(), Options{}, s3, last)
	awaitReceipt(t, s3, true)
	reader.Close()
	if err := os.RemoveAll(filepath.Dir(s3.Folder())); err != nil {
		t.Fatal(err)
	}
	n := startOnDisk(t, dir, Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, s3, last)
	eventually.Holds(t, "the listing fails", func() bool { return n.chain(chainA).shelf.status.Load().err != nil })
	if n.index.archived(segmentID{chainA, 0}) {
		t.Error("the segment still counts as archived")
	}
	n.fillWithB(t)
	expectOnDisk(t, n.index, true, last)
}

// A is dead. Its object is damaged between two daily readings, and the disk then needs room.
func TestADeadChainsSegmentMakesRoomOnlyIfItsObjectIsStillSound(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{true, false} {
		blocks, dir := run(chainA, 0, segmentHeights, pageEntries), t.TempDir()
		s3, last := archived(t, Options{}, blocks), blocks[len(blocks)-1]
		reader := startOnDisk(t, t.TempDir(), Options{}, s3, last)
		awaitReceipt(t, s3, true)
		reader.Close()
		if damaged {
			flipBitOf(t, s3.Objects()[0], tableBytes+leafHeadBytes)
		}
		store(t, manual(t, dir, Options{}), blocks...)
		// With no finalized head, it makes no regular reading.
		n := openOnDisk(t, dir, Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, s3.Archive)
		eventually.Holds(t, "the files are listed", n.index.disk.catalog.complete.Load)
		n.fillWithB(t)
		expectOnDisk(t, n.index, damaged, last)
	}
}

func TestADeadChainsSegmentOutlastsTheBudgetWhileItsObjectCannotBeRead(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, segmentHeights, pageEntries), t.TempDir()
	s3, last := archived(t, Options{}, blocks), blocks[len(blocks)-1]
	reader := startOnDisk(t, t.TempDir(), Options{}, s3, last)
	awaitReceipt(t, s3, true)
	reader.Close()
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(down.Close)
	behind := s3.Archive
	behind.Endpoint = down.URL
	store(t, manual(t, dir, Options{}), blocks...)
	n := openOnDisk(t, dir, Options{BudgetBytes: 2 * fullSegmentBytes, Unserved: chainAIsDead}, behind)
	eventually.Holds(t, "the files are listed", n.index.disk.catalog.complete.Load)
	n.fillWithB(t)
	expectOnDisk(t, n.index, true, last)
}

// The store lists the object, but for a while a proxy's page comes in its place.
func TestAProxysPageGetsNoReceipt(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, segmentHeights, 1), t.TempDir()
	s3 := archived(t, Options{}, blocks)
	store(t, manual(t, dir, Options{}), blocks...)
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
	blocks, dir := run(chainA, 0, 2*minBatch*segmentHeights, 1), t.TempDir()
	s3 := archived(t, Options{}, blocks[:segmentHeights])
	store(t, manual(t, dir, Options{}), blocks[:segmentHeights]...)
	file := s3.Objects()[0]
	sound := contentOf(t, file)
	flipBitOf(t, file, tableBytes+leafHeadBytes)
	n := startOnDisk(t, dir, deadA, s3, blocks[len(blocks)-1])
	n.index.MarkFinal(chainA, segmentHeights-1, blocks[segmentHeights-1].Hash)
	awaitContent(t, file, sound)
}
