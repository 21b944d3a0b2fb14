package logcopy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/s3test"
)

func TestAStoreThatTakesItsFirstTailIsNotDown(t *testing.T) {
	var w Writer
	for _, ago := range []time.Duration{9 * time.Second, 2 * time.Second} {
		w.renewed.note(time.Now().Add(-ago), syscall.ECONNREFUSED)
	}
	if w.tailed.note(time.Now(), nil); w.storeIsDown() {
		t.Error("it still counts as down, so a halt would be acknowledged unstored")
	}
}

func TestAStoreThatLeavesItsFirstWholeLogUnansweredIsDown(t *testing.T) {
	var w Writer
	if w.renewed.note(time.Now().Add(-requestTimeout), context.DeadlineExceeded); !w.storeIsDown() {
		t.Error("it does not count as down, so a halt's reply would wait")
	}
}

// The pauses between whole logs grow, and the store may return early in one.
func TestAReplyWaitsForAStoreThatHasReturnedBetweenTwoWholeLogs(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(server.Archive.Endpoint)))
	const refusals = 4
	var wholes atomic.Int32
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength >= int64(len(checkpoint)) && wholes.Add(1) <= refusals {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	server.Archive.Endpoint = front.URL
	v := newVoter(t, server, 0, 1).agrees(1).runs()
	eventually.Holds(t, "the store returns", func() bool { return wholes.Load() >= refusals })
	time.Sleep(2 * downAfter)
	v.check(v.AwaitStored(t.Context(), 2))
	v.finds(v)
}
