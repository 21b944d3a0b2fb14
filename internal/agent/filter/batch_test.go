package filter

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

func TestTheChecksOfABatchAreMadeTogether(t *testing.T) {
	const count = 5
	r := newRig(t)
	r.admit()
	var begun atomic.Int64
	allBegun := make(chan struct{})
	defer close(allBegun)
	r.filter.guarded = func() error { begun.Add(1); <-allBegun; return nil }
	var batch []rpc.BatchElem
	for range count {
		at := map[string]string{"timestamp": "0x64"}
		batch = append(batch, rpc.BatchElem{Method: "interop_checkAccessList", Args: []any{entries, "cross-unsafe", at}})
	}
	pool := optest.Dial(t, r.url)
	go func() { _ = pool.BatchCall(batch) }()
	eventually.Holds(t, "no check waits for another", func() bool { return begun.Load() >= count })
}

func TestABatchGetsTheRepliesOfTheGeneralServer(t *testing.T) {
	r := newRig(t)
	malformed := strings.Replace(plainCall(), "0x64", "0x064", 1)
	for _, c := range []struct{ kind, body string }{
		{contentType, "[" + malformed + `,{"jsonrpc":"2.0","method":"a_b"},1,{"jsonrpc":"2.0","id":"x","method":"a_b"}]`},
		{contentType, `[{"jsonrpc":"2.0","method":"a_b"},{"jsonrpc":"2.0","method":"a_b"}]`},
		{contentType, "[" + strings.Repeat("1,", maxBatchCalls) + "1]"},
		{contentType, "[]"},
		{"text/plain", "[1,2]"},
	} {
		ask := func(server http.Handler) (int, string) {
			request, reply := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(c.body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", c.kind)
			server.ServeHTTP(reply, request)
			return reply.Code, strings.TrimSpace(reply.Body.String())
		}
		status, got := ask(r.filter)
		if wantStatus, want := ask(r.filter.server); status != wantStatus || got != want {
			t.Errorf("%.200s gets %d %s, and from the general server %d %s", c.body, status, got, wantStatus, want)
		}
	}
}
