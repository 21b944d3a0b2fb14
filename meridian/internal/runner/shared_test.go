package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestOnlyNodesThatNoFaultCanSingleOutShareAProcess(t *testing.T) {
	const apart = "[settlement chain-0 chain-1 validator-0 entry-0 chain-0-replica-0 chain-1-replica-0]"
	for _, c := range []struct {
		options      Options
		delay, event string
		want         string
	}{
		{Options{}, "0s", "do: rollback, chain: 1", "[chains validator-0 entry-0]"},
		{Options{}, "0s", "do: kill, node: chain-1, for: 1s", "[chains chain-1 validator-0 entry-0]"},
		{Options{}, "0s", "do: freeze, node: chain-0-replica-0, for: 1s", "[chains validator-0 entry-0 chain-0-replica-0]"},
		{Options{}, "0s", "do: partition, sides: [[settlement], [others]], for: 1s", "[settlement chains validator-0 entry-0]"},
		{Options{}, "0s", "do: lose_packets, share: 0.1, for: 1s", apart},
		{Options{}, "1ms", "do: forge, chain: 0", apart},
		{Options{Supervise: true}, "0s", "do: forge, chain: 0", apart},
		{Options{endless: true}, "0s", "do: forge, chain: 0", apart},
	} {
		w, err := workload.Parse(fmt.Appendf(nil,
			"{network: {chains: 2, nodes: {per_chain: 2}, link_delay: %s}, cluster: {voters: 1}, events: [{at: 1s, %s}]}",
			c.delay, c.event))
		check(t, err)
		r := &run{Options: c.options}
		r.Workload = w
		check(t, r.place())
		check(t, r.stop())
		var names []workload.Node
		for _, n := range r.processes(w.Nodes()) {
			names = append(names, n.name)
		}
		if got := fmt.Sprint(names); got != c.want {
			t.Errorf("%+v: the processes are %s", c, got)
		}
	}
}

func TestAHeavyLoadsEntryPointsShareAProcessUnlessAFaultNamesThem(t *testing.T) {
	w, err := workload.Parse([]byte("{cluster: {voters: 1, entry_points: 3}, checks: {per_second: 200000}, " +
		"events: [{at: 1s, do: kill, node: entry-1, for: 1s}]}"))
	check(t, err)
	r := &run{Options: Options{Workload: w}}
	check(t, r.place())
	check(t, r.stop())
	var commands []string
	for _, n := range r.processes(w.EntryNodes()) {
		commands = append(commands, r.roleArgs(n)[0])
	}
	if got := fmt.Sprint(commands); got != "[entries entry]" {
		t.Errorf("the processes are %s", got)
	}
}

func TestManyChainsAreSpreadOverProcessesWithTheirReplicas(t *testing.T) {
	w, err := workload.Parse([]byte("{network: {chains: 121, nodes: {per_chain: 2}}, cluster: {voters: 1}}"))
	check(t, err)
	r := &run{Options: Options{Workload: w}}
	check(t, r.place())
	check(t, r.stop())
	var got []string
	for _, n := range r.processes(append(w.ChainNodes(), w.Replicas()...)) {
		args := r.roleArgs(n)
		members := strings.Split(args[slices.Index(args, "--nodes")+1], ",")
		got = append(got, fmt.Sprintf("%s runs %s with %d", n.name, args[0], len(members)))
	}
	if want := []string{"chains runs chains with 241", "chains-1 runs chains with 2"}; !slices.Equal(got, want) {
		t.Errorf("the processes are %q", got)
	}
}
