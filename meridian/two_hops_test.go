package main

import (
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/meridiantest"
)

// Only the first voter hears chain 1, and only the third hears settlement. Each reaches the second, so all have a quorum, but they do not reach each other.
const twoHops = `
name: two-hops
seed: 1
duration: 45s
network: {chains: 3, block_time: 2s, users: 10000}
settlement: {block_time: 12s, batch_interval: 60s, finality_delay: 120s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic: {messages_per_second: 100, accept_at: cross-unsafe, sources: {0: [1], 2: [1]}}
checks: {per_second: 50}
events:
  - {at: 10s, do: partition, sides: [[validator-0], [validator-2]], for: 32s}
  - {at: 10s, do: partition, sides: [[validator-0, validator-1], [settlement]], for: 32s}
  - {at: 10s, do: partition, sides: [[validator-1, validator-2], [chain-1]], for: 32s}
  - {at: 16s, do: rollback, chain: 1, depth: 5}
`

func TestARollbackIsReportedThoughSettlementIsHeardOnlyTwoHopsAway(t *testing.T) {
	dir := meridiantest.Folder(t)
	said, _ := meridian(t, "run", workloadFile(t, twoHops), "--out", dir).CombinedOutput() // The report says why it failed.
	var report judge.Report
	readJSON(t, filepath.Join(dir, runner.ReportJSON), &report)
	if broken := report.Promises[judge.Cascade].Violations; broken > 0 {
		t.Errorf("cascade is broken %d times:\n%.4000s", broken, said)
	}
}
