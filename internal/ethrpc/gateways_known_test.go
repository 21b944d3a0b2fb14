package ethrpc_test

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// pollThrough returns the error of one poll of a node.
func pollThrough(t *testing.T, address string) error {
	chain := ethrpc.New(config.Chain{ID: message.ChainIDFromUint64(901), Nodes: []string{address}}, slog.New(slog.DiscardHandler))
	defer chain.Close()
	_, err := chain.Nodes().Nodes[0].Poll(t.Context(), time.Minute)
	return err
}

func TestANodesOwnErrorShowsNoKey(t *testing.T) {
	node := optest.Serve(t, func(optest.Call) (any, error) { return nil, errors.New("s3cr3tK3y0123 is not allowed") })
	if err := pollThrough(t, node.URL+"/v2/s3cr3tK3y0123"); strings.Contains(err.Error(), "s3cr3t") {
		t.Errorf("the error shows the key: %v", err)
	}
}

func TestACloseAsTooBigIsARefusal(t *testing.T) {
	if known.Bug(t, "closed-as-too-big", `the close counts as no reply`) {
		return
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := websocket.Accept(w, r, nil); err == nil {
			_, _, _ = socket.Read(t.Context())
			_ = socket.Close(websocket.StatusMessageTooBig, "message too big")
		}
	}))
	defer proxy.Close()
	if err := pollThrough(t, "ws://"+proxy.Listener.Addr().String()); !ethrpc.Answered(err) {
		t.Errorf("the close counts as no reply: %v", err)
	}
}
