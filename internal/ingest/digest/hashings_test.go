package digest

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestASecondHashingSkipsTheRootOnlyForTheExpectedSumAndThenProvesNoWait(t *testing.T) {
	chain := chaintest.New("A", 1, 1000)
	b, agent, node := chain.Add(chaintest.Emit("hello")), agenttest.New(t, chain.ID), chain.Serve(t)
	d, _ := digesterAlone(t, nil)
	nodes := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{node.URL}, Agent: agent.Config}, d.Logger)
	t.Cleanup(nodes.Close)
	d.Chains()[0].RPC, d.Chains()[0].Source = nodes, ethrpc.AgentFirst{Chain: nodes}
	d.Logs.Index, d.Logs.Filler, _ = startIndex(t)

	q, frames := question{Block: b.Block}, new(bytes.Buffer)
	header, logs, err := d.readAgain(t.Context(), q, "first", 0)
	if err := errors.Join(err, nodes.CompactReceipts(t.Context(), header, frames)); err != nil {
		t.Fatal(err)
	}
	first := d.rememberReading(0, header, logs)
	agent.Paths.HandleFunc(agentlink.ReceiptsPath, func(w http.ResponseWriter, _ *http.Request) { w.Write(frames.Bytes()) })
	node.Hold(chaintest.Receipts)

	for _, expected := range []uint64{first.Fingerprints + 1, first.Fingerprints} {
		d.hashings.Purge()
		if _, err := d.ownReading(t.Context(), request{question: q, expected: expected, purpose: forSecondHashing}, nil, func() {}); err != nil {
			t.Fatal(err)
		}
		second, _ := d.hashings.Get(q)
		if skipped := second.Reach == nil; !second.alike(first) || skipped != (expected == first.Fingerprints) {
			t.Errorf("expecting %d, it got %+v after %+v", expected, second, first)
		}
	}
	// With a context that has ended, only what is remembered can fill an order.
	ended, end := context.WithCancel(t.Context())
	end()
	if _, err := d.ownHashing(ended, order{question: q, expected: first.Fingerprints}, nil); err != nil {
		t.Errorf("the hashing is not remembered: %v", err)
	}
	if h, err := d.ownHashing(ended, order{question: q}, nil); err == nil && h.Reach == nil {
		t.Error("it has filled an order that needs the reach")
	}
}
