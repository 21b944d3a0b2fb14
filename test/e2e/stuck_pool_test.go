package e2e

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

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

// go-ethereum builds from its own pool, where stuck messages with higher tips take all of a block's gas.
func TestABlocksWorthOfStuckMessagesKeepsNoOtherTransactionOut(t *testing.T) {
	t.Parallel()
	g, belay := startGeth(t, 901, loopback.Host(t), "eth"), agenttest.NewBelay(t)
	sign := func(key *ecdsa.PrivateKey, tx *types.DynamicFeeTx) *types.Transaction {
		tx.ChainID, tx.GasFeeCap = big.NewInt(901), big.NewInt(100e9)
		return types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx)
	}
	otherKey := sure(crypto.GenerateKey())
	other := crypto.PubkeyToAddress(otherKey.PublicKey)
	gift := sign(userKey, &types.DynamicFeeTx{To: &other, Value: big.NewInt(1e18), Gas: 1e6})
	parent := g.sealSigned(1, []hexutil.Bytes{sure(gift.MarshalBinary())})

	naming := func(block uint64) (message.Claim, types.AccessTuple) {
		at := message.Position{ChainID: message.ChainIDFromUint64(902), BlockNumber: block}
		claim := message.Message{Identifier: message.Identifier{Position: at}}.Claim()
		return claim, types.AccessTuple{Address: message.Inbox, StorageKeys: message.AccessList(claim)}
	}
	stuckClaim, namesStuck := naming(1)
	_, namesSound := naming(2)
	const stuckCount, stuckGas = 12, 6e6
	padding := types.AccessTuple{StorageKeys: make([]common.Hash, 3000)}
	for nonce := range uint64(stuckCount) {
		must(t, g.SendTransaction(t.Context(), sign(userKey, &types.DynamicFeeTx{
			Nonce: 1 + nonce, To: &other, Gas: stuckGas, GasTipCap: big.NewInt(2e9), AccessList: types.AccessList{namesStuck, padding},
		})))
	}
	var others []hexutil.Bytes
	for nonce, list := range []types.AccessList{nil, {namesSound}} {
		tx := sign(otherKey, &types.DynamicFeeTx{Nonce: uint64(nonce), To: &user, Gas: 4e6, GasTipCap: big.NewInt(1e9), AccessList: list})
		eventually.Succeeds(t, func() error { return g.SendTransaction(t.Context(), tx) }) // The pool must have seen the gift.
		others = append(others, sure(tx.MarshalBinary()))
	}
	eventually.Succeeds(t, func() error {
		var status struct{ Pending hexutil.Uint }
		if err := g.Client.Client().Call(&status, "txpool_status"); err != nil || status.Pending != stuckCount+2 {
			return errors.Join(fmt.Errorf("%d transactions are pending", status.Pending), err)
		}
		return nil
	})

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

	// go-ethereum fills a payload in the background. So each try fetches the one that the last try began.
	var begun struct{ PayloadID string }
	fetch := func() ([]hexutil.Bytes, error) {
		var envelope json.RawMessage
		if err := sequencer.Call(&envelope, "engine_getPayloadV5", begun.PayloadID); err != nil {
			return nil, err
		}
		return sure(engine.ParsePayload(envelope)).Transactions, nil
	}
	pause := 10 * time.Millisecond
	eventually.Succeeds(t, func() error {
		pause = min(2*pause, 5*time.Second) // A fetch ends the filling, which may take long on a busy machine.
		time.Sleep(pause)
		transactions, err := fetch()
		if len(transactions) == 60e6/stuckGas {
			return nil
		}
		attributes := optest.Attributes{Timestamp: 2, PrevRandao: randomHash(), Withdrawals: []any{}}
		unbegun := sequencer.Call(&begun, "engine_forkchoiceUpdatedV3", engine.Forkchoice{Head: parent.Hash}, attributes)
		return errors.Join(fmt.Errorf("the payload has %d transactions", len(transactions)), err, unbegun)
	})

	for name, c := range map[string]struct {
		answer api.Answer
		halts  []api.Halt
		want   []hexutil.Bytes
	}{
		"they are undone":       {api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack}, nil, others},
		"their route is halted": {api.Answer{Verdict: api.Retry, Reason: api.ReasonHalted}, nil, others},
		"all is halted":         {api.Answer{Verdict: api.Retry, Reason: api.ReasonHalted}, []api.Halt{{}}, others[:1]},
	} {
		belay.With(func(s *agenttest.Script) { s.Gate.Halts = c.halts })
		belay.Intercept(func(call optest.Call, next optest.Handler) (any, error) {
			if call.Method == "belay_check" {
				if claims, _ := message.ParseAccessList(optest.Param[api.Check](call, 0).AccessList); slices.Contains(claims, stuckClaim) {
					return c.answer, nil
				}
			}
			return next(call)
		})
		if got := sure(fetch()); !slices.EqualFunc(got, c.want, slices.Equal) {
			t.Errorf("if %s, the block has %d transactions, and not the other sender's %d", name, len(got), len(c.want))
		}
	}
}
