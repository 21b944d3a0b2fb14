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
func (g *geth) buildsReplacement(first api.Block) (*engine.Payload, error) {
	ctx, access := g.t.Context(), &config.AgentEngine{URL: g.engineURL(), JWTSecretFile: g.secretFile, PlainGeth: true}
	node := sure(engine.Open(&config.Agent{Node: g.httpURL(), Engine: access}))
	defer node.Close()
	recipe := sure(node.Replacement(ctx, sure(node.ByHash(ctx, first.Hash)), sure(node.ByHash(ctx, g.genesis.Hash))))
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
