package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/known"
)

// through returns a client with one URL. pick gives each request its validator, and may change it.
func (c *cluster) through(t *testing.T, pick func(*http.Request) int) *client.Client {
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL, _ = url.Parse(c.urls[pick(r.Out)]) }}
	return (&cluster{urls: serveEach(t, proxy.ServeHTTP)}).connect(t, client.Options{})
}

func TestAFollowerWithNoWebSocketGetsItsNoticesOrAnError(t *testing.T) {
	if known.Bug(t, "follower-without-a-socket", `neither a notice nor an error`) {
		return
	}
	cluster := startCluster(t, 1)
	cluster.Publish()
	belay := cluster.through(t, func(r *http.Request) int { r.Header.Del("Upgrade"); return 0 })
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	if errors.Is(belay.FollowNotices(ctx, 0, func(api.Notice) { stop() }), context.DeadlineExceeded) {
		t.Error("neither a notice nor an error")
	}
}

func TestAClientWithOneURLLeavesAValidatorWithNoQuorum(t *testing.T) {
	if known.Bug(t, "stays-with-the-unsure", `the client keeps its connection`) {
		return
	}
	cluster := startCluster(t, 2)
	cluster.validators[0].cutOff.Store(true)
	var first sync.Map
	belay := cluster.through(t, func(r *http.Request) int {
		if address, _ := first.LoadOrStore(0, r.RemoteAddr); address == r.RemoteAddr {
			return 0
		}
		return 1
	})
	for range 6 {
		if _, err := belay.Gate(t.Context(), rpctest.Chain); err == nil {
			return
		}
		time.Sleep(time.Second / 2)
	}
	t.Error("the client keeps its connection")
}

func TestAwaitTransactionEndsWithItsClient(t *testing.T) {
	if known.Bug(t, "await-outlasts-close", `the wait outlasts the client`) {
		return
	}
	belay := (&cluster{urls: serveEach(t, failsWith(http.StatusOK, api.CodeRetry))}).connect(t, client.Options{})
	belay.Close()
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
	defer stop()
	if _, _ = belay.AwaitTransaction(ctx, rpctest.Chain, common.Hash{1}, api.Finalized); ctx.Err() != nil {
		t.Error("the wait outlasts the client")
	}
}
