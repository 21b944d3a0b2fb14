package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/provision"
)

func TestCommandsTakeAChainsNameWhereverTheyTakeItsID(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	cfg := load(t, path)
	cfg.Network.Chains[0].Name, cfg.Network.Chains[1].Name = "alpha", "beta"
	save(t, path, cfg)
	n.serve(t, "serve", "--config", path)
	source, m := n.a.emit()
	hash := source.Hash.Hex() // A test chain's transaction has its block's hash.
	consumer := n.b.consume(m)
	for _, step := range []struct {
		args string
		outcome
	}{
		{"why beta 1", outcome{0, "is cross-unsafe"}},
		{"exposure Alpha 1", outcome{0, "902 (beta)"}},
		{fmt.Sprint("check --on beta alpha ", hash, " 0"), outcome{0, "valid at"}},
		{fmt.Sprint("tx alpha ", hash), outcome{0, "cross-unsafe"}},
		{"keys issue one --chain alpha", outcome{0, "chain 901's sequencer"}},
		{"halt --reason x --chain gamma", outcome{exitUsage, "nor the name of any of 900, 901 (alpha), 902 (beta)"}},
		{"halt --reason x --chain=", outcome{exitUsage, "give a chain's ID or name"}},
		{"halts --json", outcome{0, "[]"}},
		{"halt --reason x --chain beta", outcome{0, "of chain 902"}},
		{"routes set cross-safe --from alpha --to beta", outcome{0, "from chain 901 (alpha) to chain 902 (beta)"}},
		{"void beta " + consumer.Block.String() + " --reason x --yes", outcome{0, "is void"}},
		{"notices", outcome{0, "voided at chain 902 (beta)"}},
		{"check --at soon {}", outcome{exitUsage, `--at takes a whole number, not "soon"`}},
		{"check [1]", outcome{exitUsage, "give an object"}},
	} {
		step.eventuallyOf(t, append(strings.Fields(step.args), "--config", path)...)
	}
}

func TestInitTakesNamesAndKeepsAReferenceInPlaceOfItsSecret(t *testing.T) {
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	url := strings.Replace(n.a.Serve(t).URL, "://", "://me:${PROVIDER_KEY}@", 1)
	args := n.initArgs(dir, "--sequencer", url, "--name", "901=alpha", "--block-time", "alpha=3s", "--agent", "alpha=127.0.0.1")
	must(t, outcome{0, "901 (alpha) 2 2"}.mismatchOf(launchWith(t, []string{"PROVIDER_KEY=hunter2"}, args...)))
	for _, path := range []string{provision.ConfigPath(dir, "validator-0"), provision.AgentConfigPath(dir, n.a.ID)} {
		text, err := os.ReadFile(path)
		if err != nil || strings.Contains(string(text), "hunter2") || !strings.Contains(string(text), url) {
			t.Errorf("%s has (%v):\n%s", path, err, text)
		}
	}
}
