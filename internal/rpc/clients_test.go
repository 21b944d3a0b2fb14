package rpc_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common/hexutil"
	gethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

func dialGeth(t *testing.T, url, scheme string) *gethrpc.Client {
	client, err := gethrpc.DialContext(t.Context(), strings.Replace(url, "http", scheme, 1))
	must(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestGethClientCallsAndBatches(t *testing.T) {
	door := open(t, rpctest.NewServer(new(rpctest.Backend)))
	executing := api.Executing{Timestamp: 200}
	m := rpctest.Message(85, 0)
	for _, scheme := range []string{"http", "ws"} {
		client := dialGeth(t, door.URL, scheme)
		must(t, client.Call(nil, "supervisor_checkAccessList", message.AccessList(m.Claim()), "cross-unsafe", executing))

		var answer api.Answer
		var status api.Status
		batch := []gethrpc.BatchElem{
			{Method: "belay_check", Args: []any{api.Check{Messages: []message.Message{m}, MinLevel: api.LocalUnsafe, Executing: executing}}, Result: &answer},
			{Method: "belay_status", Result: &status},
			{Method: "interop_checkAccessList", Args: []any{message.AccessList(m.Claim()), "safe", executing}},
		}
		must(t, client.BatchCall(batch))
		if answer != (api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}) || len(status.Chains) != 1 {
			t.Errorf("%s: got %+v and %+v", scheme, answer, status)
		}
		if refusal, ok := errors.AsType[gethrpc.Error](batch[2].Error); !ok || refusal.ErrorCode() != -321401 {
			t.Errorf("%s: a check below its level got %v", scheme, batch[2].Error)
		}
	}
}

func TestGethClientFollowsNotices(t *testing.T) {
	backend := new(rpctest.Backend)
	server := rpctest.NewServer(backend)
	door := open(t, server)
	for range 100 {
		backend.Publish()
	}
	backend.Forget(10)
	client := dialGeth(t, door.URL, "ws")
	fromCursor, fromNow := make(chan api.Notice), make(chan api.Notice)
	if _, err := client.Subscribe(t.Context(), "belay", fromCursor, "notices", hexutil.Uint64(9)); err == nil {
		t.Error("a forgotten cursor was accepted")
	}
	subscription, err := client.Subscribe(t.Context(), "belay", fromCursor, "notices", hexutil.Uint64(10))
	must(t, err)
	_, err = client.Subscribe(t.Context(), "belay", fromNow, "notices")
	must(t, err)
	backend.Publish()
	for want := hexutil.Uint64(11); want <= 101; want++ {
		if got := <-fromCursor; got.Number != want {
			t.Fatalf("got notice %d, want %d", got.Number, want)
		}
	}
	if got := <-fromNow; got.Number != 101 {
		t.Errorf("without a cursor, got notice %d", got.Number)
	}
	subscription.Unsubscribe()
	awaitInUse(t, server, admit.Subscriptions, 1)

	var page []api.Notice
	if must(t, client.Call(&page, "belay_notices", hexutil.Uint64(10))); len(page) != 64 {
		t.Errorf("a page has %d notices", len(page))
	}
	if reply := overHTTP(t, door.URL, nil, `{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["notices"]}`); !strings.Contains(reply, "-32601") {
		t.Errorf("subscribing over HTTP got %s", reply)
	}
	door.Stop()
	awaitSessions(t, server, 0)
}

func TestAdminRefusesAnyoneWithoutTheSecret(t *testing.T) {
	backend := new(rpctest.Backend)
	door := open(t, rpctest.NewServer(backend))
	const halt = `{"jsonrpc":"2.0","id":1,"method":"admin_halt","params":[{"reason":"mischief"}]}`
	issued := func(ago time.Duration) jwt.MapClaims { return jwt.MapClaims{"iat": time.Now().Add(-ago).Unix()} }
	for name, header := range map[string]http.Header{
		"no token":          nil,
		"rubbish":           {"Authorization": {"Bearer a.b.c"}},
		"another secret":    signed(t, jwt.SigningMethodHS256, make([]byte, 32), issued(0)),
		"another algorithm": signed(t, jwt.SigningMethodHS512, rpctest.Secret[:], issued(0)),
		"unsigned":          signed(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, issued(0)),
		"stale":             signed(t, jwt.SigningMethodHS256, rpctest.Secret[:], issued(2*time.Minute)),
		"from the future":   signed(t, jwt.SigningMethodHS256, rpctest.Secret[:], issued(-5*time.Minute)),
		"undated":           signed(t, jwt.SigningMethodHS256, rpctest.Secret[:], jwt.MapClaims{}),
	} {
		for _, path := range []string{"/", "/debug/pprof/"} {
			if status, reply := fetch(t, http.MethodPost, door.AdminURL+path, header, halt); status != http.StatusUnauthorized {
				t.Errorf("%s, at %s: got %d %.100s", name, path, status, reply)
			}
		}
		if _, _, err := websocket.Dial(t.Context(), door.AdminURL, &websocket.DialOptions{HTTPHeader: header}); err == nil {
			t.Errorf("%s: a WebSocket opened", name)
		}
	}
	overHTTP(t, door.URL, operator(t), halt)
	if halts, _ := backend.Halts(t.Context()); len(halts) > 0 {
		t.Errorf("halted: %+v", halts)
	}

	unguarded := open(t, rpc.New(backend, rpc.Options{}))
	if status, _ := fetch(t, http.MethodPost, unguarded.AdminURL, signed(t, jwt.SigningMethodHS256, make([]byte, 32), issued(0)), halt); status != http.StatusUnauthorized {
		t.Errorf("a secret that was never set lets one in: %d", status)
	}
}

// cutOff cannot vouch for any head.
type cutOff struct{ rpctest.Backend }

func (*cutOff) Node() api.Node { return api.Node{Problem: "no quorum"} }

func (*cutOff) Status(context.Context) (api.Status, error) {
	return api.Status{Chains: []api.ChainStatus{{ChainID: rpctest.Chain}}}, nil
}

func TestPagesAndAddedMethods(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	server.Mount("GET /{$}", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "console") }))
	server.HandleAdmin("admin_slow", func(context.Context, rpc.Params) (any, error) { return nil, context.DeadlineExceeded })
	door, unready := open(t, server), open(t, rpctest.NewServer(new(cutOff)))
	overHTTP(t, door.URL, nil, checkCall(true))
	for _, c := range []struct {
		url, body string
		status    int
		want      string
	}{
		{door.URL, "", 200, "console"},
		{door.URL + "/readyz", "", 200, "ready"},
		{unready.URL + "/healthz", "", 200, "ok"},
		{unready.URL + "/readyz", "", 503, "no quorum"},
		{door.URL + "/metrics", "", 200, `belay_checks_total{reason="",verdict="valid"} 1`},
		{door.URL + "/debug/pprof/", "", 404, ""},
		{door.URL + "/metrics", strings.Repeat("x", 20_000), 413, ""},
		{door.AdminURL + "/debug/pprof/goroutine?debug=1", "", 200, "goroutine profile"},
		{door.AdminURL, `{"jsonrpc":"2.0","id":1,"method":"admin_slow"}`, 200, "-321401"},
		{unready.URL, `{"jsonrpc":"2.0","id":1,"method":"supervisor_syncStatus"}`, 200, "-321401"},
		{unready.URL, `{"jsonrpc":"2.0","id":1,"method":"supervisor_crossSafe","params":["901"]}`, 200, "-321401"},
	} {
		method := http.MethodGet
		if c.body != "" {
			method = http.MethodPost
		}
		if status, reply := fetch(t, method, c.url, operator(t), c.body); status != c.status || !strings.Contains(reply, c.want) {
			t.Errorf("%s %.80s: got %d %.200s", c.url, c.body, status, reply)
		}
	}
}
