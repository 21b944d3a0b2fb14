// Package agenttest gives tests a chain's agent that says what they tell it to, over the real protocol.
package agenttest

import (
	"crypto/rand"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// Agent has been its batcher's only source since before the chain began. At first it has released no block.
type Agent struct {
	// Config is for the validators' [config.Chain].
	Config *config.ChainAgent
	// Paths can be given further handlers.
	Paths *http.ServeMux

	released atomic.Uint64
	process  atomic.Uint64
	silent   atomic.Bool
}

// New starts an agent, which lasts as long as the test.
func New(t testing.TB, chain message.ChainID) *Agent {
	t.Helper()
	var key config.AgentKey
	rand.Read(key[:])
	listener, err := agentlink.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	a := &Agent{Config: key.ChainAgent(listener.Addr().String()), Paths: http.NewServeMux()}
	a.Paths.HandleFunc(agentlink.StatusPath, a.serveStatus)
	server := &http.Server{Handler: agentlink.Guard(chain, key, a.Paths), ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return a
}

// Release makes the agent say that the batcher has had the blocks up to a height.
func (a *Agent) Release(height uint64) { a.released.Store(height) }

// Restart makes the agent speak as a new process.
func (a *Agent) Restart() { a.process.Add(1) }

// Silence makes the agent take questions, and never answer them.
func (a *Agent) Silence() { a.silent.Store(true) }

func (a *Agent) serveStatus(w http.ResponseWriter, r *http.Request) {
	if a.silent.Load() {
		<-r.Context().Done()
		return
	}
	released := &agentlink.Released{Process: a.process.Load(), Height: a.released.Load(), UptimeSeconds: time.Now().Unix()}
	_ = json.NewEncoder(w).Encode(agentlink.Status{Released: released})
}
