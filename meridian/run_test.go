package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/meridiantest"
)

func readJSON(t *testing.T, path string, v any) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, v)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// wantAllKept checks that a run was valid, and that each promise was examined and kept.
func wantAllKept(t *testing.T, dir string) {
	t.Helper()
	var report struct {
		ValidRun bool `json:"valid_run"`
		Promises map[string]struct{ Examined, Violations int }
	}
	readJSON(t, filepath.Join(dir, runner.ReportJSON), &report)
	if !report.ValidRun {
		t.Error("the run is not valid")
	}
	for _, name := range promiseNames {
		if p := report.Promises[name]; p.Violations > 0 {
			t.Errorf("%s: %+v", name, p)
		}
	}
	wantExaminedAndEnded(t, dir)
}

var promiseNames = []string{"support", "order", "cascade", "containment", "verdict", "halt", "durability", "recovery"}

// wantExaminedAndEnded holds even for a run that has met an open bug.
func wantExaminedAndEnded(t *testing.T, dir string) {
	t.Helper()
	promises := readReport(t, dir).Promises
	for _, name := range promiseNames {
		if promises[judge.Promise(name)].Examined == 0 {
			t.Errorf("%s was not examined", name)
		}
	}
	if left := processesIn(t, dir); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	dir := meridiantest.Folder(t)
	t.Log(succeed(t, "run", filepath.Join(moduleRoot, "workloads/smoke.yaml"), "--out", dir))
	wantAllKept(t, dir)

	simulator := readReport(t, dir).Simulator
	for duty, late := range simulator.LateMs {
		if late.Count == 0 {
			t.Errorf("the simulator's lateness at %s was not measured", duty)
		}
	}
	if simulator.BlocksRebuilt == 0 || simulator.TickMs == 0 || simulator.Cores["chains"] == 0 {
		t.Errorf("the report says too little of the simulator: %+v", simulator)
	}

	again := t.TempDir()
	succeed(t, "judge", dir, "--out", again)
	wantAllKept(t, again)
	if page, err := os.ReadFile(filepath.Join(again, runner.ReportHTML)); !strings.Contains(string(page), "smoke") {
		t.Errorf("the page does not name the run (%v)", err)
	}
}

const quickBlocks = `
duration: 20s
network: {chains: 3, block_time: 500ms, block_time_overrides: {1: 250ms, 2: 2s}, micros_per_log: 7, announce_rewinds: true}
settlement: {block_time: 2s, batch_interval: 6s, finality_delay: 8s}
traffic: {same_timestamp_share: 0.2}
checks: {min_level: {cross-unsafe: 0.9, cross-safe: 0.1}, mix: {real: 0.7, forged: 0.1, future: 0.1, rolled_back: 0.1}}
events:
  - {at: 4.6s, do: rollback, chain: 1, depth: 5, sent: true}
  - {at: 9s, do: cycle, chains: [0, 1], circular: true}
  - {at: 12s, do: kill, node: follower, for: 1s}
  - {at: 15s, do: halt, for: 2s}
`

func TestBlocksThatShareTimestampsAreJudged(t *testing.T) {
	t.Parallel()
	dir := meridiantest.Folder(t)
	t.Log(succeed(t, "run", workloadFile(t, quickBlocks), "--out", dir))
	wantAllKept(t, dir)
}

const agentsAndADerivedChain = `
duration: 20s
network: {chains: 2, derived: [1], nodes: {per_chain: 2}}
settlement: {block_time: 2s, batch_interval: 6s, finality_delay: 8s}
checks: {min_level: {cross-unsafe: 0.7, cross-safe: 0.2, finalized: 0.1}, mix: {real: 0.9, rolled_back: 0.1}}
events:
  - {at: 5s, do: rollback, chain: 0, depth: 2}
  - {at: 8s, do: kill, node: agent-1, for: 3s}
  - {at: 9s, do: rollback, chain: 1, depth: 2}
  - {at: 12s, do: kill, node: follower, for: 1s}
  - {at: 15s, do: halt, for: 2s}
`

func TestAgentsAndDerivedChainsAreJudged(t *testing.T) {
	t.Parallel()
	dir := meridiantest.Folder(t)
	t.Log(succeed(t, "run", workloadFile(t, agentsAndADerivedChain), "--out", dir, "--agents"))
	wantAllKept(t, dir)
	report := readReport(t, dir)
	if len(report.Events) != 5 || report.AgentCores == 0 {
		t.Errorf("%d events were fired, and the agents took %v cores", len(report.Events), report.AgentCores)
	}
	for chain, levels := range report.Timeline.Levels {
		if heads := levels[len(levels)-1].Heads; heads[len(heads)-1] <= 1 {
			t.Errorf("chain %d finalized nothing: its heads are %v", chain, heads)
		}
	}
}

// tiny has 5 nodes, and pauses one of them, since a stopped process takes no notice of most signals.
const tiny = `
network: {chains: 2}
cluster: {voters: 1}
events: [{at: 0s, do: pause, node: chain-1, for: 50s}]
`

func workloadFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "workload.yaml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAnInterruptedRunnerLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		for _, network := range []string{"--isolate=false", "--isolate=true"} {
			t.Run(fmt.Sprint(signal, network), func(t *testing.T) {
				dir := meridiantest.Folder(t)
				cmd, out := background(t, "run", workloadFile(t, tiny), "--out", dir, network)
				out.await(t, "chain-1 is stopped")
				if running := processesIn(t, dir); len(running) < 5 {
					t.Fatalf("want a runner and 5 nodes in 4 processes, but found %v", running)
				}
				if err := cmd.Process.Signal(signal); err != nil {
					t.Fatal(err)
				}
				if cmd.Wait() == nil {
					t.Error("an interrupted run exited 0")
				}
				eventually(t, "no process is left", func() bool { return len(processesIn(t, dir)) == 0 })
			})
		}
	}
}

func TestUpIsReachableFromOutsideAndTakesInjections(t *testing.T) {
	t.Parallel()
	dir := meridiantest.Folder(t)
	cmd, out := background(t, "up", workloadFile(t, "network: {chains: 2}"), "--dir", dir, "--isolate")
	out.await(t, "Ctrl-C")
	var endpoints runner.Endpoints
	readJSON(t, filepath.Join(dir, "endpoints.json"), &endpoints)
	if len(endpoints.Validators) != 3 || len(endpoints.Chains) != 2 {
		t.Fatalf("endpoints: %+v", endpoints)
	}
	curl := regexp.MustCompile(`curl .*`).FindString(out.String())
	eventually(t, "the curl line answers valid", func() bool {
		answer, _ := exec.Command("sh", "-c", curl).Output()
		return strings.Contains(string(answer), `"valid"`)
	})

	succeed(t, "inject", "--dir", dir, "{do: partition, sides: [[leader], [others]], for: 1s}")
	succeed(t, "inject", "--dir", dir, "{do: forge, chain: 1}")
	out.await(t, "invalid-message at chain-1")
	if refusal, err := meridian(t, "inject", "--dir", dir, "{do: forge, chain: 2}").CombinedOutput(); err == nil || !strings.Contains(string(refusal), "no chain 2") {
		t.Errorf("a bad event gave %q (%v)", refusal, err)
	}

	if err := cmd.Process.Signal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("up ended with %v", err)
	}
}

func TestABadWorkloadStartsNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "out")
	out, err := meridian(t, "run", workloadFile(t, "name: x\nnetwork: {chainz: 2}"), "--out", dir).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "line 2: network.chainz") {
		t.Errorf("got %q (%v)", out, err)
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("it made the run's folder")
	}
}

const oneChainContained = `
duration: 18s
network: {chains: 3, block_time: 1s}
settlement: {block_time: 2s, batch_interval: 6s, finality_delay: 8s}
traffic: {same_timestamp_share: 0}
checks: {mix: {real: 0.9, rolled_back: 0.1}}
events:
  - {at: 0s, do: set_route, from: 0, min_level: cross-safe}
  - {at: 2s, do: halt, from: 1, to: 2, for: 4s}
  - {at: 8s, do: kill, node: follower, for: 1s}
  - {at: 16.5s, do: rollback, chain: 0, depth: 4}
`

func TestARollbackOfAChainWhoseRoutesAskForCrossSafeUndoesNoOtherChain(t *testing.T) {
	t.Parallel()
	dir := meridiantest.Folder(t)
	t.Log(succeed(t, "run", workloadFile(t, oneChainContained), "--out", dir))
	wantAllKept(t, dir)
	report := readReport(t, dir)
	if report.BlocksUndone == 0 || report.BlocksUndone > 4 {
		t.Errorf("a rollback of 4 blocks undid %d", report.BlocksUndone)
	}
	for promise, rule := range map[judge.Promise]string{judge.Verdict: "route-level", judge.Halt: "only-that-is-halted"} {
		if report.Promises[promise].Rules[rule].Examined == 0 {
			t.Errorf("%s was not examined", rule)
		}
	}
}

// Chain 2 takes only from 1, which takes from 0 with no age.
const oneChainAged = `
name: aged
duration: 22s
network: {chains: 3, block_time: 1s}
settlement: {block_time: 2s, batch_interval: 20s, finality_delay: 8s}
traffic: {same_timestamp_share: 0, sources: {0: [], 1: [0], 2: [1]}}
checks: {mix: {real: 0.9, rolled_back: 0.1}}
events:
  - {at: 0s, do: set_route, to: 2, min_age: 6s}
  - {at: 2s, do: halt, from: 2, to: 0, for: 4s}
  - {at: 4s, do: kill, node: follower, for: 1s}
  - {at: 15.5s, do: rollback, chain: 0, depth: 4}
`

func TestAChainWithALeastAgeOutlivesARollbackTwoStepsAway(t *testing.T) {
	t.Parallel()
	dir := meridiantest.Folder(t)
	t.Log(succeed(t, "run", workloadFile(t, oneChainAged), "--out", dir))
	wantAllKept(t, dir)
	report := readReport(t, dir)
	if report.Promises[judge.Verdict].Rules["route-age"].Examined == 0 || report.Answers["retry/too-young"] == 0 {
		t.Errorf("the age was not examined; the answers are %v", report.Answers)
	}
	for _, cascade := range report.Cascades {
		if slices.Contains(cascade.Chains, 2) {
			t.Errorf("the rollback reached chain 2: %+v", cascade)
		}
	}
	if len(report.Cascades) == 0 || !slices.Contains(report.Cascades[0].Chains, 1) {
		t.Errorf("it did not reach chain 1, which has no age: %+v", report.Cascades)
	}
}
