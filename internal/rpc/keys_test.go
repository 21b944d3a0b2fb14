package rpc_test

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// restarted is a validator that knows no key until it has caught up.
type restarted struct {
	rpctest.Backend
	caughtUp atomic.Bool
}

func (b *restarted) Key(token []byte) (api.Key, bool) {
	key, inForce := b.Backend.Key(token)
	return key, inForce && b.caughtUp.Load()
}

func TestASequencerThatSubscribesBeforeItsKeyIsKnownDoesNotStayAmongThePublic(t *testing.T) {
	backend := new(restarted)
	server := rpc.New(backend, rpc.Options{})
	socket := dial(t, open(t, server).URL, http.Header{"Authorization": {"Bearer " + rpctest.SequencerKey}})
	ask(t, socket, callOf("belay_subscribe", `"notices","0x0"`))
	if held := server.Public().InUse(admit.Subscriptions); held != 1 {
		t.Fatalf("the public has %d subscriptions, and not the one with an unknown key", held)
	}

	for range rpc.PublicSlots() + 1 {
		turn := new(admit.Turn)
		turn.Take(t.Context(), server.Public().Open())
		defer turn.End()
	}
	backend.caughtUp.Store(true)
	backend.Publish()
	hearing, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, notice, err := socket.Read(hearing); !bytes.Contains(notice, []byte("belay_subscription")) {
		t.Fatalf("while the public's slots were all held, it got %s, %v", notice, err)
	}
}
