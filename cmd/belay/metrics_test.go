package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

func TestAChainThatConsumesDuringAHaltShowsInTheMetrics(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	_, m := n.a.emit()
	n.b.consume(m)
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, "why", "902", "1", "--config", path)
	halt := begin(t, "halt", "--reason", "a drill", "--config", path)

	n.b.goesPastAHalt()
	n.b.consume(m)
	n.b.consume(m)
	wantMetrics(t, path, `belay_consumed_while_halted{chain="902"} 2`, `belay_consumed_while_halted{chain="901"} 0`)
	outcome{0, "is lifted"}.of(t, "resume", halt.String(), "--config", path)
	wantMetrics(t, path, `belay_consumed_while_halted{chain="902"} 0`)
}

func TestStatusShowsABackfillUntilItIsDone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path, old := n.shortFile(t), n.a.Add()
	n.a.Add()
	anchor, cfg := n.a.Add(), load(t, path)
	cfg.Network.ExpiryWindow = 1000 * time.Second
	cfg.Network.Chains[0].Anchor = config.Anchor{Number: 3, Hash: anchor.Hash, Timestamp: anchor.Time}
	save(t, path, cfg)
	n.a.endpoint.Hold(chaintest.Calls(old.Hash.Hex()))
	n.serve(t, "serve", "--config", path)
	outcome{0, "0.1% down to block 2 so far"}.eventuallyOf(t, "status", "--config", path)
	n.a.endpoint.Heal()
	eventually.Succeeds(t, func() error {
		node, err := clientOf(t, path).Node(t.Context())
		return expect(err == nil && len(node.Backfill) == 0, "still filling: %+v, %v", node.Backfill, err)
	})
}

func wantMetrics(t *testing.T, path string, lines ...string) {
	t.Helper()
	for _, line := range lines {
		eventually.Succeeds(t, func() error {
			response, err := http.Get("http://" + load(t, path).Listen.RPC + "/metrics")
			must(t, err)
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			return expect(strings.Contains(string(text), "\n"+line+"\n"), "no %s in:\n%s%v", line, text, err)
		})
	}
}
