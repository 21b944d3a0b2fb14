package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/optest"
)

// buildsReplacement builds what an agent would put in the place of the node's first block.
func (g *geth) buildsReplacement(first api.Block) (*engine.Payload, error) {
	ctx, access := g.t.Context(), &config.AgentEngine{URL: g.engineURL(), JWTSecretFile: g.secretFile, PlainGeth: true}
	node := sure(engine.Open(&config.Agent{Node: g.httpURL(), Engine: access}))
	defer node.Close()
	recipe := sure(node.Replacement(ctx, sure(node.ByHash(ctx, first.Hash)), sure(node.ByHash(ctx, g.genesis.Hash))))
	anywhere := func(context.Context) (engine.Expected, error) {
		return engine.Expected{Block: g.genesis, OrAbove: true}, nil
	}
	return node.Build(ctx, anywhere, recipe)
}

func TestAllAgentsBuildTheSameReplacement(t *testing.T) {
	if known.Bug(t, "replacements-differ", `the replacements differ`) {
		return
	}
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
	if known.Bug(t, "restarted-geth-stays-put", `no replacement is built`) {
		return
	}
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

func TestTheExchangeCreditsNoRevertedTransaction(t *testing.T) {
	if known.Bug(t, "bridge-credits-wrongly", `a reverted transaction is credited`) {
		return
	}
	project, n := newProject(t), newNetwork(t)
	n.startCluster("--settlement", n.settlement.wsURL(), "--chain", n.one.wsURL(), "--chain", n.two.wsURL())
	reverts := n.one.sign(0, call{nil, []byte{0xfe}})
	attributes := optest.Attributes{Timestamp: hexutil.Uint64(n.now), Withdrawals: []any{}}
	signed := []hexutil.Bytes{sure(reverts.MarshalBinary())}
	must(t, n.one.Client.Client().Call(nil, "testing_commitBlockV1", attributes, signed, nil))
	cmd := exec.Command("node", filepath.Join(project, "exchange.js"), "901", reverts.Hash().Hex(), "cross-unsafe")
	cmd.Env = append(os.Environ(), "BELAY=http://"+n.validator(0))
	exchange := start(t, cmd)
	eventually.Holds(t, "the exchange decides", func() bool { return exchange.output() != "" })
	if strings.Contains(exchange.output(), "credited") {
		t.Error("a reverted transaction is credited")
	}
}
