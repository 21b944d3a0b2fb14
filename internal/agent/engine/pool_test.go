package engine

import (
	"context"
	"encoding/json"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/test/optest"
)

func tipping(nonce uint64, tip, feeCap int64) *types.Transaction {
	id, key := big.NewInt(901), crypto.ToECDSAUnsafe(common.Hash{1}.Bytes())
	return types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
		ChainID: id, Nonce: nonce, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(feeCap),
	})
}

// slowPool returns a node that answers txpool_content once for each value on a channel. Block n has the hash {n}.
func slowPool(t *testing.T, answers <-chan any, inBlock map[byte][]common.Hash) *Node {
	server := optest.Serve(t, func(c optest.Call) (any, error) {
		if c.Method == "txpool_content" {
			select {
			case pending := <-answers:
				return map[string]any{"pending": pending}, nil
			case <-t.Context().Done():
				return nil, context.Canceled
			}
		}
		number := optest.Param[common.Hash](c, 0)[0]
		return map[string]any{
			"number": hexutil.Uint64(number), "parentHash": common.Hash{number - 1}, "transactions": inBlock[number],
		}, nil
	})
	return &Node{geth: upstream.New(server.URL).Within(time.Hour)}
}

func onBlock(parent byte) *Payload {
	return &Payload{Parent: api.Block{Number: uint64(parent), Hash: common.Hash{parent}}, BaseFee: big.NewInt(10)}
}

func wantPool(t *testing.T, pool []Pooled, err error, want ...*types.Transaction) {
	t.Helper()
	isSame := func(got Pooled, want *types.Transaction) bool { return got.Hash == want.Hash() }
	if err != nil || !slices.EqualFunc(pool, want, isSame) {
		text, _ := json.Marshal(pool)
		t.Fatalf("got %s and %v, and want %d transactions", text, err, len(want))
	}
}

func TestAReadingOfThePoolThatOutlastsABlockServesLaterOnes(t *testing.T) {
	run := []*types.Transaction{tipping(0, 1, 20), tipping(1, 1, 20), tipping(2, 1, 20), tipping(3, 1, 20)}
	answers := make(chan any)
	n := slowPool(t, answers, map[byte][]common.Hash{5: {run[0].Hash()}, 6: {run[1].Hash()}, 8: {run[2].Hash()}})
	if pool, err := n.Pool(t.Context(), onBlock(5), time.Millisecond); len(pool) > 0 || err == nil {
		t.Fatalf("with no reading it got %v and %v", pool, err)
	}
	answers <- map[common.Address]map[int]*types.Transaction{{1}: {0: run[0], 1: run[1], 2: run[2], 3: run[3]}}
	<-n.reading.done
	n.reading.began = n.reading.began.Add(-time.Hour) // So a slow test cannot outdate it.
	pool, err := n.Pool(t.Context(), onBlock(7), time.Millisecond)
	wantPool(t, pool, err, run[2:]...)
	pool, err = n.Pool(t.Context(), onBlock(8), time.Millisecond)
	wantPool(t, pool, err, run[3:]...)

	t.Log("an old reading is not used")
	n.lastRead.began, n.lastRead.ended = time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)
	if pool, err := n.Pool(t.Context(), onBlock(9), time.Millisecond); len(pool) > 0 || err == nil {
		t.Fatalf("it got %v and %v", pool, err)
	}
}

func TestThePoolIsInTheOrderOfTipsAndOfEachSendersNonces(t *testing.T) {
	low, behindLow := tipping(0, 1, 20), tipping(1, 9, 20)
	capped, tooCheap, behindCheap := tipping(0, 9, 13), tipping(1, 9, 9), tipping(2, 9, 20)
	high := tipping(0, 5, 20)
	answers := make(chan any, 1)
	answers <- map[common.Address]map[int]*types.Transaction{
		{1}: {0: low, 1: behindLow}, {2}: {0: capped, 1: tooCheap, 2: behindCheap}, {3}: {0: high},
	}
	pool, err := slowPool(t, answers, nil).Pool(t.Context(), onBlock(5), time.Hour)
	wantPool(t, pool, err, high, capped, low, behindLow)
}
