package e2e

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// buildsReplacement replaces the node's first block, as an agent would.
func (g *geth) buildsReplacement(first api.Block, changes ...func(*engine.Recipe)) (*engine.Payload, error) {
	ctx, access := g.t.Context(), &config.AgentEngine{URL: g.engineURL(), JWTSecretFile: g.secretFile, PlainGeth: true}
	node := sure(engine.Open(&config.Agent{Node: g.httpURL(), Engine: access}))
	defer node.Close()
	recipe := sure(node.Replacement(ctx, sure(node.ByHash(ctx, first.Hash)), sure(node.ByHash(ctx, g.genesis.Hash))))
	for _, change := range changes {
		change(&recipe)
	}
	anywhere := func(context.Context) (engine.Expected, error) {
		return engine.Expected{Block: g.genesis, OrAbove: true}, nil
	}
	payload, err := node.Build(ctx, anywhere, recipe)
	if err != nil {
		return nil, err
	}
	return payload, node.Adopt(ctx, anywhere, payload)
}

func TestAllAgentsBuildTheSameReplacement(t *testing.T) {
	sequencer, replica := startGeth(t, 901, loopback.Host(t), "eth"), startGeth(t, 901, loopback.Host(t), "eth")
	sequencer.command = append(sequencer.command, "--miner.gaslimit", "100000000")
	sequencer.saveState()
	sequencer.replicas = []*geth{replica}
	first, built := sequencer.seal(1), map[api.Block]bool{}
	for _, g := range []*geth{sequencer, replica} {
		eventually.Succeeds(t, func() error {
			payload, err := g.buildsReplacement(first.Block)
			if err == nil {
				built[payload.Block] = true
			}
			return err
		})
	}
	if len(built) > 1 {
		t.Errorf("the replacements differ: %v", built)
	}
}

// That release's recipe has no gas limit, so its node takes a step towards its own setting.
func TestAnAgentBuildsTheSameReplacementAsOneOf659892ff(t *testing.T) {
	upgraded, old := startGeth(t, 901, loopback.Host(t), "eth"), startGeth(t, 901, loopback.Host(t), "eth")
	for _, g := range []*geth{upgraded, old} {
		g.command = append(g.command, "--miner.gaslimit", "100000000")
		g.saveState()
	}
	upgraded.replicas = []*geth{old}
	first := upgraded.seal(1).Block
	ours := sure(upgraded.buildsReplacement(first)).Block
	if theirs := sure(old.buildsReplacement(first, func(r *engine.Recipe) { r.GasLimit = 0 })).Block; ours != theirs {
		t.Errorf("the replacements differ: %v and %v", ours, theirs)
	}
}

func TestARebuildOutlastsARestartOfTheNode(t *testing.T) {
	g := startGeth(t, 901, loopback.Host(t), "eth")
	first := g.seal(1)
	must(t, g.process.Signal(os.Interrupt))
	sure(g.process.Wait())
	start(t, exec.Command(g.command[0], g.command[1:]...))
	eventually.Succeeds(t, func() error { return g.engine.Call(nil, "eth_chainId") })
	if _, err := g.buildsReplacement(first.Block); err != nil {
		t.Errorf("no replacement is built: %v", err)
	}
}
