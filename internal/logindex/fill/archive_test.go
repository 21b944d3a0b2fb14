package fill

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
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

func always(rank int) func(uint64) int { return func(uint64) int { return rank } }

// usingStore gives an index an archive, which its filler then has too.
func usingStore(t *testing.T, c config.Archive, o logindex.Options, with archive.Options) logindex.Options {
	b, err := bucket.Open(&c)
	if err != nil {
		t.Fatal(err)
	}
	o.Digests = digestsOf(c)
	with.Bucket, with.Key, with.Digests = b, o.Key, o.Digests
	o.Archive = archive.New(with)
	return o
}

// startArchiving starts a validator with an empty disk and no peers, for which head is final.
func startArchiving(t *testing.T, c config.Archive, o logindex.Options, chain *fakeChain, head sample, rank func(uint64) int, peers ...string) node {
	n := startNode(t, t.TempDir(), usingStore(t, c, o, archive.Options{Rank: rank}), chain, peers...)
	n.setFinal(head)
	return n
}

func (n node) awaitArchive(t *testing.T) {
	t.Helper()
	eventually.Holds(t, "the archive is complete", n.archiveIsComplete)
}

func (n node) archiveIsComplete() bool { return n.chain(chainA).shelf.LastStatus().Complete }

// archived returns a store that holds the blocks, and nobody who writes to it.
func archived(t *testing.T, o logindex.Options, blocks []sample) *s3test.Server {
	store := s3test.Start(t)
	writer := startArchiving(t, store.Archive, o, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], always(0))
	writer.awaitArchive(t)
	writer.Close()
	return store
}

// startReader starts a validator whose chain has nothing to give, and so whose only source is the archive.
func startReader(t *testing.T, c config.Archive, blocks []sample) node {
	return startArchiving(t, c, logindex.Options{}, &fakeChain{}, blocks[len(blocks)-1], always(1))
}

// onlyHeadersOf returns a chain that gives no logs. The backfill needs a header to go from one object to the next.
func onlyHeadersOf(blocks []sample) *fakeChain {
	return &fakeChain{blocks: blocks, hangsBelow: uint64(len(blocks))}
}

// look compares a claim as a check or a digest does.
func (n node) look(claim message.Claim, asker Asker) logindex.Result {
	hash, _ := n.index.FinalAt(claim.Position)
	result := n.index.Match(hash, claim)
	if result == logindex.Missing {
		n.WantFinal(claim.Position, asker)
	}
	return result
}

// finds looks until each claim has a result, and demands the one wanted.
func (n node) finds(t *testing.T, want logindex.Result, asker Asker, claims ...message.Claim) {
	t.Helper()
	left := slices.Clone(claims)
	eventually.Holds(t, "every claim is decided", func() bool {
		left = slices.DeleteFunc(left, func(claim message.Claim) bool {
			got := n.look(claim, asker)
			if got != logindex.Missing && got != want {
				t.Fatalf("block %d, log %d: %v, want %v", claim.BlockNumber, claim.LogIndex, got, want)
			}
			return got == want
		})
		return len(left) == 0
	})
}

func claimsOf(blocks []sample) (claims []message.Claim) {
	for _, s := range blocks {
		for i := range s.Logs {
			claims = append(claims, s.Claim(i))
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

func TestAnEmptyValidatorAnswersFromTheArchiveAlone(t *testing.T) {
	t.Parallel()
	blocks := past()
	s3, nodes := archived(t, logindex.Options{}, blocks), onlyHeadersOf(blocks[:3*logindex.SegmentHeights])
	n := startArchiving(t, s3.Archive, logindex.Options{}, nodes, blocks[len(blocks)-1], always(1))
	n.finds(t, logindex.Matches, Public, claimsOf(blocks[:3*logindex.SegmentHeights])...)

	wrongTime, wrongPlace := blocks[3].Claim(40), blocks[3].Claim(40)
	wrongTime.Timestamp++
	wrongPlace.LogIndex++
	n.finds(t, logindex.Differs, Public, wrongTime, wrongPlace, newSample(chainA, 3, 1, 9).Claim(0),
		blocks[1].Claim(0), blocks[2].Claim(logindex.PageEntries), blocks[3].Claim(2*logindex.PageEntries+5), blocks[3].Claim(1<<32-1))
	if got := n.index.Match(common.Hash{1}, blocks[3].Claim(0)); got != logindex.Missing {
		t.Errorf("the final block was taken for another: %v", got)
	}
	n.awaitArchive(t)
	if n.Progress()[0].Done {
		t.Error("it is done without the blocks above the archive")
	}
	for _, s := range blocks[3*logindex.SegmentHeights:] {
		s.Put(n.index)
	}
	n.chain(chainA).backfill.wake.Send()
	eventually.Holds(t, "the disk has its share too", func() bool { return n.Progress()[0].Done })
	if p := n.Progress()[0]; p.Number != 0 || p.Since != blocks[0].Time {
		t.Errorf("progress %+v", p)
	}

	// Only the backfill needs those headers.
	startReader(t, s3.Archive, blocks).finds(t, logindex.Matches, Public, claimsOf(blocks[:3*logindex.SegmentHeights])...)
}

func TestALookupIsOneSmallReadAndWakesThoseWhoWait(t *testing.T) {
	t.Parallel()
	blocks := past()
	var reads atomic.Int64
	n := startReader(t, through(t, archived(t, logindex.Options{}, blocks), func(r *http.Request) {
		if readsPage(r) {
			reads.Add(1)
		}
	}), blocks)
	if !n.WantFinal(blocks[303].Claim(40).Position, Public) || n.WantFinal(blocks[770].Claim(0).Position, Public) {
		t.Error("only the archived block's page should be expected soon")
	}
	for {
		changed := n.index.Changed()
		if n.look(blocks[303].Claim(40), Public) == logindex.Matches {
			break
		}
		<-changed
	}
	n.finds(t, logindex.Matches, Digest, blocks[303].Claim(41))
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
	n := startReader(t, through(t, archived(t, logindex.Options{}, blocks), func(r *http.Request) {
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
	n.finds(t, logindex.Matches, Digest, claimsOf(blocks[:3*logindex.SegmentHeights])...)
}

// The store never answers for the segment that the flood asks about.
func TestAFloodOfForgedOldChecksIsBoundedAndStarvesNobodyElse(t *testing.T) {
	t.Parallel()
	blocks := past()
	n := startReader(t, through(t, archived(t, logindex.Options{}, blocks), func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "256") {
			<-r.Context().Done()
		}
	}), blocks)
	for i := range 100_000 {
		n.look(blocks[256+i%256].Claim(i), Public)
	}
	flooded := n.archiveLanes[public]
	flooded.mu.Lock()
	admitted := flooded.admitted
	flooded.mu.Unlock()
	if admitted > maxPageRequests || admitted < parallelPages {
		t.Errorf("%d requests are waiting", admitted)
	}
	// One request must do: if it shared the flood's lane, it would be turned away.
	for asker, s := range map[Asker]sample{Digest: blocks[3], Keyed(common.Hash{1}): blocks[7], Keyed(common.Hash{2}): blocks[11]} {
		n.look(s.Claim(0), asker)
		eventually.Holds(t, "the page arrives", func() bool { return n.index.Match(s.Hash, s.Claim(0)) == logindex.Matches })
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
	first := startArchiving(t, counted, logindex.Options{}, &fakeChain{blocks: blocks, hangsBelow: 500}, blocks[len(blocks)-1], always(0))
	eventually.Holds(t, "the newest segment is written", func() bool { return len(store.Objects()) == 1 })
	first.Close()

	var writers []node
	for place := range uint64(2) {
		rank := func(ticket uint64) int { return int((ticket + place) % 2) }
		writers = append(writers, startArchiving(t, counted, logindex.Options{}, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], rank))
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
	blocks, store, meeting := past()[:logindex.SegmentHeights], s3test.Start(t), make(chan struct{})
	both := through(t, store, func(r *http.Request) {
		if r.Method == http.MethodPut {
			select {
			case meeting <- struct{}{}:
			case <-meeting:
			}
		}
	})
	a := startArchiving(t, both, logindex.Options{}, &fakeChain{blocks: blocks}, blocks[255], always(0))
	b := startArchiving(t, both, logindex.Options{}, &fakeChain{blocks: blocks}, blocks[255], always(0))
	a.awaitArchive(t)
	b.awaitArchive(t)
	if !bytes.Equal(contentOf(t, store.Objects()[0]), contentOf(t, archived(t, logindex.Options{}, blocks).Objects()[0])) {
		t.Error("the object is not what one writer makes")
	}
}

func TestWhatHasExpiredIsDeletedOrNeverWritten(t *testing.T) {
	t.Parallel()
	blocks, store := run(chainA, 0, 6*logindex.SegmentHeights, 1), s3test.Start(t)
	n := startArchiving(t, store.Archive, logindex.Options{ExpiryWindow: 600 * time.Second}, &fakeChain{blocks: blocks}, blocks[811], always(0))
	holds := func(want ...uint64) {
		t.Helper()
		eventually.Holds(t, "the bucket and the agreed log have just the window", func() bool {
			return slices.Equal(digestsOf(store.Archive).Objects(chainA), want) && slices.EqualFunc(store.Objects(), want, func(file string, first uint64) bool {
				return strings.HasSuffix(file, archive.ObjectName(n.index.Format, logindex.SegmentOf(chainA, first)))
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
	n = startArchiving(t, store.Archive, logindex.Options{ExpiryWindow: 600 * time.Second}, &fakeChain{}, blocks[1400], always(0))
	holds(1024)
}

func TestNoChangeToAnObjectGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	blocks := past()
	blocks[255].Logs, blocks[511].Logs = 2*archive.LeafEntries+5, 2*archive.LeafEntries+5
	store := archived(t, logindex.Options{}, blocks)
	file, other := store.Objects()[0], contentOf(t, store.Objects()[1])
	sound, stranger := contentOf(t, file), contentOf(t, archived(t, logindex.Options{Key: [32]byte{1}}, blocks).Objects()[0])
	a := startReader(t, store.Archive, blocks).archive
	// The highest block comes first, and has three leaves.
	read := func(content []byte) error {
		overwrite(t, file, content)
		_, _, err := archive.New(a.Options).ReadPage(t.Context(), logindex.PageOf(blocks[255].Claim(0).Position))
		return err
	}
	refuses := func(what string, content []byte) {
		t.Helper()
		if err := read(content); !archive.Unusable(err) {
			t.Fatalf("%s: the read gave %v", what, err)
		}
	}
	_, leafBytes := archive.LocateLeaf(uint32(blocks[255].Logs), 0)
	end := archive.TableBytes + int(leafBytes)
	if err := read(sound[:end]); err != nil {
		t.Fatalf("the table and the leaf alone: %v", err)
	}
	for at := range end {
		refuses("a flipped bit", flip(sound[:end], at))
	}
	withLeaf := func(leaf []byte) []byte {
		return slices.Concat(sound[:archive.TableBytes], leaf[:leafBytes], sound[end:])
	}
	refuses("another segment", other)
	refuses("another cluster's", stranger)
	refuses("another segment's leaf", withLeaf(other[archive.TableBytes:]))
	refuses("the block's next leaf", withLeaf(sound[end:]))
	refuses("cut in the leaf", sound[:archive.TableBytes+10])
	refuses("cut before the leaf", sound[:archive.TableBytes])
	refuses("empty", nil)
}

func TestADamagedSwappedOrDeletedObjectIsWrittenAgain(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 5*logindex.SegmentHeights, 1)
	store := archived(t, logindex.Options{}, blocks)
	files := store.Objects()
	var sound [][]byte
	for _, file := range files {
		sound = append(sound, contentOf(t, file))
	}
	// The chain serves the archiver, but not the backfill, which begins at a head that the chain lacks.
	n := startArchiving(t, store.Archive, logindex.Options{}, &fakeChain{blocks: blocks}, newSample(chainA, 5*logindex.SegmentHeights, 0, 1), always(2))
	n.awaitArchive(t)
	overwrite(t, files[1], flip(sound[1], len(sound[1])-1))
	overwrite(t, files[2], sound[3])
	if err := os.Remove(files[3]); err != nil {
		t.Fatal(err)
	}
	n.finds(t, logindex.Matches, Public, blocks[256].Claim(0), blocks[600].Claim(0), blocks[900].Claim(0))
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
	n := startArchiving(t, store.Archive, logindex.Options{}, &fakeChain{blocks: blocks}, newSample(chainA, 900, 0, 1), always(0))
	n.finds(t, logindex.Matches, Public, blocks[3].Claim(0))
	eventually.Holds(t, "the failure is reported", func() bool { return n.Progress()[0].ArchiveError != nil })
	if n.WantFinal(blocks[7].Claim(0).Position, Public) {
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
	blocks, store := past()[:logindex.SegmentHeights+1], s3test.Start(t)
	wrong, head := blocks[3], blocks[logindex.SegmentHeights]
	writer := startArchiving(t, store.Archive, logindex.Options{}, &fakeChain{}, blocks[0], always(0))
	_ = writer.Share(wrong.Block, &ethrpc.Logs{Hashes: wrong.Misread()})
	for _, s := range blocks {
		writer.index.MarkFinal(chainA, s.Number, s.Put(writer.index).Hash)
	}
	writer.setFinal(head)
	eventually.Holds(t, "the segment is written", func() bool { return len(store.Objects()) == 1 })
	writer.Close()

	other := startReader(t, store.Archive, blocks)
	other.finds(t, logindex.Differs, Public, wrong.Claim(0))
	n := startArchiving(t, store.Archive, logindex.Options{}, &fakeChain{blocks: blocks[:logindex.SegmentHeights]}, head, always(1), other.addr)
	n.Correct(wrong.Block, wrong.LogHashes())
	sound := contentOf(t, archived(t, logindex.Options{}, blocks).Objects()[0])
	eventually.Holds(t, "the archive and the peer have the right reading", func() bool {
		return bytes.Equal(contentOf(t, store.Objects()[0]), sound) && other.look(wrong.Claim(0), Public) == logindex.Matches
	})
}

// The archive's last page of a block is not full, and none has a sum.
func TestASecondReadingIsComparedWithTheArchivesPages(t *testing.T) {
	t.Parallel()
	blocks := past()[:logindex.SegmentHeights+1]
	n, s := startReader(t, archived(t, logindex.Options{}, blocks).Archive, blocks), blocks[3]
	n.finds(t, logindex.Matches, Public, claimsOf(blocks[3:4])...)
	if got := n.index.Compare(s.Block, s.LogHashes()); got != logindex.Missing {
		t.Errorf("the same reading: %v", got)
	}
	if got := n.index.Compare(s.Block, s.Misread()); got != logindex.Differs {
		t.Errorf("another reading: %v", got)
	}
}

// No read of the segment that the flood asks about ever ends. The flood asks for the honest key's page too.
func TestOneKeyCannotTakeAnothersReadsOfTheArchive(t *testing.T) {
	t.Parallel()
	blocks, stuck := past(), make(chan struct{})
	n := startReader(t, archived(t, logindex.Options{}, blocks).Archive, blocks)
	defer close(stuck)
	flooded := n.archiveLanes[keyed]
	serve := flooded.serve
	flooded.serve = func(id logindex.PageID, account common.Hash) (pace.Cost, error) {
		if id.Number >= 256 {
			<-stuck
		}
		return serve(id, account)
	}
	for i := range 100_000 {
		if n.look(blocks[256+i%256].Claim(i), Keyed(common.Hash{1})); i == 2000 {
			n.look(blocks[3].Claim(0), Keyed(common.Hash{1}))
		}
	}
	n.look(blocks[3].Claim(0), Keyed(common.Hash{2}))
	eventually.Holds(t, "the page arrives", func() bool { return n.index.Match(blocks[3].Hash, blocks[3].Claim(0)) == logindex.Matches })
}

func TestAMissingObjectIsWrittenThoughTheStoreDeniesAccessToIt(t *testing.T) {
	t.Parallel()
	blocks := past()
	store := archived(t, logindex.Options{}, blocks)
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
	startArchiving(t, denying, logindex.Options{}, &fakeChain{blocks: blocks}, blocks[len(blocks)-1], always(0))
	eventually.Holds(t, "it is written again", isBack)
}
