package client_test

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/test/eventually"
)

// through returns a client with one URL. pick gives each request its validator, and may change it.
func (c *cluster) through(t *testing.T, pick func(*http.Request) int) *client.Client {
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL, _ = url.Parse(c.urls[pick(r.Out)]) }}
	return (&cluster{urls: serveEach(t, proxy.ServeHTTP)}).connect(t, client.Options{})
}

func TestAFollowerWithNoWebSocketGetsItsNoticesAndHeads(t *testing.T) {
	cluster := startCluster(t, 1)
	cluster.Publish()
	belay := cluster.through(t, func(r *http.Request) int { r.Header.Del("Upgrade"); return 0 })
	var notices, heads atomic.Uint64
	go belay.FollowChain(t.Context(), rpctest.Chain, 0, func(n api.Notice) {
		notices.Store(10*notices.Load() + uint64(n.Number) + uint64(len(n.Chains)))
	})
	go belay.FollowHeads(t.Context(), func(update api.HeadsUpdate) { heads.Store(uint64(update.Notice)) })
	eventually.Holds(t, "the first notice comes", func() bool { return notices.Load() == 1 })
	cluster.Publish(api.Fall{ChainID: rpctest.Settlement})
	eventually.Holds(t, "the second comes, once and with no other chain", func() bool { return notices.Load() == 12 && heads.Load() == 2 })
}

func TestAHeldCheckWaitsForNoOtherThoughAProxyDropsTheSubprotocol(t *testing.T) {
	cluster := startCluster(t, 1)
	belay := cluster.through(t, func(r *http.Request) int { r.Header.Del("Sec-WebSocket-Protocol"); return 0 })
	var answered atomic.Bool
	belay.SubmitAll([]client.Submission{
		{Check: waitingFor(102), Done: func(api.Answer, error) {}},
		{Check: waitingFor(101), Done: func(answer api.Answer, _ error) { answered.Store(answer == valid) }},
	})
	cluster.holder(t)
	cluster.Arrive(101)
	// A validator ends each hold after 30 s, and with it the batch.
	for began := time.Now(); !answered.Load(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 25*time.Second {
			t.Fatal("the answer waits for that of another check")
		}
	}
}

func TestAClientWithOneURLLeavesAValidatorWithNoQuorum(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.validators[0].cutOff.Store(true)
	var first sync.Map
	belay := cluster.through(t, func(r *http.Request) int {
		if address, _ := first.LoadOrStore(0, r.RemoteAddr); address == r.RemoteAddr {
			return 0
		}
		return 1
	})
	eventually.Succeeds(t, func() error { _, err := belay.Gate(t.Context(), rpctest.Chain); return err })
}

func TestAwaitTransactionEndsWithItsClient(t *testing.T) {
	belay := (&cluster{urls: serveEach(t, failsWith(http.StatusOK, api.CodeRetry))}).connect(t, client.Options{})
	belay.Close()
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Second)
	defer stop()
	if _, _ = belay.AwaitTransaction(ctx, rpctest.Chain, common.Hash{1}, api.Finalized); ctx.Err() != nil {
		t.Error("the wait outlasts the client")
	}
}
