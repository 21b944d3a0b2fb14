package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/optest"
)

// Here go-ethereum builds from its own pool, with nothing between it and the agent.
func TestAnAgentOnTheEngineAPIOfPlainGeth(t *testing.T) {
	t.Parallel()
	g, belay := startGeth(t, 901, loopback.Host(t), "eth"), agenttest.NewBelay(t)
	cfg := sure(config.ParseAgent(fmt.Appendf(nil, `
chain: 901
node: %s
block_time: 1h
belay: {urls: [%q]}
engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: "%s:9659"}
`, g.httpURL(), belay.URL, g.engineURL(), g.secretFile, g.host), t.TempDir()))
	var running sync.WaitGroup
	running.Go(func() { sure(0, agent.Run(t.Context(), cfg, slog.New(slog.DiscardHandler))) })
	t.Cleanup(running.Wait)
	sequencer := optest.Dial(t, "http://"+cfg.Engine.Listen, engine.Authenticate(sure(client.ReadSecret(g.secretFile))))
	eventually.Succeeds(t, func() error { return sequencer.Call(nil, "eth_chainId") })
	if optest.Dial(t, "http://"+cfg.Engine.Listen).Call(nil, "eth_chainId") == nil {
		t.Error("a caller with no token is served")
	}

	m := message.Message{
		Identifier: message.Identifier{Position: message.Position{ChainID: message.ChainIDFromUint64(902)}},
	}
	must(t, g.SendTransaction(t.Context(), g.signNaming(consume(m), message.AccessList(m.Claim()))))
	// go-ethereum fills a payload in the background. So each try fetches the one that the last try began.
	var begun struct{ PayloadID string }
	var envelope json.RawMessage
	eventually.Succeeds(t, func() error {
		err := sequencer.Call(&envelope, "engine_getPayloadV5", begun.PayloadID)
		if err == nil && len(sure(engine.ParsePayload(envelope)).Transactions) == 1 {
			return nil
		}
		attributes := optest.Attributes{Timestamp: 1, PrevRandao: randomHash(), Withdrawals: []any{}}
		must(t, sequencer.Call(&begun, "engine_forkchoiceUpdatedV3", engine.Forkchoice{Head: g.genesis.Hash}, attributes))
		return errors.Join(errors.New("no payload has the message"), err)
	})

	belay.With(func(s *agenttest.Script) { s.Gate.Halts = []api.Halt{{}} })
	must(t, sequencer.Call(&envelope, "engine_getPayloadV5", begun.PayloadID))
	var emptied struct{ ExecutionPayload json.RawMessage }
	must(t, json.Unmarshal(envelope, &emptied))
	var imported struct{ Status string }
	must(
		t,
		sequencer.Call(
			&imported,
			"engine_newPayloadV4",
			emptied.ExecutionPayload,
			[]common.Hash{},
			common.Hash{},
			[]hexutil.Bytes{},
		),
	)
	if left := sure(engine.ParsePayload(envelope)).Transactions; len(left) > 0 || imported.Status != "VALID" {
		t.Errorf("during a halt the block has %d transactions, and is %s", len(left), imported.Status)
	}
}
