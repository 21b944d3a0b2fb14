package engine

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// maxChosenBytes keeps a block well below the 8 MiB that Osaka allows.
const maxChosenBytes = 4 << 20

// Pooled is a transaction in a node's pool.
type Pooled struct {
	Encoded hexutil.Bytes
	sender  common.Address
	gas     uint64
	// tip is the least of its own and those of its sender's earlier ones, which must go before it.
	tip *big.Int
}

// Pool is the transactions that could go into the next block, in the order in which a node would take them.
type Pool []Pooled

// Pool reads the pool of a plain go-ethereum node, for a block with a base fee. That of any other node is empty.
func (n *Node) Pool(ctx context.Context, baseFee *big.Int) (pool Pool, err error) {
	if n.geth == nil {
		return nil, nil
	}
	var content struct {
		Pending map[common.Address]map[uint64]json.RawMessage
	}
	if err := n.geth.Ask(ctx, &content, "txpool_content"); err != nil {
		return nil, err
	}
	for _, sender := range slices.SortedFunc(maps.Keys(content.Pending), common.Address.Cmp) {
		pool = append(pool, runOf(sender, content.Pending[sender], baseFee)...)
	}
	slices.SortStableFunc(pool, func(a, b Pooled) int { return b.tip.Cmp(a.tip) })
	return pool, nil
}

// runOf returns a sender's transactions, up to the first that pays too little, has blobs, or cannot be read.
func runOf(sender common.Address, byNonce map[uint64]json.RawMessage, baseFee *big.Int) (run []Pooled) {
	for _, nonce := range slices.Sorted(maps.Keys(byNonce)) {
		var transaction types.Transaction
		if transaction.UnmarshalJSON(byNonce[nonce]) != nil || transaction.Type() == types.BlobTxType {
			break
		}
		tip, tooCheap := transaction.EffectiveGasTip(baseFee)
		encoded, err := transaction.MarshalBinary()
		if cmp.Or(tooCheap, err) != nil {
			break
		}
		if len(run) > 0 && run[len(run)-1].tip.Cmp(tip) < 0 {
			tip = run[len(run)-1].tip
		}
		run = append(run, Pooled{Encoded: encoded, sender: sender, gas: transaction.Gas(), tip: tip})
	}
	return run
}

// Encoded lists the transactions as a block has them.
func (p Pool) Encoded() (all []hexutil.Bytes) {
	for _, one := range p {
		all = append(all, one.Encoded)
	}
	return all
}

// Choose fills a block. It passes over the transactions that are barred or do not fit, and their senders' later ones.
// Only a node knows what gas each will use, so each counts with its limit.
func (p Pool) Choose(gas uint64, isBarred func(k int) bool) (chosen []hexutil.Bytes) {
	passedOver, roomBytes := map[common.Address]bool{}, maxChosenBytes
	for k, one := range p {
		if passedOver[one.sender] || one.gas > gas || len(one.Encoded) > roomBytes || isBarred(k) {
			passedOver[one.sender] = true
			continue
		}
		chosen, gas, roomBytes = append(chosen, one.Encoded), gas-one.gas, roomBytes-len(one.Encoded)
	}
	return chosen
}
