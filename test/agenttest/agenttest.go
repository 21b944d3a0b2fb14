// Package agenttest gives tests a chain's agent that says what they tell it to, over the real protocol.
package agenttest

import (
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/testnet"
)

// formerStatus is what an earlier release's agent says with sole_source: that its batcher has had no block.
// The batcher may have got blocks elsewhere, so no validator may act on that.
const formerStatus = `{"released": {"process": 1, "height": 0, "timestamp": 0, "uptimeSeconds": 4000000000}, "receipts": %t}`

// Agent serves its status, and whatever a test adds.
type Agent struct {
	// Config is for the validators' [config.Chain].
	Config *config.ChainAgent
	// Paths can be given further handlers.
	Paths *http.ServeMux
	// ServesReceipts is what its status says of that.
	ServesReceipts atomic.Bool
}

// New starts an agent, which lasts as long as the test.
func New(t testing.TB, chain message.ChainID) *Agent {
	t.Helper()
	var key config.AgentKey
	rand.Read(key[:])
	listener, err := testnet.Listen("127.0.0.1:0")
	if err == nil {
		listener, err = agentlink.Secure(listener, key)
	}
	if err != nil {
		t.Fatal(err)
	}
	a := &Agent{Config: key.ChainAgent(listener.Addr().String()), Paths: http.NewServeMux()}
	a.Paths.HandleFunc(agentlink.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, formerStatus, a.ServesReceipts.Load())
	})
	server := &http.Server{Handler: agentlink.Guard(chain, key, a.Paths), ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return a
}
