//go:build floods

package main

import (
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/test/known"
)

const peakMessages = `
name: peak-messages
seed: 50205
network: {chains: 12, block_time: 2s, users: 300000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic: {messages_per_second: 40000, other_logs_per_message: 1.0, accept_at: cross-unsafe, logs_per_transaction: 1}
`

// atPeakOnACoreEach needs five idle cores.
func atPeakOnACoreEach(t *testing.T, rest string) *judge.Report {
	dir := t.TempDir()
	// The report says why it failed.
	said, _ := meridian(t, "run", workloadFile(t, peakMessages+rest), "--validator-cores", "1", "--out", dir).CombinedOutput()
	t.Logf("%.4000s", said)
	report := readReport(t, dir)
	if !report.ValidRun {
		t.Fatalf("the run is not valid: %v", report.InvalidBecause)
	}
	return report
}

func TestAtPeakASlowLinkCausesNoRetryAfterARollback(t *testing.T) {
	report := atPeakOnACoreEach(t, `
duration: 40s
checks: {per_second: 10000}
events:
  - {at: 5s, do: slow_link, node: validator-2, delay: 50ms, for: 32s}
  - {at: 25s, do: rollback, chain: 2, depth: 5}
`)
	for _, v := range report.Violations {
		if v.Rule != "no-retry-for-a-slow-validator" {
			t.Fatalf("it broke %s", v.Rule)
		}
	}
	if retries := report.Promises[judge.Isolation].Violations; retries > 0 {
		t.Errorf("SLOW: the healthy validators said retry %d times", retries)
	}
}

func TestAtPeakChecksAreQuickAfterEveryVoterWasDown(t *testing.T) {
	if known.BugAlone(t, "E5", `SLOW: the checks' p99`) {
		return
	}
	report := atPeakOnACoreEach(t, `
duration: 25s
checks: {per_second: 40000}
events:
  - {at: 10s, do: kill, node: validator-0, for: 3s}
  - {at: 10s, do: kill, node: validator-1, for: 3s}
  - {at: 10s, do: kill, node: validator-2, for: 3s}
`)
	if len(report.Violations) > 0 {
		t.Fatalf("it broke %v", report.Violations)
	}
	if !report.SpeedKept {
		t.Errorf("SLOW: the checks' p99 was %.0f ms", report.CheckMs.P99)
	}
}
