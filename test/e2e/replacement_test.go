package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/agenttest"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

func TestAnAgentRebuildsAfterAmsterdam(t *testing.T) {
	t.Parallel()
	n := &network{t: t, bin: builtPrograms(t)}
	g, belay := startGeth(t, 901, loopback.Host(t), "eth", "amsterdam"), agenttest.NewBelay(t)
	on, invalid := g.seal(1).Block, g.seal(2, send(g, "invalid")).Block
	g.seal(3)
	file := filepath.Join(t.TempDir(), "agent.yaml")
	must(t, os.WriteFile(file, fmt.Appendf(nil, `
chain: 901
node: %s
belay: {urls: [%q]}
engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: "%s:9659"}
block_time: 2s
obey: {inbox: true}
`, g.httpURL(), belay.URL, g.engineURL(), g.secretFile, g.host), 0o600))
	belay.With(func(s *agenttest.Script) { s.Gate.Rebuild = &api.Rebuild{FirstReplaced: invalid, RebuildOn: on} })
	agent := start(t, n.program("belay", "agent", "--config", file))
	agent.says(t, "no rebuild begins, as the node's blocks do not pass through this agent")
	g.standBehind()
	agent.says(t, "rebuilt on "+on.String())
	if got := g.wholeBlock(2); g.blockAt("latest").Hash != got.Hash() || len(got.Transactions()) > 0 {
		t.Errorf("the node is at %v, and block 2 is %+v", g.blockAt("latest"), got.Header())
	}
	report, _ := run(n.program("belay", "doctor", "agent", "--config", file))
	must(t, shows(report, "the agent knows its fork (engine_newPayloadV5)"))
}
