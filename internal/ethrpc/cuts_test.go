package ethrpc

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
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
