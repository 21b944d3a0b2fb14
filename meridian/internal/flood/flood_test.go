package flood

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/test/eventually"
)

// victim counts what reaches it.
type victim struct {
	want              []byte
	seen, connections atomic.Int64
	anonymous         atomic.Bool
	sources           sync.Map
}

func (v *victim) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.Method == http.MethodGet {
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			context.AfterFunc(r.Context(), func() { _ = socket.CloseNow() })
			_, body, _ = socket.Read(r.Context())
			defer socket.Read(r.Context()) //nolint:errcheck // It holds the socket until the attacker leaves.
		}
	}
	if r.Header.Get("Authorization") != "" {
		v.anonymous.Store(false)
	}
	v.seen.Add(int64(bytes.Count(body, v.want)))
}

func TestEachFloodReachesItsSize(t *testing.T) {
	const size = 300
	for with, want := range map[string]string{
		workload.FloodChecks: "belay_check", workload.FloodReads: "belay_status", workload.FloodJunk: "no_such_method",
		workload.FloodSubscriptions: "belay_subscribe", workload.FloodConnections: "",
	} {
		t.Run(with, func(t *testing.T) {
			t.Parallel()
			v := &victim{want: []byte(want)}
			v.anonymous.Store(true)
			server := httptest.NewUnstartedServer(v)
			server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
				if state == http.StateNew {
					v.connections.Add(1)
					v.sources.Store(conn.RemoteAddr().(*net.TCPAddr).IP.String(), true)
				}
			}
			server.Start()
			defer server.Close()

			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			ended := make(chan Outcome, 1)
			go func() {
				outcome, _ := Run(ctx, Options{traffic.NewPlan(workload.Default(), time.Now()), server.Listener.Addr().String(), with, size})
				ended <- outcome
			}()
			eventually.Holds(t, "the flood's arrival", func() bool { return v.connections.Load() >= size && (want == "" || v.seen.Load() >= size/9) })
			stop()
			outcome := <-ended
			if _, own := v.sources.Load("127.0.0.1"); own || !v.anonymous.Load() {
				t.Error("the flood came from the simulated nodes' address, or with a key")
			}
			// Callers that find the flood behind its rate at the same moment may each send a batch.
			if most := size*outcome.Took.Seconds() + 16*batchCalls; float64(outcome.Requests) > most {
				t.Errorf("it sent %d requests, want at most %.0f", outcome.Requests, most)
			}
		})
	}
}
