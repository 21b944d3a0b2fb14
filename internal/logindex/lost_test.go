package logindex

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

func TestOnlyTheStoreItselfCanSayThatTheArchiveLacksALog(t *testing.T) {
	blocks := past()
	store := archived(t, Options{}, blocks)
	lost := func(c config.Archive, segment uint64) bool {
		at := message.Position{ChainID: chainA, BlockNumber: segment*segmentHeights + 2}
		return startReader(t, c, blocks).ConfirmLost(t.Context(), at, common.Hash{}, nil) == nil
	}
	behind, err := url.Parse(store.Archive.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	page := func(content string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content))
		}
	}
	for name, outage := range map[string]http.HandlerFunc{
		"a proxy's 404": http.NotFound,
		"a store that lacks the bucket": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>NoSuchBucket</Code></Error>", http.StatusNotFound)
		},
		"a page for objects alone": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("list-type") {
				httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
			} else {
				page("<html>"+strings.Repeat("down ", 10_000)+"</html>")(w, r)
			}
		},
		"a page for outages":           func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>down</html>") },
		"a short one, served in range": page("<html>down</html>"),
		"a long one, served in range":  page("<html>" + strings.Repeat("down ", 10_000) + "</html>"),
	} {
		front, c := httptest.NewServer(outage), store.Archive
		t.Cleanup(front.Close)
		if c.Endpoint = front.URL; lost(c, 0) {
			t.Errorf("%s is taken for the store's word", name)
		}
	}
	if lost(store.Archive, 0) {
		t.Error("a log that the store has is called lost")
	}

	objects := store.Objects()
	overwrite(t, objects[0], contentOf(t, objects[0])[:100])
	overwrite(t, objects[1], make([]byte, len(contentOf(t, objects[1]))))
	if err := os.Remove(objects[2]); err != nil {
		t.Fatal(err)
	}
	for segment, how := range []string{"cut short", "overwritten", "deleted"} {
		if !lost(store.Archive, uint64(segment)) {
			t.Errorf("a log whose object was %s is not called lost", how)
		}
	}
}

// One validator's configuration has no archive, and another's names a bucket that is empty.
func TestALogIsNotLostWhileAnyValidatorsArchiveMayHaveIt(t *testing.T) {
	t.Parallel()
	blocks := past()
	store := archived(t, Options{}, blocks)
	elsewhere := store.Archive
	elsewhere.URL += "/elsewhere"
	right, astray := startReader(t, store.Archive, blocks), startReader(t, elsewhere, blocks)
	none := startNode(t, t.TempDir(), Options{Digests: digestsOf(store.Archive)}, new(fakeChain))
	lost := func(n node, number uint64, peers ...string) bool {
		return n.ConfirmLost(t.Context(), message.Position{ChainID: chainA, BlockNumber: number}, common.Hash{}, peers) == nil
	}
	if lost(none, 2) || lost(none, 2, right.addr) {
		t.Error("a validator with no archive calls an archived log lost")
	}
	if lost(astray, 2, right.addr) {
		t.Error("a validator with another bucket calls an archived log lost")
	}
	if !lost(none, 3*segmentHeights+2) {
		t.Error("a log that was never archived is not called lost")
	}
	if err := os.Remove(store.Objects()[0]); err != nil {
		t.Fatal(err)
	}
	if !lost(none, 2, right.addr) || !lost(right, 2, none.addr) {
		t.Error("a log whose object was deleted is not called lost")
	}
	if store.Kill(); lost(none, 2, right.addr) {
		t.Error("a log is called lost while the store is down")
	}
}

// The backup has no digest for the first object, and for the second it has one that was since corrected. The chain is dead.
func TestAnObjectWhoseDigestIsForgottenIsNeitherLostNorTouched(t *testing.T) {
	t.Parallel()
	blocks := past()
	store := archived(t, Options{}, blocks)
	digests, files := digestsOf(store.Archive), store.Objects()
	sound := [][]byte{contentOf(t, files[0]), contentOf(t, files[1])}
	delete(digests.digests, 0)
	digests.digests[segmentHeights] = common.Hash{1}
	lost := func(n node, number uint64, peers ...string) bool {
		return n.ConfirmLost(t.Context(), message.Position{ChainID: chainA, BlockNumber: number}, common.Hash{}, peers) == nil
	}
	n := startArchiving(t, store.Archive, Options{}, &fakeChain{}, blocks[len(blocks)-1], always(0))
	none := startNode(t, t.TempDir(), Options{Digests: digests}, new(fakeChain))
	if lost(n, 2) || lost(none, 2, n.addr) {
		t.Error("a log is called lost, though the bucket has its object")
	}
	if digests.restored.Store(true); lost(n, segmentHeights+2) {
		t.Error("a log is called lost, though its object may have been corrected since the backup")
	}
	eventually.Holds(t, "the archiver has tried to write them again", func() bool { return n.Progress()[0].ArchiveError != nil })
	for i, content := range sound {
		if !bytes.Equal(contentOf(t, files[i]), content) {
			t.Errorf("object %d has changed", i)
		}
	}
	if behind := startReader(t, store.Archive, blocks[:1]); lost(behind, 2) {
		t.Error("a log is called lost, as the restored cluster has yet to finalize it again")
	}
	if err := os.Remove(files[0]); err != nil {
		t.Fatal(err)
	}
	if !lost(n, 2) || !lost(none, 2, n.addr) {
		t.Error("a log with neither a digest nor an object is not called lost")
	}
	digests.restored.Store(false)
	if store.Kill(); lost(n, 2) || !lost(n, 3*segmentHeights+2) {
		t.Error("while the store is down, just the logs that it may have should wait")
	}
}
