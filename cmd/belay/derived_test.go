package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/chaintest"
)

// initWithNoInbox returns the arguments of such an init, and the configuration that it would write.
func (n network) initWithNoInbox(t *testing.T, more ...string) (args []string, path string) {
	dir := filepath.Join(t.TempDir(), "cluster")
	args = []string{"init", dir, "--no-archive", "--settlement", n.settlement.endpoint.URL, "--chain", n.a.endpoint.URL}
	return slices.Concat(args, []string{"--chain", n.b.endpoint.URL}, more), provision.ConfigPath(dir, "validator-0")
}

func dependencySet(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "depset.json")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestInitAndDoctorRecognizeADerivedChain(t *testing.T) {
	n := newNetwork(t)
	rollup := n.a.ServeRollupNode(t, n.settlement.Chain)
	ofB := n.b.ServeRollupNode(t, n.settlement.Chain)
	ofB.ScheduleForks(map[string]uint64{"lagoon_time": 77})
	anchor := n.a.Add()
	for _, c := range []*chain{n.a, n.b, n.b, n.b} {
		c.MakeSafe(c.Add())
		c.finalize()
	}
	n.settlement.finalize()
	args, path := n.initWithNoInbox(t, "--chain", rollup.URL, "--chain", ofB.URL, "--activation", "902=77")
	outcome{0, "Chain 901 is derived"}.of(t, args...)
	got := load(t, path).Network
	a, b := got.Chains[0], got.Chains[1]
	if !a.Derived || !slices.Equal(a.RollupNodes, []string{rollup.URL}) || len(a.Nodes) != 1 {
		t.Errorf("chain 901 is %+v", a)
	}
	if !b.Derived || b.Activation != 77 || a.Anchor.Hash != anchor.Hash || b.Anchor.Timestamp != anchor.Time {
		t.Errorf("got %+v", got)
	}

	outcome{0, "it shows what it has derived"}.of(t, "doctor", "-c", path)
	cfg := load(t, path)
	cfg.Network.Chains[0].RollupNodes = []string{n.a.ServeRollupNode(t, n.b.Chain).URL}
	save(t, path, cfg)
	outcome{exitAttention, "it derives from chain 902, but settlement is chain 900"}.of(t, "doctor", "-c", path)
	cfg.Network.Chains[0].RollupNodes = nil
	save(t, path, cfg)
	outcome{exitAttention, "the chain has no rollup node"}.of(t, "doctor", "-c", path)

	cfg.Network = got
	save(t, path, cfg)
	n.foundAndServe(t, path)
	other := n.a.ServeRollupNode(t, n.settlement.Chain).URL
	outcome{exitFailed, "it derives from chain 902"}.of(t, "nodes", "add", "901", n.a.ServeRollupNode(t, n.b.Chain).URL, "-c", path)
	outcome{0, "rollup_nodes"}.of(t, "nodes", "add", "901", other, "-c", path)
	outcome{0, "rollup_nodes"}.of(t, "nodes", "remove", "901", rollup.URL, "-c", path)
	if a := agreed(t, path).Chains[0]; !slices.Equal(a.RollupNodes, []string{other}) || len(a.Nodes) != 1 {
		t.Errorf("chain 901 is %+v", a)
	}
}

// rollupNodes returns the flag that gives each chain one.
func (n network) rollupNodes(t *testing.T) (flag string, ofA, ofB *chaintest.RollupNode) {
	ofA, ofB = n.a.ServeRollupNode(t, n.settlement.Chain), n.b.ServeRollupNode(t, n.settlement.Chain)
	return "--chain=" + ofA.URL + "," + ofB.URL, ofA, ofB
}

func TestInitTakesNoAnchorThatANodeHasOnlySyncedTo(t *testing.T) {
	n := newNetwork(t)
	rollups, ofA, _ := n.rollupNodes(t)
	for _, c := range []*chain{n.a, n.b} {
		for range 3 {
			c.Add()
		}
		c.finalize()
	}
	ofA.SyncTo(n.a.Head())
	n.a.MakeSafe(n.a.Head())
	n.b.MakeSafe(n.b.Head())
	n.settlement.finalize()
	args, _ := n.initWithNoInbox(t, rollups)
	outcome{exitFailed, "chain 901: 0 of its rollup nodes show that they derived block"}.of(t, args...)
	ofA.DeriveAgain()
	outcome{0, "Chain 901 is derived"}.of(t, args...)
}

func TestInitReadsADependencySet(t *testing.T) {
	n := newNetwork(t)
	set := dependencySet(t, "\ufeff"+`{"dependencies": {"901": {"chainIndex": 901, "activationTime": 42},
		"0x386": {"chainIndex": "902", "activationTime": "60"}}, "overrideMessageExpiryWindow": 3600}`)
	rollups, ofA, ofB := n.rollupNodes(t)
	args, path := n.initWithNoInbox(t, "--dependency-set", set, rollups)
	outcome{exitFailed, "chain 901: its activation is given as 42 (1970-01-01T00:00:42Z), but its rollup nodes have 0"}.of(t, args...)
	ofA.ScheduleForks(map[string]uint64{"interop_time": 42})
	ofB.ScheduleForks(map[string]uint64{"lagoon_time": 60})
	outcome{0, "Chain 902 is activated at 1970-01-01T00:01:00Z"}.of(t, args...)
	got := load(t, path).Network
	if got.NeedsInbox() || got.Chains[0].Activation != 42 || got.ExpiryWindow != time.Hour {
		t.Errorf("got %+v", got)
	}
}

func TestInitTakesTheActivationFromTheRollupNodes(t *testing.T) {
	n := newNetwork(t)
	rollups, ofA, ofB := n.rollupNodes(t)
	ofA.ScheduleForks(map[string]uint64{"lagoon_time": 4_000_000_000})
	ofB.ScheduleForks(nil)
	args, path := n.initWithNoInbox(t, "--dependency-set", dependencySet(t, `{"dependencies":{"901":{},"902":{}}}`), rollups)
	outcome{0, "Chain 902 has no date for its activation"}.of(t, args...)
	cfg := load(t, path)
	if chains := cfg.Network.Chains; chains[0].Activation != 4_000_000_000 || chains[1].Activation != config.Undated {
		t.Errorf("got %+v", chains)
	}
	outcome{0, "get retry until that fork has a date"}.of(t, "doctor", "-c", path)
	cfg.Network.Chains[0].Activation = 0
	save(t, path, cfg)
	outcome{0, "logs before their time are no messages"}.of(t, "doctor", "-c", path)
}

func TestInitExplainsWhatADerivedChainLacks(t *testing.T) {
	n := newNetwork(t)
	rollup := n.a.ServeRollupNode(t, n.settlement.Chain).URL
	alone := newChain(t, 903).ServeRollupNode(t, n.settlement.Chain).URL
	rollups, _, ofB := n.rollupNodes(t)
	tooFew := "--chain " + ofB.URL + "," + rollup + "," + n.a.Serve(t).URL
	noRecord := n.a.ServeRollupNode(t, n.settlement.Chain)
	noRecord.Tamper("superroot", func(string) string { return `{"error":{"code":-32601,"message":"no such method"}}` })
	otherFork := n.a.ServeRollupNode(t, n.settlement.Chain)
	otherFork.ScheduleForks(nil)
	offBranch := "--chain " + n.a.ServeRollupNode(t, n.b.Chain).URL
	withSet := func(text string) string { return "--dependency-set " + dependencySet(t, text) }
	for flags, want := range map[string]outcome{
		"--chain " + rollup:       {exitUsage, "give --inbox, or the op-nodes"},
		"--derived 901,902":       {exitFailed, "Give the chain's op-nodes"},
		"--chain " + noRecord.URL: {exitFailed, "Give a rollup node that serves superroot_atTimestamp"},
		"--derived 7":             {exitUsage, "none of the nodes given serves it"},
		"--chain " + alone:        {exitFailed, "has only rollup nodes"},
		"--sequencer " + rollup:   {exitFailed, "give the sequencer's execution node"},
		tooFew:                    {exitFailed, "2 nodes must agree, so give 2 to 9, not 1"},
		withSet("chains"):         {exitFailed, "is not a dependency set"},
		offBranch:                 {exitFailed, "it derives from chain 902"},

		withSet(`{"dependencies":{"901":{}}}`):                                              {exitFailed, "has no chain 902"},
		withSet(`{"dependencies":{"901":{},"902":{},"903":{}}}`):                            {exitFailed, "names chain 903"},
		rollups + " --activation 901=1800000000000":                                         {exitFailed, "but its rollup nodes have 0"},
		rollups + " --chain " + otherFork.URL:                                               {exitFailed, "give them the same rollup configuration"},
		"--inbox 0x00000000000000000000000000000000000000b0 --activation 901=1800000000000": {exitFailed, "give it in seconds"},
	} {
		args, _ := n.initWithNoInbox(t, strings.Fields(flags)...)
		want.of(t, args...)
	}
}
