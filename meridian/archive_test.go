package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/test/s3test"
)

// The history is twice the validators' disk budget, so a part of it is only in the store.
const archived = `
name: archived
seed: 14
duration: 12s
network:
  chains: 2
  block_time: 1s
  expiry_window: 2h
  history: {span: 2h, messages_per_second: 4}
  nodes: {per_chain: 2}
settlement: {block_time: 1s, batch_interval: 2s, finality_delay: 2s}
cluster: {voters: 3, entry_points: 1, archive: {delay: 30ms}}
traffic: {messages_per_second: 50, message_age: {window: 1}, same_timestamp_share: 0}
checks: {per_second: 50, messages_per_check: {1: 0.9, 8: 0.1}}
events:
  - {at: 4s, do: kill, node: follower, for: 2s, disk: empty}
`

// pageForACheck is in a validator's metrics once it has read a page from the store for a check, with a key or without.
var pageForACheck = regexp.MustCompile(`(?m)^belay_index_fetch_seconds_count\{from="archive",lane="(asked|keyed)-page"\} [1-9]`)

// awaitPageForACheck reports whether some validator of a run has shown that, before ctx ends.
// Latencies cannot show it: a few checks fill the caches, and the report may count none of those.
func awaitPageForACheck(ctx context.Context, dir string) bool {
	client := http.Client{Timeout: 5 * time.Second}
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		var endpoints runner.Endpoints
		text, _ := os.ReadFile(filepath.Join(dir, "endpoints.json"))
		_ = json.Unmarshal(text, &endpoints) // There are none until the run is ready.
		for _, v := range endpoints.Validators {
			if response, err := client.Get(v.RPC + "/metrics"); err == nil {
				metrics, _ := io.ReadAll(response.Body)
				if response.Body.Close(); pageForACheck.Match(metrics) {
					return true
				}
			}
		}
	}
	return false
}

func TestOldHistoryIsCheckedFromARealStore(t *testing.T) {
	t.Parallel()
	dir, file := meridiantest.Folder(t), filepath.Join(t.TempDir(), "archived.yaml")
	if err := os.WriteFile(file, []byte(archived), 0o644); err != nil {
		t.Fatal(err)
	}
	running, ended := context.WithCancel(t.Context())
	defer ended()
	waited := make(chan bool, 1)
	go func() { waited <- awaitPageForACheck(running, dir) }()
	t.Log(succeed(t, "run", file, "--out", dir, "--s3-server", s3test.Program(t), "--tuning", "{index_budget_mb: 2}"))
	var report struct {
		Old      struct{ Count int } `json:"old_check_ms"`
		Consumed float64             `json:"messages_per_second"`
		Returns  []struct {
			OldestMs float64 `json:"oldest_ms"`
		}
	}
	readJSON(t, filepath.Join(dir, runner.ReportJSON), &report)
	if ended(); report.Old.Count == 0 || !<-waited {
		t.Errorf("no check waited for the store: %+v", report.Old)
	}
	if report.Consumed == 0 {
		t.Error("no block consumed an old message")
	}
	if len(report.Returns) != 1 || report.Returns[0].OldestMs == 0 {
		t.Errorf("the emptied validator did not answer for the oldest messages: %+v", report.Returns)
	}
	if left := processesIn(t, dir); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}
