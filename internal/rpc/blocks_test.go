package rpc_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// endlessBlocks has as many events as a subscriber will take, unless it is to lose the cursor.
type endlessBlocks struct {
	rpctest.Backend
	losesCursor bool
	sent        atomic.Int64
}

func (b *endlessBlocks) FollowBlocks(_ context.Context, _ api.BlocksRequest, send func(api.BlockEvent) bool) error {
	if b.losesCursor {
		return &api.Error{Code: api.CodeCursorTooOld}
	}
	for send(api.BlockEvent{Type: api.Apply, Block: *rpctest.Block(91), ParentHash: rpctest.Block(90).Hash}) {
		b.sent.Add(1)
	}
	return nil
}

var subscribeToBlocks = fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_subscribe","params":["blocks",`+
	`{"chainID":"901","minLevel":"cross-unsafe","after":{"number":"0x5a","hash":"%v"}}]}`, rpctest.Block(90).Hash)

func TestASubscriberToBlocksThatNeverReadsHoldsNoQueueAndIsDropped(t *testing.T) {
	backend := new(endlessBlocks)
	server := rpctest.NewServer(backend)
	server.SetTransferTimeout(2 * time.Second)
	ask(t, dial(t, open(t, server).URL, nil), subscribeToBlocks)
	awaitSessions(t, server, 0)
	awaitInUse(t, server, admit.Subscriptions, 0)
	awaitInUse(t, server, admit.Memory, 0)
	// The kernel's buffers take a few megabytes, and each event has 300 bytes.
	if sent := backend.sent.Load(); sent > 250_000 {
		t.Errorf("%d events were taken for a subscriber that read none", sent)
	}
}

func TestASubscriberWhoseCursorLosesItsPlaceIsToldSo(t *testing.T) {
	socket := dial(t, open(t, rpctest.NewServer(&endlessBlocks{losesCursor: true})).URL, nil)
	ask(t, socket, subscribeToBlocks)
	if _, text, err := socket.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusPolicyViolation {
		t.Errorf("it got %s, %v", text, err)
	}
}
