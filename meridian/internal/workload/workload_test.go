package workload

import (
	"errors"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

func mustParse(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Parse([]byte(text))
	if err != nil {
		t.Fatalf("%v in:\n%s", err, text)
	}
	return w
}

func wantRoundTrip(t *testing.T, w *Workload) {
	t.Helper()
	text, err := w.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if again := mustParse(t, string(text)); !reflect.DeepEqual(again, w) {
		t.Fatalf("%s came back as\n%+v, want\n%+v", text, again, w)
	}
}

func TestStandardWorkloadsSurviveBeingSaved(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.yaml")
	if len(paths) < 7 {
		t.Fatalf("found only %v", paths)
	}
	nested, _ := filepath.Glob("../../../workloads/*/*.yaml")
	for _, path := range append(append(paths, nested...), "testdata/example.yaml") {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		wantRoundTrip(t, w)
	}
}

func TestOverrides(t *testing.T) {
	w, err := Load("testdata/example.yaml")
	if err != nil {
		t.Fatal(err)
	}
	got := []any{w.BlockTime(3), w.BlockTime(4), w.AcceptAt(7), w.AcceptAt(8), w.Sources(5), len(w.Sources(6)), len(w.Sources(7))}
	want := []any{time.Second, 2 * time.Second, api.CrossSafe, api.CrossUnsafe, []int{0, 4}, 0, 8}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestDefaults(t *testing.T) {
	for _, empty := range []string{"", "# nothing\n"} {
		if w := mustParse(t, empty); !reflect.DeepEqual(w, Default()) {
			t.Errorf("%q gave %+v", empty, w)
		}
	}
	want := Default()
	want.Network.Chains, want.Traffic.ChainSkew, want.Checks.Mix = 2, 0, Mix{Forged: 1}
	want.Events = []Event{{At: time.Second, Do: Rollback, Depth: 1}, {Do: Kill, Node: Leader, For: time.Second, Disk: DiskKeep}}
	got := mustParse(t, `
network: {chains: 2}
traffic: {chain_skew: 0}
checks: {mix: {forged: 1}}
events: [{at: 1s, do: rollback, chain: 0}, {at: 0s, do: kill, node: leader, for: 1s}]`)
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%+v, want\n%+v", got, want)
	}
}

func TestEventsForAgentsAreSkippedWithoutAgents(t *testing.T) {
	w := mustParse(t, `
network: {chains: 4}
events:
  - {at: 1s, do: kill, node: agent-3, for: 1s}
  - {at: 2s, do: partition, sides: [[agent-0], [others]], for: 1s}
  - {at: 3s, do: partition, sides: [[agent-1, chain-1], [others]], for: 1s}`)
	want := []Event{{At: 3 * time.Second, Do: Partition, Sides: [][]Node{{"chain-1"}, {Others}}, For: time.Second}}
	if got := w.Schedule(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	wantRoundTrip(t, w)
	w.Cluster.Agents = true
	if got := w.Schedule(); !reflect.DeepEqual(got, w.Events) {
		t.Errorf("with agents got %v, want %v", got, w.Events)
	}
	if _, err := Parse([]byte("network: {chains: 4}\nevents: [{at: 1s, do: kill, node: agent-4, for: 1s}]")); err == nil {
		t.Error("a chain that does not exist has an agent")
	}
}

func TestScheduleUnrollsRepeats(t *testing.T) {
	w := mustParse(t, `
duration: 30s
events:
  - {at: 10s, do: forge, chain: 1, every: 10s}
  - {at: 5s, do: forge, chain: 2, every: 5s, times: 3}`)
	var got [][2]int
	for _, e := range w.Schedule() {
		got = append(got, [2]int{int(e.At.Seconds()), e.Chain})
	}
	if want := [][2]int{{5, 2}, {10, 1}, {10, 2}, {15, 2}, {20, 1}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestErrorsNameTheLineAndField(t *testing.T) {
	const events = "events:\n  - {at: 1s, do: forge, chain: 0}\n  - "
	for _, c := range []struct {
		text           string
		line           int
		field, problem string
	}{
		{"name: x\nnetwork:\n  chain: 3", 3, "network.chain", "unknown field"},
		{"name: x\nnetwork: {chains: many}", 2, "network.chains", "cannot unmarshal"},
		{"name: x\nduration: 10", 2, "duration", "not a duration"},
		{"network:\n  block_time: 1500ms", 2, "network.block_time", "whole seconds"},
		{"network:\n  block_time_overrides:\n    9: 1s", 3, "network.block_time_overrides.9", "no chain 9"},
		{"\ntraffic: {accept_at: safe}", 2, "traffic.accept_at", "is not local-unsafe"},
		{"\ntraffic: {sources: {1: [7]}}", 2, "traffic.sources.1", "no chain 7"},
		{"checks:\n  mix: {real: 0.5}", 2, "checks.mix", "add up to 0.5"},
		{"checks:\n  min_level: {safe: 1}", 2, "checks.min_level.safe", "unknown field"},
		{"network:\n  rebuild_speed: 1", 2, "network.rebuild_speed", "must be over 1"},
		{events + "{at: 1s, do: set_route, min_age: 1500ms}", 3, "events[1].min_age", "whole seconds"},
		{"\ncluster: {voters: 2}", 2, "cluster.voters", "1, 3 or 5"},
		{"network:\n  derived: [4]", 2, "network.derived[0]", "no chain 4"},
		{"events: [{at: 1s, do: reset, node: chain-1, for: 1s}]", 1, "events[0].node", "a node of a derived chain"},
		{events + "{at: 1s, do: set_route, from: 1, min_level: safe}", 3, "events[1].min_level", "is not local-unsafe"},
		{events + "{at: 1s, do: set_route, from: 1}", 3, "events[1].min_level", "needs this field"},
		{events + "{at: 1s, do: halt, to: 99, for: 1s}", 3, "events[1].to", "99"},
		{"network:\n  block_time: 10ms", 2, "network.block_time", "at least 100ms"},
		{"network:\n  micros_per_log: -1", 2, "network.micros_per_log", "from 0"},
		{events + "{at: 1s, do: slow_cpu, node: leader, share: 1, for: 1s}", 3, "events[1].share", "use pause"},
		{events + "{at: 1s, do: forge, chain: 0, sent: true}", 3, "events[1].sent", "no such field"},
		{"name: x\nname: y", 2, "syntax", "already defined"},
		{events + "{at: 1s, do: explode}", 3, "events[1].do", "one of"},
		{events + "{at: 1s, do: forge}", 3, "events[1].chain", "needs"},
		{events + "{do: forge, chain: 0}", 3, "events[1].at", "needs"},
		{events + "{at: 1s, do: forge, chain: 0, depth: 2}", 3, "events[1].depth", "no such field"},
		{events + "{at: 1s, do: forge, chain: 0, deep: 2}", 3, "events[1].deep", "unknown field"},
		{events + "{at: 2m, do: forge, chain: 0}", 3, "events[1].at", "outside the run"},
		{events + "{at: 1s, do: forge, chain: 0, every: 40s, times: 3}", 3, "events[1].times", "outside the run"},
		{events + "{at: 1s, do: pause, node: reader-0, for: 1s}", 3, "events[1].node", "no node"},
		{events + "{at: 1s, do: kill, node: chain-0, for: 1s, disk: empty}", 3, "events[1].disk", "only a validator"},
		{events + "{at: 1s, do: freeze, node: chain-0-replica-0, for: 1s}", 3, "events[1].node", "no node"},
		{events + "{at: 1s, do: lag, node: leader, delay: 1s, for: 1s}", 3, "events[1].node", "a node of a chain"},
		{events + "{at: 1s, do: lie, node: chain-0, how: finality, for: 1s}", 3, "events[1].how", "only a node of settlement"},
		{events + "{at: 1s, do: kill, node: leader, for: 1s, behind: 2}", 3, "events[1].behind", "only a node of a chain"},
		{events + "{at: 1s, do: kill, node: chain-0, for: 1s, catch_up: 2s}", 3, "events[1].catch_up", "needs behind"},
		{events + "{at: 1s, do: flood, with: water, factor: 2, for: 1s}", 3, "events[1].with", "one of"},
		{"\nnetwork: {nodes: {lag: 30}}", 2, "network.nodes.lag", "not a duration"},
		{events + "{at: 1s, do: cycle, chains: [1, 1]}", 3, "events[1].chains", "twice"},
		{events + "{at: 1s, do: partition, sides: [[leader], [leader]], for: 1s}", 3, "events[1].sides[1]", "twice"},
	} {
		_, err := Parse([]byte(c.text))
		var got *Error
		if !errors.As(err, &got) || got.Line != c.line || got.Field != c.field || !strings.Contains(got.Problem, c.problem) {
			t.Errorf("%q:\n got %v\nwant line %d: %s: ...%s...", c.text, err, c.line, c.field, c.problem)
		}
	}
}

func TestChaosIsRepeatableAndFair(t *testing.T) {
	seen := map[any]bool{}
	for seed := range uint64(300) {
		w := Chaos(seed, 1)
		if !reflect.DeepEqual(w, Chaos(seed, 1)) {
			t.Fatalf("seed %d drew two workloads", seed)
		}
		wantRoundTrip(t, w)
		actions, losers, overlaps := map[Action]bool{}, map[Node]int{}, 0
		for i, e := range w.Events {
			actions[e.Do], seen[e.Disk] = true, true
			if e.Do == Kill && e.Disk != DiskKeep && e.Node.Role() != RoleReader {
				losers[e.Node]++
			}
			if i > 0 && e.At < w.Events[i-1].At+w.Events[i-1].For {
				overlaps++
			}
		}
		if lost := len(losers) + max(losers[Leader]-1, 0); lost > w.Cluster.Voters/2 || len(actions) != len(chaosActions) || overlaps < 2 {
			t.Fatalf("seed %d: %d of %d voters lose disks, with %d actions and %d overlaps", seed, lost, w.Cluster.Voters, len(actions), overlaps)
		}
		seen[w.Cluster] = true
	}
	for _, want := range []any{DiskKeep, DiskEmpty, DiskOld, DiskDamaged, Cluster{Voters: 3, EntryPoints: 2}, Cluster{Voters: 5, Readers: 2, EntryPoints: 2}} {
		if !seen[want] {
			t.Errorf("no seed drew %v", want)
		}
	}
}

func TestAShortenedWorkloadKeepsTheEventsThatBeginInIt(t *testing.T) {
	w := mustParse(t, "events: [{at: 5s, do: halt, for: 8s, every: 10s}]")
	if err := w.Shorten(20 * time.Second); err != nil {
		t.Fatal(err)
	}
	want := []Event{{At: 5 * time.Second, Do: Halt, For: 8 * time.Second}, {At: 15 * time.Second, Do: Halt, For: 5 * time.Second}}
	if got := w.Schedule(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	wantRoundTrip(t, w)
	if w.Shorten(time.Minute) == nil {
		t.Error("it was made longer")
	}
}
