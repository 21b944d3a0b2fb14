package logindex

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

func TestOnlyTheStoreItselfCanSayThatTheArchiveLacksALog(t *testing.T) {
	blocks := past()
	store := archived(t, Options{}, blocks)
	lost := func(c config.Archive, segment uint64) bool {
		at := message.Position{ChainID: chainA, BlockNumber: segment*segmentHeights + 2}
		return startReader(t, c, blocks).ConfirmLost(t.Context(), at, common.Hash{}, nil) == nil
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
