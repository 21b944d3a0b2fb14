package e2e

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

func addressOf(key *ecdsa.PrivateKey) *common.Address {
	return new(crypto.PubkeyToAddress(key.PublicKey))
}

func signedFor901(key *ecdsa.PrivateKey, tx *types.DynamicFeeTx) *types.Transaction {
	tx.ChainID, tx.GasFeeCap = big.NewInt(901), big.NewInt(100e9)
	return types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx)
}

// namingBlock returns a message of a source's block, and the entry of an access list that names it.
func namingBlock(number uint64) (message.Claim, types.AccessTuple) {
	at := message.Position{ChainID: message.ChainIDFromUint64(902), BlockNumber: number}
	claim := message.Message{Identifier: message.Identifier{Position: at}}.Claim()
	return claim, types.AccessTuple{Address: message.Inbox, StorageKeys: message.AccessList(claim)}
}

// sponsoring returns a transaction that spends another account's first nonce, by EIP-7702.
func sponsoring(sponsor, sponsored *ecdsa.PrivateKey, tip uint64) *types.Transaction {
	id := uint256.NewInt(901)
	authorization := sure(types.SignSetCode(sponsored, types.SetCodeAuthorization{ChainID: *id, Address: user}))
	return types.MustSignNewTx(sponsor, types.LatestSignerForChainID(id.ToBig()), &types.SetCodeTx{
		ChainID: id, GasTipCap: uint256.NewInt(tip), GasFeeCap: uint256.NewInt(100e9), Gas: 4e6, To: user,
		AuthList: []types.SetCodeAuthorization{authorization},
	})
}

// go-ethereum builds from its own pool, where stuck messages with higher tips take all of a block's gas.
func TestABlocksWorthOfStuckMessagesKeepsNoOtherTransactionOut(t *testing.T) {
	t.Parallel()
	g := startGuardedGeth(t)
	other, sponsor, sponsored := sure(crypto.GenerateKey()), sure(crypto.GenerateKey()), sure(crypto.GenerateKey())
	var gifts []hexutil.Bytes
	for nonce, key := range []*ecdsa.PrivateKey{other, sponsor, sponsored} {
		gift := &types.DynamicFeeTx{Nonce: uint64(nonce), To: addressOf(key), Value: big.NewInt(1e18), Gas: 1e6}
		gifts = append(gifts, sure(signedFor901(userKey, gift).MarshalBinary()))
	}
	parent := g.sealSigned(1, gifts)

	pending := 0
	pool := func(tx *types.Transaction) hexutil.Bytes {
		eventually.Succeeds(t, func() error { return g.SendTransaction(t.Context(), tx) }) // It must have seen the gifts.
		pending++
		return sure(tx.MarshalBinary())
	}
	awaitPending := func() {
		eventually.Succeeds(t, func() error {
			var status struct{ Pending hexutil.Uint }
			if err := g.Client.Client().Call(&status, "txpool_status"); err != nil || int(status.Pending) != pending {
				return errors.Join(fmt.Errorf("%d transactions are pending", status.Pending), err)
			}
			return nil
		})
	}
	stuckClaim, namesStuck := namingBlock(2)
	_, namesSound := namingBlock(1)
	const stuckCount, stuckGas = 12, 6e6
	padding := types.AccessTuple{StorageKeys: make([]common.Hash, 3000)}
	for nonce := range uint64(stuckCount) {
		pool(signedFor901(userKey, &types.DynamicFeeTx{
			Nonce: uint64(len(gifts)) + nonce, To: addressOf(other), Gas: stuckGas, GasTipCap: big.NewInt(5e9),
			AccessList: types.AccessList{namesStuck, padding},
		}))
	}
	paying := func(key *ecdsa.PrivateKey, nonce uint64, tip int64, list ...types.AccessTuple) *types.Transaction {
		return signedFor901(key, &types.DynamicFeeTx{
			Nonce: nonce, To: &user, Gas: 4e6, GasTipCap: big.NewInt(tip), AccessList: list,
		})
	}
	others := []hexutil.Bytes{pool(paying(other, 0, 1e9)), pool(paying(other, 1, 1e9, namesSound))}
	awaitPending()
	g.begin(parent.Block, 2, 60e6/stuckGas)

	retry := func(reason api.Reason) api.Answer { return api.Answer{Verdict: api.Retry, Reason: reason} }
	undone := api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack}
	valid := api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}
	doubt := []api.ChainBlock{{ChainID: stuckClaim.ChainID, Block: api.Block{Number: stuckClaim.BlockNumber}}}
	wantIf := func(what string, answer api.Answer, gate api.Gate, want ...hexutil.Bytes) {
		g.belay.With(func(s *agenttest.Script) { s.Gate = gate })
		g.belay.Intercept(func(call optest.Call, next optest.Handler) (any, error) {
			if call.Method == "belay_check" {
				claims, _ := message.ParseAccessList(optest.Param[api.Check](call, 0).AccessList)
				if slices.Contains(claims, stuckClaim) {
					return answer, nil
				}
			}
			return next(call)
		})
		if got := sure(engine.ParsePayload(sure(g.fetch()))).Transactions; !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("if %s, the block has %d transactions, and not the other senders' %d", what, len(got), len(want))
		}
	}
	wantIf("they are undone", undone, api.Gate{}, others...)
	wantIf("their route is halted", retry(api.ReasonHalted), api.Gate{}, others...)
	wantIf("all is halted", retry(api.ReasonHalted), api.Gate{Halts: []api.Halt{{}}}, others[0])
	wantIf("they are too young", retry(api.ReasonTooYoung), api.Gate{}, others...)
	wantIf("their block is in doubt", valid, api.Gate{Doubt: doubt}, others...)

	pool(paying(sponsored, 0, 2e9))
	sponsors := pool(sponsoring(sponsor, sponsored, 3e9))
	awaitPending()
	wantIf("one in the pool spends another's nonce", undone, api.Gate{}, sponsors, others[0], others[1])
}

// go-ethereum's ordinary port takes requests of 5 MiB, and a list is twice as long in hex.
func TestAStuckMessageBesideMoreBytesThanARequestTakesEmptiesNoBlock(t *testing.T) {
	t.Parallel()
	g, other := startGuardedGeth(t), sure(crypto.GenerateKey())
	gift := signedFor901(userKey, &types.DynamicFeeTx{To: addressOf(other), Value: big.NewInt(1e18), Gas: 1e6})
	parent := g.sealSigned(1, []hexutil.Bytes{sure(gift.MarshalBinary())})
	pool := func(tx *types.Transaction) hexutil.Bytes {
		eventually.Succeeds(t, func() error { return g.SendTransaction(t.Context(), tx) }) // It must have seen the gift.
		return sure(tx.MarshalBinary())
	}
	_, names := namingBlock(2)
	pool(signedFor901(other, &types.DynamicFeeTx{
		To: &user, Gas: 1e6, GasTipCap: big.NewInt(5e9), AccessList: types.AccessList{names},
	}))
	var large []hexutil.Bytes
	for nonce := range uint64(24) {
		large = append(large, pool(signedFor901(userKey, &types.DynamicFeeTx{
			Nonce: 1 + nonce, To: addressOf(other), Gas: 2e6, GasTipCap: big.NewInt(1e9), Data: make([]byte, 120_000),
		})))
	}
	g.begin(parent.Block, 2, 1+len(large))

	g.belay.With(func(s *agenttest.Script) { s.Answer = api.Answer{Verdict: api.Invalid, Reason: api.ReasonRolledBack} })
	got, want := sure(engine.ParsePayload(sure(g.fetch()))).Transactions, large[:(2<<20)/len(large[0])]
	if !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the block has %d transactions, and not the first %d large ones", len(got), len(want))
	}
}
