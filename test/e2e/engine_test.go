package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/optest"
)

// runAgent runs the agent of a node in this process, with some further lines of configuration.
func runAgent(t *testing.T, g *geth, belay *agenttest.Belay, parts string) *config.Agent {
	text := fmt.Appendf(nil, "chain: 901\nnode: %s\nbelay: {urls: [%q]}\n%s\n", g.httpURL(), belay.URL, parts)
	cfg := sure(config.ParseAgent(text, t.TempDir()))
	var running sync.WaitGroup
	running.Go(func() { sure(0, agent.Run(t.Context(), cfg, slog.New(slog.DiscardHandler))) })
	t.Cleanup(running.Wait)
	return cfg
}

// guardedGeth builds from its own pool, with nothing between it and an agent. The test is its sequencer.
type guardedGeth struct {
	*geth
	belay     *agenttest.Belay
	sequencer *rpc.Client
	begun     struct{ PayloadID string }
}

func startGuardedGeth(t *testing.T) *guardedGeth {
	g := &guardedGeth{geth: startGeth(t, 901, loopback.Host(t), "eth"), belay: agenttest.NewBelay(t)}
	runAgent(t, g.geth, g.belay, fmt.Sprintf(`block_time: 1h
engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: "%s:9659"}`, g.engineURL(), g.secretFile, g.host))
	g.sequencer = g.dialGuard()
	eventually.Succeeds(t, func() error { return g.sequencer.Call(nil, "eth_chainId") })
	return g
}

// fetch gets the block that was last begun.
func (g *guardedGeth) fetch() (envelope json.RawMessage, err error) {
	err = g.sequencer.Call(&envelope, "engine_getPayloadV5", g.begun.PayloadID)
	return envelope, err
}

// begin returns once a block has been begun that has a number of transactions.
// go-ethereum fills a payload in the background. So each try fetches the one that the last try began.
func (g *guardedGeth) begin(parent api.Block, timestamp hexutil.Uint64, transactions int) {
	pause := 10 * time.Millisecond
	eventually.Succeeds(g.t, func() error {
		pause = min(2*pause, 5*time.Second) // A fetch ends the filling, which may take long on a busy machine.
		time.Sleep(pause)
		envelope, err := g.fetch()
		if err == nil {
			got := len(sure(engine.ParsePayload(envelope)).Transactions)
			if got == transactions {
				return nil
			}
			err = fmt.Errorf("the payload has %d transactions", got)
		}
		choice := engine.Forkchoice{Head: parent.Hash}
		attributes := optest.Attributes{Timestamp: timestamp, PrevRandao: randomHash(), Withdrawals: []any{}}
		return errors.Join(err, g.sequencer.Call(&g.begun, "engine_forkchoiceUpdatedV3", choice, attributes))
	})
}

func TestAnAgentOnTheEngineAPIOfPlainGeth(t *testing.T) {
	t.Parallel()
	g := startGuardedGeth(t)
	if optest.Dial(t, "http://"+g.host+":9659").Call(nil, "eth_chainId") == nil {
		t.Error("a caller with no token is served")
	}

	m := message.Message{
		Identifier: message.Identifier{Position: message.Position{ChainID: message.ChainIDFromUint64(902)}},
	}
	must(t, g.SendTransaction(t.Context(), g.signNaming(consume(m), message.AccessList(m.Claim()))))
	g.begin(g.genesis, 1, 1)

	g.belay.With(func(s *agenttest.Script) { s.Gate.Halts = []api.Halt{{}} })
	envelope := sure(g.fetch())
	var emptied struct{ ExecutionPayload json.RawMessage }
	must(t, json.Unmarshal(envelope, &emptied))
	var imported struct{ Status string }
	must(t, g.sequencer.Call(&imported, "engine_newPayloadV4",
		emptied.ExecutionPayload, []common.Hash{}, common.Hash{}, []hexutil.Bytes{}))
	if left := sure(engine.ParsePayload(envelope)).Transactions; len(left) > 0 || imported.Status != "VALID" {
		t.Errorf("during a halt the block has %d transactions, and is %s", len(left), imported.Status)
	}
}
