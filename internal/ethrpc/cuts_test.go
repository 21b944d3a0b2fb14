package ethrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// The node's Date header runs on as if nothing had happened, as it does across a quick restart.
func TestAHeadAfterACutHTTPConnectionFollowsABreak(t *testing.T) {
	n := newNode(t, "websocket")
	c := follow(t, "http", n)
	node := c.Nodes().Nodes[0]
	wantHead(t, c, n.add())
	for range 3 {
		var before uint64
		eventually(t, func() bool { // A starved machine may give a connection up as slow.
			_, err := node.Head(t.Context())
			before = node.Breaks()
			return err == nil && len(node.heads.idle) > 0
		})
		node.heads.noteTime(time.Hour) // So that no second request overtakes the one that finds the cut.
		node.heads.noteTime(time.Hour)
		n.hangUp()
		eventually(t, func() bool {
			_, err := node.Head(t.Context())
			return err == nil
		})
		if node.Breaks() == before {
			t.Fatal("the cut has left no trace")
		}
	}
}

func TestOnlyALostConnectionOrAGatewaysErrorIsASignOfARestart(t *testing.T) {
	for err, want := range map[error]bool{
		io.EOF:                                  true,
		syscall.ECONNREFUSED:                    true,
		&refusal{status: http.StatusBadGateway}: true,
		&refusal{Message: "header not found"}:   false,
		ErrNotFound:                             false,
		ErrThrottled:                            false,
		os.ErrDeadlineExceeded:                  false,
		context.DeadlineExceeded:                false,
		context.Canceled:                        false,
	} {
		if got := isCut(fmt.Errorf("reading a head: %w", err)); got != want {
			t.Errorf("%v gives %v", err, got)
		}
	}
}

// A proxy gives one error. The head is at once asked for in another form, so the poll itself has none.
func TestAnErrorThatAnotherFormHidesIsStillABreak(t *testing.T) {
	n := newNode(t, "websocket")
	var restarting atomic.Bool
	proxy, _ := n.intercept(t, "eth_getHeaderByNumber", func(w http.ResponseWriter, r *http.Request) {
		if !restarting.Load() {
			n.ServeHTTP(w, r)
			return
		}
		var call struct{ ID uint64 }
		_ = json.NewDecoder(r.Body).Decode(&call) // A wrong ID would be an error too.
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"error":{"code":-32603,"message":"upstream connect error"}}`, call.ID)
	})
	node := follow(t, "http", proxy).Nodes().Nodes[0]
	n.add()
	hasHead := func() bool {
		_, err := node.Head(t.Context())
		return err == nil
	}
	eventually(t, hasHead)
	before := node.Breaks()
	restarting.Store(true)
	if eventually(t, hasHead); node.Breaks() == before {
		t.Error("the error has left no trace")
	}
}
