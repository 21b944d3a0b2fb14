package e2e

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/meridian-network/belay/api"
)

// startAgents runs the agents that init wrote.
func (n *network) startAgents() {
	for chain, hold := range n.holds {
		file := filepath.Join(n.dir, "agent-"+chain.id.String(), "agent.yaml")
		text := strings.Replace(string(sure(os.ReadFile(file))), "batcher:", "batcher:\n  hold: "+hold, 1)
		must(n.t, os.WriteFile(file, []byte(text), 0o600))
		start(n.t, n.program("belay", "agent", "--config", file))
	}
}

func (g *geth) batcher() *ethclient.Client { return sure(ethclient.Dial("http://" + g.host + ":9656")) }

// blocksFromAgents adds up the validators' counts.
func (n *network) blocksFromAgents() (sum int) {
	for i := range n.each {
		reply := sure(http.Get("http://" + n.validator(i) + "/metrics"))
		_, value, _ := strings.Cut(string(sure(io.ReadAll(reply.Body))), "\nbelay_agent_blocks_total ")
		reply.Body.Close()
		var count int
		sure(fmt.Sscan(value, &count))
		sum += count
	}
	return sum
}

// Chain one's node has raw receipts and a WebSocket. Chain two's is given neither.
func TestAgentsBesideRealNodes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.holds = map[*geth]string{n.one: "10m", n.two: "1ms"}
	n.initAndServe("--settlement", n.settlement.wsURL(), "--chain", n.one.wsURL(), "--sequencer", n.one.wsURL(),
		"--sequencer", n.two.httpURL(), "--agent", "901="+n.one.host, "--agent", "902="+n.two.host)
	waiting, eager := n.one.batcher(), n.two.batcher()
	n.seal(n.one)
	n.seal(n.two)
	n.command(0, "Agents: 2 of 2 well", "status")

	t.Log("validators get each chain's receipts from its agent")
	for _, chain := range []*geth{n.one, n.two} {
		n.until(func() error {
			before := n.blocksFromAgents()
			n.reaches(api.CrossUnsafe, n.seal(chain, send(n.two, "of"), send(n.two, "each"), send(n.two, "type")).messages[2])
			if n.blocksFromAgents() == before {
				return fmt.Errorf("the block of chain %v was read from its node", chain.id)
			}
			return nil
		})
	}

	t.Log("go-ethereum's client gets a whole block that is old enough, and no other")
	kept, lost := n.seal(n.one), n.seal(n.one, send(n.two, "lost"))
	base, consumer := n.seal(n.two), n.seal(n.two, consume(lost.messages[0]))
	n.until(func() error {
		got, err := eager.BlockByNumber(t.Context(), nil)
		if err == nil && (got.Hash() != consumer.Hash || len(got.Transactions()) != 1) {
			return fmt.Errorf("the batcher's latest block is %d", got.NumberU64())
		}
		return err
	})
	if _, err := waiting.BlockByNumber(t.Context(), new(big.Int).SetUint64(lost.Number)); !errors.Is(err, ethereum.NotFound) {
		t.Fatalf("asking for a held block gives %v", err)
	}

	t.Log("the held block is rolled back, with its consumer")
	n.reaches(api.CrossUnsafe, consumer.messages[0])
	n.one.rewind(kept.Block)
	n.seal(n.one)
	n.seal(n.one)
	wantNotice(t, n.notice(1), api.CauseRollback, fall(n.one, lost, kept), fall(n.two, consumer, base))
}
