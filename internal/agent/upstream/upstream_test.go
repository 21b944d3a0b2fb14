package upstream

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

func TestAProxysPageShowsNoKey(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "could not handle POST "+r.URL.Path, http.StatusBadGateway)
	}))
	defer proxy.Close()
	if err := New(proxy.URL+"/v2/s3cr3tK3y0123").Ask(t.Context(), nil, "eth_chainId"); strings.Contains(err.Error(), "s3cr3t") {
		t.Errorf("the error shows the key: %v", err)
	}
}

func TestAProgramsOwnErrorKeepsItsCodeAndShowsNoKey(t *testing.T) {
	program := optest.Serve(t, func(optest.Call) (any, error) {
		return nil, &api.Error{Code: -32099, Message: "s3cr3tK3y0123 is spent"}
	})
	err := New(program.URL+"/v2/s3cr3tK3y0123").Call(t.Context(), nil, "eth_chainId")
	if own, itsOwn := errors.AsType[rpc.Error](err); !itsOwn || own.ErrorCode() != -32099 || own.Error() != "... is spent" {
		t.Errorf("the error is %#v", err)
	}
}

func TestAConnectionThatGivesNoReplyIsLeft(t *testing.T) {
	var connections atomic.Int64
	program := rpc.NewServer()
	defer program.Stop()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if connections.Add(1) > 1 {
			program.WebsocketHandler(nil).ServeHTTP(w, r)
		} else if halfOpen, err := websocket.Accept(w, r, nil); err == nil {
			context.AfterFunc(t.Context(), func() { _ = halfOpen.CloseNow() })
		}
	}))
	defer server.Close()
	client := New("ws://" + server.Listener.Addr().String())
	defer client.Close()
	eventually.Succeeds(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		return client.Call(ctx, nil, "rpc_modules")
	})
}
