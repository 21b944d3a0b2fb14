package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/provision"
)

// initWithNoInbox returns the arguments of such an init, and the configuration that it would write.
func (n network) initWithNoInbox(t *testing.T, more ...string) (args []string, path string) {
	dir := filepath.Join(t.TempDir(), "cluster")
	args = []string{"init", dir, "--settlement", n.settlement.endpoint.URL, "--chain", n.a.endpoint.URL}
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
	anchor := n.a.Add()
	for _, c := range []*chain{n.a, n.b, n.b, n.b} {
		c.MakeSafe(c.Add())
		c.finalize()
	}
	args, path := n.initWithNoInbox(t, "--chain", rollup.URL, "--derived", "902", "--activation", "902=77")
	outcome{0, "Chain 901 is derived"}.of(t, args...)
	got := load(t, path).Network
	a, b := got.Chains[0], got.Chains[1]
	if !a.Derived || !slices.Equal(a.RollupNodes, []string{rollup.URL}) || len(a.Nodes) != 1 {
		t.Errorf("chain 901 is %+v", a)
	}
	if !b.Derived || b.Activation != 77 || a.Anchor.Hash != anchor.Hash || b.Anchor.Timestamp != anchor.Time {
		t.Errorf("got %+v", got)
	}

	outcome{0, "by optimism_syncStatus"}.of(t, "doctor", "-c", path)
	outcome{0, "by the safe tag"}.of(t, "doctor", "-c", path)
	other := n.a.ServeRollupNode(t, n.settlement.Chain).URL
	outcome{0, "2 of 2 nodes call it safe"}.of(t, "nodes", "add", "901", other, "-c", path)
	outcome{0, "1 of 1 nodes call it safe"}.of(t, "nodes", "remove", "901", rollup.URL, "-c", path)
	cfg := load(t, path)
	if a := cfg.Network.Chains[0]; !slices.Equal(a.RollupNodes, []string{other}) || len(a.Nodes) != 1 {
		t.Errorf("chain 901 is %+v", a)
	}
	cfg.Network.Chains[0].RollupNodes = []string{n.a.ServeRollupNode(t, n.b.Chain).URL}
	save(t, path, cfg)
	outcome{exitAttention, "it derives from chain 902, but settlement is chain 900"}.of(t, "doctor", "-c", path)
}

func TestInitReadsADependencySet(t *testing.T) {
	n := newNetwork(t)
	set := dependencySet(t, "\ufeff"+`{"dependencies": {"901": {"chainIndex": 901, "activationTime": 42},
		"0x386": {"chainIndex": "902", "activationTime": "60"}}, "overrideMessageExpiryWindow": 3600}`)
	args, path := n.initWithNoInbox(t, "--dependency-set", set)
	outcome{0, "Chain 902 is activated at 1970-01-01T00:01:00Z"}.of(t, args...)
	got := load(t, path).Network
	if got.NeedsInbox() || got.Chains[0].Activation != 42 || got.ExpiryWindow != time.Hour {
		t.Errorf("got %+v", got)
	}
}

func TestInitExplainsWhatADerivedChainLacks(t *testing.T) {
	n := newNetwork(t)
	rollup := n.a.ServeRollupNode(t, n.settlement.Chain).URL
	alone := newChain(t, 903).ServeRollupNode(t, n.settlement.Chain).URL
	tooFew := "--derived 902 --chain " + rollup + "," + n.a.Serve(t).URL
	astray := "--derived 902 --chain " + n.a.ServeRollupNode(t, n.b.Chain).URL
	withSet := func(text string) string { return "--dependency-set " + dependencySet(t, text) }
	for flags, want := range map[string]outcome{
		"--derived 901":         {exitUsage, "give --inbox, or name with --derived"},
		"--derived 7":           {exitUsage, "none of the nodes given serves it"},
		"--chain " + alone:      {exitFailed, "has only rollup nodes"},
		"--sequencer " + rollup: {exitFailed, "give the sequencer's execution node"},
		tooFew:                  {exitFailed, "2 nodes must agree, so give 2 to 9, not 1"},
		withSet("chains"):       {exitFailed, "is not a dependency set"},
		astray:                  {exitFailed, "it derives from chain 902"},

		withSet(`{"dependencies":{"901":{}}}`):                   {exitFailed, "has no chain 902"},
		withSet(`{"dependencies":{"901":{},"902":{},"903":{}}}`): {exitFailed, "names chain 903"},
		"--derived 901,902 --activation 901=1800000000000":       {exitFailed, "give it in seconds"},
	} {
		args, _ := n.initWithNoInbox(t, strings.Fields(flags)...)
		want.of(t, args...)
	}
}
