package logindex

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

// past is three segments and a bit. Its blocks have no logs, part of a page, whole pages, or more.
func past() []sample {
	blocks := run(chainA, 0, 3*segmentHeights+10, 0)
	for i := range blocks {
		blocks[i].logs = []int{1, 0, pageEntries, 2*pageEntries + 5}[i%4]
	}
	return blocks
}

func always(rank int) func(uint64) int { return func(uint64) int { return rank } }

// startArchiving starts a validator with an empty disk and no peers, for which head is final.
func startArchiving(t *testing.T, c config.Archive, o Options, chain *fakeChain, head sample, rank func(uint64) int, peers ...string) node {
	b, err := bucket.Open(&c)
	if err != nil {
		t.Fatal(err)
	}
	o.Digests = digestsOf(c)
	n := startNodeWith(t, t.TempDir(), o, chain, func(f *Filler) { f.UseArchive(ArchiveOptions{Bucket: b, Rank: rank}) }, peers...)
	n.setFinal(head)
	return n
}

func (n node) awaitArchive(t *testing.T) {
	t.Helper()
	eventually.Holds(t, "the archive is complete", n.archiveIsComplete)
}

func (n node) archiveIsComplete() bool { return n.chain(chainA).shelf.status.Load().complete }

// archived returns a store that holds the blocks, and nobody who writes to it.
func archived(t *testing.T, o Options, blocks []sample) *s3test.Server {
	store := s3test.Start(t)
	writer := startArchiving(t, store.Archive, o, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], always(0))
	writer.awaitArchive(t)
	writer.Close()
	return store
}

// startReader starts a validator whose chain has nothing to give, and so whose only source is the archive.
func startReader(t *testing.T, c config.Archive, blocks []sample) node {
	return startArchiving(t, c, Options{}, &fakeChain{}, blocks[len(blocks)-1], always(1))
}

// onlyHeadersOf returns a chain that gives no logs. The backfill needs a header to go from one object to the next.
func onlyHeadersOf(blocks []sample) *fakeChain {
	return &fakeChain{blocks: blocks, hangsBelow: uint64(len(blocks))}
}

// look compares a claim as a check or a digest does.
func (n node) look(claim message.Claim, asker Asker) Result {
	hash, _ := n.index.FinalAt(claim.Position)
	result := n.index.Match(hash, claim)
	if result == Missing {
		n.WantFinal(claim.Position, asker)
	}
	return result
}

// finds looks until each claim has a result, and demands the one wanted.
func (n node) finds(t *testing.T, want Result, asker Asker, claims ...message.Claim) {
	t.Helper()
	left := slices.Clone(claims)
	eventually.Holds(t, "every claim is decided", func() bool {
		left = slices.DeleteFunc(left, func(claim message.Claim) bool {
			got := n.look(claim, asker)
			if got != Missing && got != want {
				t.Fatalf("block %d, log %d: %v, want %v", claim.BlockNumber, claim.LogIndex, got, want)
			}
			return got == want
		})
		return len(left) == 0
	})
}

func claimsOf(blocks []sample) (claims []message.Claim) {
	for _, s := range blocks {
		for i := range s.logs {
			claims = append(claims, s.claim(i))
		}
	}
	return claims
}

// through returns a way to the store on which each request first passes a function.
func through(t *testing.T, store *s3test.Server, pass func(*http.Request)) config.Archive {
	target, err := url.Parse(store.Archive.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		pass(r)
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	c := store.Archive
	c.Endpoint = front.URL
	return c
}

func readsPage(r *http.Request) bool {
	span := r.Header.Get("Range")
	return span != "" && !strings.HasPrefix(span, "bytes=0-")
}

func contentOf(t *testing.T, file string) []byte {
	t.Helper()
	content, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func overwrite(t *testing.T, file string, content []byte) {
	t.Helper()
	if err := os.WriteFile(file, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAnEmptyValidatorAnswersFromTheArchiveAlone(t *testing.T) {
	t.Parallel()
	blocks := past()
	s3, nodes := archived(t, Options{}, blocks), onlyHeadersOf(blocks[:3*segmentHeights])
	n := startArchiving(t, s3.Archive, Options{}, nodes, blocks[len(blocks)-1], always(1))
	n.finds(t, Matches, Public, claimsOf(blocks[:3*segmentHeights])...)

	wrongTime, wrongPlace := blocks[3].claim(40), blocks[3].claim(40)
	wrongTime.Timestamp++
	wrongPlace.LogIndex++
	n.finds(t, Differs, Public, wrongTime, wrongPlace, newSample(chainA, 3, 1, 9).claim(0),
		blocks[1].claim(0), blocks[2].claim(pageEntries), blocks[3].claim(2*pageEntries+5), blocks[3].claim(1<<32-1))
	if got := n.index.Match(common.Hash{1}, blocks[3].claim(0)); got != Missing {
		t.Errorf("the final block was taken for another: %v", got)
	}
	n.awaitArchive(t)
	if n.Progress()[0].Done {
		t.Error("it is done without the blocks above the archive")
	}
	for _, s := range blocks[3*segmentHeights:] {
		s.put(n.index)
	}
	n.chain(chainA).backfill.wake.Send()
	eventually.Holds(t, "the disk has its share too", func() bool { return n.Progress()[0].Done })
	if p := n.Progress()[0]; p.Number != 0 || p.Since != blocks[0].Time {
		t.Errorf("progress %+v", p)
	}

	// Only the backfill needs those headers.
	startReader(t, s3.Archive, blocks).finds(t, Matches, Public, claimsOf(blocks[:3*segmentHeights])...)
}

func TestALookupIsOneSmallReadAndWakesThoseWhoWait(t *testing.T) {
	t.Parallel()
	blocks := past()
	var reads atomic.Int64
	n := startReader(t, through(t, archived(t, Options{}, blocks), func(r *http.Request) {
		if readsPage(r) {
			reads.Add(1)
		}
	}), blocks)
	if !n.WantFinal(blocks[303].claim(40).Position, Public) || n.WantFinal(blocks[770].claim(0).Position, Public) {
		t.Error("only the archived block's page should be expected soon")
	}
	for {
		changed := n.index.Changed()
		if n.look(blocks[303].claim(40), Public) == Matches {
			break
		}
		<-changed
	}
	n.finds(t, Matches, Digest, blocks[303].claim(41))
	if got := reads.Load(); got != 1 {
		t.Errorf("%d pages were read", got)
	}
}

// The store answers no read of a page until it has hundreds at once.
func TestABlocksOldMessagesAreFetchedSideBySide(t *testing.T) {
	t.Parallel()
	const together = 300
	blocks, enough := past(), make(chan struct{})
	answer := sync.OnceFunc(func() { close(enough) })
	var waiting atomic.Int64
	n := startReader(t, through(t, archived(t, Options{}, blocks), func(r *http.Request) {
		if !readsPage(r) {
			return
		}
		defer waiting.Add(-1)
		if waiting.Add(1) == together {
			answer()
		}
		select {
		case <-enough:
		case <-r.Context().Done():
		}
	}), blocks)
	n.finds(t, Matches, Digest, claimsOf(blocks[:3*segmentHeights])...)
}

// The store never answers for the segment that the flood asks about.
func TestAFloodOfForgedOldChecksIsBoundedAndStarvesNobodyElse(t *testing.T) {
	t.Parallel()
	blocks := past()
	n := startReader(t, through(t, archived(t, Options{}, blocks), func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "256") {
			<-r.Context().Done()
		}
	}), blocks)
	for i := range 100_000 {
		n.look(blocks[256+i%256].claim(i), Public)
	}
	flooded := n.index.archive.lanes[public]
	flooded.mu.Lock()
	admitted := flooded.admitted
	flooded.mu.Unlock()
	if admitted > maxPageRequests || admitted < parallelPages {
		t.Errorf("%d requests are waiting", admitted)
	}
	// One request must do: if it shared the flood's lane, it would be turned away.
	for asker, s := range map[Asker]sample{Digest: blocks[3], Keyed(common.Hash{1}): blocks[7], Keyed(common.Hash{2}): blocks[11]} {
		n.look(s.claim(0), asker)
		eventually.Holds(t, "the page arrives", func() bool { return n.index.Match(s.Hash, s.claim(0)) == Matches })
	}
}

func TestWritersShareTheWorkAndARestartResumesIt(t *testing.T) {
	t.Parallel()
	blocks, store := past(), s3test.Start(t)
	var writes atomic.Int64
	counted := through(t, store, func(r *http.Request) {
		if r.Method == http.MethodPut {
			writes.Add(1)
		}
	})
	first := startArchiving(t, counted, Options{}, &fakeChain{blocks: blocks, hangsBelow: 500}, blocks[len(blocks)-1], always(0))
	eventually.Holds(t, "the newest segment is written", func() bool { return len(store.Objects()) == 1 })
	first.Close()

	var writers []node
	for place := range uint64(2) {
		rank := func(ticket uint64) int { return int((ticket + place) % 2) }
		writers = append(writers, startArchiving(t, counted, Options{}, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], rank))
	}
	for _, n := range writers {
		n.awaitArchive(t)
	}
	if got := writes.Load(); got != 3 {
		t.Errorf("3 segments took %d writes", got)
	}
}

// Each write waits for the other writer's, so both write every segment.
func TestTwoWritersAtOnceDoNoHarm(t *testing.T) {
	t.Parallel()
	blocks, store, meeting := past()[:segmentHeights], s3test.Start(t), make(chan struct{})
	both := through(t, store, func(r *http.Request) {
		if r.Method == http.MethodPut {
			select {
			case meeting <- struct{}{}:
			case <-meeting:
			}
		}
	})
	a := startArchiving(t, both, Options{}, &fakeChain{blocks: blocks}, blocks[255], always(0))
	b := startArchiving(t, both, Options{}, &fakeChain{blocks: blocks}, blocks[255], always(0))
	a.awaitArchive(t)
	b.awaitArchive(t)
	if !bytes.Equal(contentOf(t, store.Objects()[0]), contentOf(t, archived(t, Options{}, blocks).Objects()[0])) {
		t.Error("the object is not what one writer makes")
	}
}

func TestWhatHasExpiredIsDeletedOrNeverWritten(t *testing.T) {
	t.Parallel()
	blocks, store := run(chainA, 0, 6*segmentHeights, 1), s3test.Start(t)
	n := startArchiving(t, store.Archive, Options{ExpiryWindow: 600 * time.Second}, &fakeChain{blocks: blocks}, blocks[811], always(0))
	holds := func(want ...uint64) {
		t.Helper()
		eventually.Holds(t, "the bucket and the agreed log have just the window", func() bool {
			return slices.Equal(digestsOf(store.Archive).Objects(chainA), want) && slices.EqualFunc(store.Objects(), want, func(file string, first uint64) bool {
				return strings.HasSuffix(file, n.index.format.objectName(segmentID{chainA, first}))
			})
		})
	}
	holds(256, 512) // block 511 is exactly as old as the window
	n.awaitArchive(t)
	n.setFinal(blocks[1279])
	holds(768, 1024)

	// No node can say how old this object is.
	n.Close()
	overwrite(t, strings.TrimSuffix(store.Objects()[0], "768")+"000", []byte("junk"))
	n = startArchiving(t, store.Archive, Options{ExpiryWindow: 600 * time.Second}, &fakeChain{}, blocks[1400], always(0))
	holds(1024)
}

func TestNoChangeToAnObjectGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	blocks := past()
	blocks[255].logs, blocks[511].logs = 2*leafEntries+5, 2*leafEntries+5
	store := archived(t, Options{}, blocks)
	file, other := store.Objects()[0], contentOf(t, store.Objects()[1])
	sound, stranger := contentOf(t, file), contentOf(t, archived(t, Options{Key: [32]byte{1}}, blocks).Objects()[0])
	a := startReader(t, store.Archive, blocks).index.archive
	// The highest block comes first, and has three leaves.
	read := func(content []byte) error {
		overwrite(t, file, content)
		a.tables.Purge()
		_, _, err := a.readPage(t.Context(), pageOf(blocks[255].claim(0).Position))
		return err
	}
	refuses := func(what string, content []byte) {
		t.Helper()
		if err := read(content); !unusable(err) {
			t.Fatalf("%s: the read gave %v", what, err)
		}
	}
	_, leafBytes := locateLeaf(uint32(blocks[255].logs), 0)
	end := tableBytes + int(leafBytes)
	if err := read(sound[:end]); err != nil {
		t.Fatalf("the table and the leaf alone: %v", err)
	}
	for at := range end {
		refuses("a flipped bit", flip(sound[:end], at))
	}
	withLeaf := func(leaf []byte) []byte { return slices.Concat(sound[:tableBytes], leaf[:leafBytes], sound[end:]) }
	refuses("another segment", other)
	refuses("another cluster's", stranger)
	refuses("another segment's leaf", withLeaf(other[tableBytes:]))
	refuses("the block's next leaf", withLeaf(sound[end:]))
	refuses("cut in the leaf", sound[:tableBytes+10])
	refuses("cut before the leaf", sound[:tableBytes])
	refuses("empty", nil)
}

func TestADamagedSwappedOrDeletedObjectIsWrittenAgain(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 5*segmentHeights, 1)
	store := archived(t, Options{}, blocks)
	files := store.Objects()
	var sound [][]byte
	for _, file := range files {
		sound = append(sound, contentOf(t, file))
	}
	// The chain serves the archiver, but not the backfill, which begins at a head that the chain lacks.
	n := startArchiving(t, store.Archive, Options{}, &fakeChain{blocks: blocks}, newSample(chainA, 5*segmentHeights, 0, 1), always(2))
	n.awaitArchive(t)
	overwrite(t, files[1], flip(sound[1], len(sound[1])-1))
	overwrite(t, files[2], sound[3])
	if err := os.Remove(files[3]); err != nil {
		t.Fatal(err)
	}
	n.finds(t, Matches, Public, blocks[256].claim(0), blocks[600].claim(0), blocks[900].claim(0))
	eventually.Holds(t, "the objects are as they were", func() bool {
		return slices.EqualFunc(files, sound, func(file string, want []byte) bool {
			got, _ := os.ReadFile(file)
			return bytes.Equal(got, want)
		})
	})
}

func TestWhileTheStoreIsDownTheChainServesAndNothingIsLost(t *testing.T) {
	t.Parallel()
	blocks, store := past(), s3test.Start(t)
	store.Kill()
	n := startArchiving(t, store.Archive, Options{}, &fakeChain{blocks: blocks}, newSample(chainA, 900, 0, 1), always(0))
	n.finds(t, Matches, Public, blocks[3].claim(0))
	eventually.Holds(t, "the failure is reported", func() bool { return n.Progress()[0].ArchiveError != nil })
	if n.WantFinal(blocks[7].claim(0).Position, Public) {
		t.Error("a page is expected soon from a dead store")
	}
	store.Restart()
	n.awaitArchive(t)
	if err := n.Progress()[0].ArchiveError; err != nil || len(store.Objects()) != 3 {
		t.Errorf("%d objects, and the error %v", len(store.Objects()), err)
	}
}

func TestASecondReadingCorrectsTheArchive(t *testing.T) {
	t.Parallel()
	blocks, store := past()[:segmentHeights+1], s3test.Start(t)
	wrong, head := blocks[3], blocks[segmentHeights]
	writer := startArchiving(t, store.Archive, Options{}, &fakeChain{}, blocks[0], always(0))
	_ = writer.Share(wrong.Block, ethrpc.LogsOf(wrong.misread()))
	for _, s := range blocks {
		writer.index.MarkFinal(chainA, s.Number, s.put(writer.index).Hash)
	}
	writer.setFinal(head)
	eventually.Holds(t, "the segment is written", func() bool { return len(store.Objects()) == 1 })
	writer.Close()

	other := startReader(t, store.Archive, blocks)
	other.finds(t, Differs, Public, wrong.claim(0))
	n := startArchiving(t, store.Archive, Options{}, &fakeChain{blocks: blocks[:segmentHeights]}, head, always(1), other.addr)
	n.Correct(wrong.Block, wrong.logHashes())
	sound := contentOf(t, archived(t, Options{}, blocks).Objects()[0])
	eventually.Holds(t, "the archive and the peer have the right reading", func() bool {
		return bytes.Equal(contentOf(t, store.Objects()[0]), sound) && other.look(wrong.claim(0), Public) == Matches
	})
}

// The archive's last page of a block is not full, and none has a sum.
func TestASecondReadingIsComparedWithTheArchivesPages(t *testing.T) {
	t.Parallel()
	blocks := past()[:segmentHeights+1]
	n, s := startReader(t, archived(t, Options{}, blocks).Archive, blocks), blocks[3]
	n.finds(t, Matches, Public, claimsOf(blocks[3:4])...)
	if got := n.index.Compare(s.Block, s.logHashes()); got != Missing {
		t.Errorf("the same reading: %v", got)
	}
	if got := n.index.Compare(s.Block, s.misread()); got != Differs {
		t.Errorf("another reading: %v", got)
	}
}

// No read of the segment that the flood asks about ever ends. The flood asks for the honest key's page too.
func TestOneKeyCannotTakeAnothersReadsOfTheArchive(t *testing.T) {
	t.Parallel()
	blocks, stuck := past(), make(chan struct{})
	n := startReader(t, archived(t, Options{}, blocks).Archive, blocks)
	defer close(stuck)
	flooded := n.index.archive.lanes[keyed]
	serve := flooded.serve
	flooded.serve = func(id pageID, account common.Hash) (cost, error) {
		if id.number >= 256 {
			<-stuck
		}
		return serve(id, account)
	}
	for i := range 100_000 {
		if n.look(blocks[256+i%256].claim(i), Keyed(common.Hash{1})); i == 2000 {
			n.look(blocks[3].claim(0), Keyed(common.Hash{1}))
		}
	}
	n.look(blocks[3].claim(0), Keyed(common.Hash{2}))
	eventually.Holds(t, "the page arrives", func() bool { return n.index.Match(blocks[3].Hash, blocks[3].claim(0)) == Matches })
}

func TestAMissingObjectIsWrittenThoughTheStoreDeniesAccessToIt(t *testing.T) {
	t.Parallel()
	blocks := past()
	store := archived(t, Options{}, blocks)
	missing := store.Objects()[1]
	if err := os.Remove(missing); err != nil {
		t.Fatal(err)
	}
	isBack := func() bool { return slices.Contains(store.Objects(), missing) }
	denying := through(t, store, func(r *http.Request) {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, strings.TrimPrefix(missing, store.Folder())) && !isBack() {
			r.Header.Del("Authorization")
		}
	})
	startArchiving(t, denying, Options{}, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], always(0))
	eventually.Holds(t, "it is written again", isBack)
}
