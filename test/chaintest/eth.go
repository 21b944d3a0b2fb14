package chaintest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/message"
)

// eth is the namespace of that name, in the shape that go-ethereum's server wants.
// It offers the least that Belay needs: no subscription, and receipts only in JSON.
type eth struct{ *Endpoint }

// ChainId serves eth_chainId.
func (e eth) ChainId() message.ChainID { return e.chain.Load().ID } //nolint:revive,staticcheck // The name makes the method's.

// GetBlockByNumber serves eth_getBlockByNumber.
func (e eth) GetBlockByNumber(number rpc.BlockNumber, _ bool) (any, error) {
	c := e.chain.Load()
	c.mu.Lock()
	b, final := c.head, cmp.Or(e.final.Load(), c.final)
	c.mu.Unlock()
	if stuck := e.stuckAt(); stuck != nil {
		b = stuck
	}
	switch {
	case number == rpc.LatestBlockNumber:
		return b.header, nil
	case number == rpc.FinalizedBlockNumber:
		number = rpc.BlockNumber(min(final.Number, b.Number))
	case number < 0:
		return nil, errors.New("unknown tag")
	}
	for b.Number > uint64(number) {
		b = b.Parent
	}
	if b.Number < uint64(number) {
		return nil, nil
	}
	return e.GetBlockByHash(b.Hash, false), nil
}

// GetBlockByHash serves eth_getBlockByHash.
func (e eth) GetBlockByHash(hash common.Hash, _ bool) any {
	b := e.find(hash)
	if b == nil {
		return nil
	}
	header, _ := b.header.MarshalJSON()
	return json.RawMessage(fmt.Sprintf(`%s,"transactions":["%v"]}`, header[:len(header)-1], b.receipt.TxHash))
}

// GetBlockReceipts serves eth_getBlockReceipts.
func (e eth) GetBlockReceipts(hash common.Hash) []*types.Receipt {
	if b := e.find(hash); b != nil {
		return []*types.Receipt{b.receipt}
	}
	return nil
}

// GetTransactionReceipt serves eth_getTransactionReceipt. A block has one transaction, with the block's hash unless it is a [Block.ChildRepeating].
// As on a real node, it is found only while the block is on the branch.
func (e eth) GetTransactionReceipt(hash common.Hash) any {
	for b := cmp.Or(e.stuckAt(), e.chain.Load().Head()); b != nil; b = b.Parent {
		if b.receipt.TxHash == hash {
			return b.receipt
		}
	}
	return nil
}

func (e eth) find(hash common.Hash) *Block {
	c := e.chain.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.byHash[hash]
	if stuck := e.stuckAt(); b != nil && stuck != nil && b.Number > stuck.Number {
		return nil
	}
	return b
}
