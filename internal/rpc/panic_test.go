package rpc_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// buggy panics in each kind of read. A check that gives a wait gets as far as being held.
type buggy struct {
	rpctest.Backend
	waits atomic.Int64
}

func (*buggy) Exposure(ctx context.Context, _ message.ChainID, _ uint64) (api.Exposure, error) {
	admit.Pause(ctx)
	panic("a bug")
}

func (bug *buggy) Check(_ context.Context, b *check.Batch) {
	b.Answers[0] = api.Answer{Verdict: api.Valid, Level: api.Finalized}
	if b.Questions[0].Wait == 0 || bug.waits.Add(1)%2 == 0 {
		panic("a bug")
	}
	b.Answers[0], b.Events[0] = api.Answer{Verdict: api.Retry, Reason: api.ReasonNotSeen}, new(check.Event)
	b.Events[0].Happen()
}

func (*buggy) Node() api.Node { panic("a bug") }

func (*buggy) AwaitNotices(context.Context, uint64) ([]api.Notice, error) { panic("a bug") }

type sharedLog struct {
	sync.Mutex
	bytes.Buffer
}

func (l *sharedLog) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.Buffer.Write(p)
}

func TestAPanicInAReadIsAnErrorForItsCallerAlone(t *testing.T) {
	var log sharedLog
	server := rpc.New(new(buggy), rpc.Options{JWTSecret: rpctest.Secret, Log: slog.New(slog.NewTextHandler(&log, nil))})
	server.Mount("/page", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") }))
	door := open(t, server)
	entries := `["0x01` + strings.Repeat("0", 62) + `","0x03` + strings.Repeat("0", 62) + `"]`
	check := `{"accessList":` + entries + `,"minLevel":"finalized","executing":{"timestamp":"0x1"}`
	for call, want := range map[string]string{
		callOf("belay_exposure", `"0x1","0x1"`):                                       `"code":-32603`,
		callOf("belay_check", check+`}`):                                              `"code":-32603`,
		callOf("belay_check", check+`,"wait":30000}`):                                 `"code":-32603`,
		callOf("interop_checkAccessList", entries+`,"finalized",{"timestamp":"0x1"}`): `"code":-321401`,
	} {
		batch := "[" + call + "," + callOf("belay_halts", "") + "]"
		for _, reply := range []string{overHTTP(t, door.URL, nil, batch), overWebSocket(t, door.URL, nil, batch), overHTTP(t, door.AdminURL, operator(t), batch)} {
			if !strings.Contains(reply, want) || !strings.Contains(reply, `"result":[]`) {
				t.Errorf("%s got %s, and should have %s beside the halts", batch, reply, want)
			}
		}
	}
	for path, want := range map[string]int{"/page": http.StatusInternalServerError, "/readyz": http.StatusServiceUnavailable} {
		if status, _ := fetch(t, http.MethodGet, door.URL+path, nil, ""); status != want {
			t.Errorf("%s gave %d, want %d", path, status, want)
		}
	}
	subscriber := dial(t, door.URL, nil)
	ask(t, subscriber, callOf("belay_subscribe", `"notices","0x0"`))
	if _, _, err := subscriber.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusInternalError {
		t.Errorf("the subscription ended with %v", err)
	}

	awaitInUse(t, server, admit.Held, 0)
	awaitInUse(t, server, admit.Memory, 0)
	_, metrics := fetch(t, http.MethodGet, door.URL+"/metrics", nil, "")
	log.Lock()
	defer log.Unlock()
	if !strings.Contains(metrics, `belay_rpc_panics_total{method="belay_exposure"} 3`) || !strings.Contains(log.String(), "(*buggy).Exposure") {
		t.Errorf("the metrics or the log do not tell of it:\n%s\n%s", metrics, log.String())
	}
}
