package stories

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/receipts"
	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/chaintest"
)

// largeBlockLogs is the fewest of which single ones are hashed again.
const largeBlockLogs = 1800

// logsAgent is A's agent. It serves single logs as a real one does, but no block's receipts.
type logsAgent struct {
	cache *receipts.Cache
	// instead, unless nil, is the block whose logs it serves for any other.
	instead atomic.Pointer[block]
}

// withLogsAgent returns three voters that have yet to start.
func withLogsAgent(t *testing.T) ([]*node, *logsAgent) {
	n := newNetwork(t)
	voters, served, paths := n.found(3), agenttest.New(t, n.A.ID), http.NewServeMux()
	served.ServesReceipts.Store(true)
	chain := config.Chain{ID: n.A.ID, Nodes: []string{n.A.Serve(t).URL}}
	source := ethrpc.New(chain, slog.New(slog.DiscardHandler))
	t.Cleanup(source.Close)
	agent := &logsAgent{cache: receipts.New(machine.With(t.Context(), storysMachine()), source)}
	agent.cache.Serve(paths)
	served.Paths.HandleFunc(agentlink.LogsPath, func(w http.ResponseWriter, r *http.Request) {
		if other := agent.instead.Load(); other != nil {
			r.URL.Path, r.URL.RawPath = agentlink.LogsPath+other.Hash.Hex(), ""
		}
		paths.ServeHTTP(w, r)
	})
	for _, v := range voters {
		v.follows(n.A).Agent = served.Config
	}
	return voters, agent
}

func (a *logsAgent) reads(b *block) { a.cache.Prefetch(ethrpc.Header{Number: b.Number, Hash: b.Hash}) }

func distinctLogs(count int) (logs []chaintest.Log) {
	for k := range count {
		logs = append(logs, emit(fmt.Sprint("log ", k)))
	}
	return logs
}

// aloneHashes publishes a large block of A, whose receipts only this validator gets. No block's second hashing can be had.
func (v *node) aloneHashes(others []*node, agent *logsAgent) *block {
	for _, other := range others {
		refusesReceipts(other.endpoints[v.A])
	}
	b := v.A.Add(distinctLogs(largeBlockLogs)...)
	agent.reads(b)
	others[0].shows("cross-unsafe", b)
	refusesReceipts(v.endpoints[v.A])
	return b
}

func TestCheck_AForgeryInALargeBlockNeedsASecondHashingOfOnlyItsLog(t *testing.T) {
	voters, agent := withLogsAgent(t)
	start(voters...)
	b := voters[0].aloneHashes(voters[1:], agent)
	for k, v := range voters {
		index := uint32(899 * k)
		beyond := b.Message(index)
		beyond.Identifier.LogIndex = largeBlockLogs
		v.says(forged(b.Message(index)), "invalid no-such-log")
		v.says(beyond, "invalid no-such-log")
		v.says(b.Message(index), "valid cross-unsafe")
	}
}

func TestCheck_AnAgentThatServesOtherLogsProvesNoForgery(t *testing.T) {
	voters, agent := withLogsAgent(t)
	start(voters...)
	b := voters[0].aloneHashes(voters[1:], agent)
	beyond := b.Message(0)
	beyond.Identifier.LogIndex = largeBlockLogs
	other := b.Parent.Child(append(distinctLogs(7), distinctLogs(largeBlockLogs-8)...)...)
	agent.reads(other)
	agent.instead.Store(other)
	for _, v := range voters[:2] {
		v.neverSays(time.Second, "invalid", forged(b.Message(7)), api.LocalUnsafe)
		v.neverSays(time.Second, "invalid", beyond, api.LocalUnsafe)
		v.says(b.Message(7), "valid cross-unsafe")
		if said := v.said.String(); strings.Contains(said, "may be faulty") {
			t.Errorf("%s blames a processor for the agent's lie", v.config.Name)
		}
	}
}
