package chain

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

var null = []byte("null")

// ethMethods returns the standard methods that read the chain.
func (n *Node) ethMethods() map[string]Method {
	return map[string]Method{
		"eth_chainId": func(context.Context, []json.RawMessage) ([]byte, error) { return json.Marshal(n.pace.ID) },
		"eth_blockNumber": func(context.Context, []json.RawMessage) ([]byte, error) {
			return json.Marshal(hexutil.Uint64(n.Head().Number))
		},
		"eth_getBlockByNumber": n.ofBlock(n.getBlock),
		"eth_getBlockByHash":   n.ofBlock(n.getBlock),
		"eth_getBlockReceipts": n.ofBlock(n.getBlockReceipts),
		"debug_getRawReceipts": n.ofBlock(n.getRawReceipts),
	}
}

// ofBlock makes a method whose first parameter names a block, by number, tag or hash.
func (n *Node) ofBlock(get func(context.Context, common.Hash, []json.RawMessage) ([]byte, error)) Method {
	return func(ctx context.Context, params []json.RawMessage) ([]byte, error) {
		var name rpc.BlockNumberOrHash
		if err := decodeFirst(params, &name); err != nil {
			return nil, err
		}
		b := n.named(name)
		if b == nil {
			return null, nil
		}
		return get(ctx, b.Hash, params[1:])
	}
}

func (n *Node) named(name rpc.BlockNumberOrHash) *Block {
	if hash, ok := name.Hash(); ok {
		return n.Find(hash)
	}
	switch number, _ := name.Number(); number {
	case rpc.LatestBlockNumber, rpc.PendingBlockNumber:
		return n.Head()
	case rpc.FinalizedBlockNumber, rpc.SafeBlockNumber:
		return n.Finalized()
	case rpc.EarliestBlockNumber:
		return n.At(0)
	default:
		return n.At(uint64(number))
	}
}

func (n *Node) getBlock(_ context.Context, hash common.Hash, params []json.RawMessage) ([]byte, error) {
	if len(params) == 0 || string(params[0]) != "true" {
		return n.render(hash)
	}
	b, transactions, err := n.readWhole(hash)
	if err != nil {
		return nil, err
	}
	full := make([]json.RawMessage, len(transactions))
	for i, tx := range transactions {
		from, err := types.Sender(n.signer(), tx)
		if err != nil {
			return nil, err
		}
		full[i], err = merge(tx, map[string]any{
			"blockHash": hash, "blockNumber": hexutil.Uint64(b.Contents.Number), "transactionIndex": hexutil.Uint(i), "from": from,
		})
		if err != nil {
			return nil, err
		}
	}
	return renderBlock(b, full)
}

func (n *Node) readWhole(hash common.Hash) (*body, types.Transactions, error) {
	b, err := n.disk.readBody(hash, true)
	if err != nil {
		return nil, nil, err
	}
	transactions, err := n.transactions(&b.Contents)
	return b, transactions, err
}

// render returns a block with its transactions' hashes. A head is always in the cache.
func (n *Node) render(hash common.Hash) ([]byte, error) {
	if rendered, ok := n.rendered.Get(hash); ok {
		return rendered, nil
	}
	b, err := n.disk.readBody(hash, false)
	if err != nil {
		return nil, err
	}
	rendered, err := renderBlock(b, b.Transactions)
	if err == nil {
		n.rendered.Add(hash, rendered)
	}
	return rendered, err
}

func renderBlock[T any](b *body, transactions []T) ([]byte, error) {
	return merge(b.Header, map[string]any{
		"transactions": append([]T{}, transactions...), "uncles": []T{}, "withdrawals": []T{},
	})
}

// merge returns one JSON object with the fields of two.
func merge(first, second any) ([]byte, error) {
	a, errFirst := json.Marshal(first)
	b, errSecond := json.Marshal(second)
	if err := errors.Join(errFirst, errSecond); err != nil {
		return nil, err
	}
	a[len(a)-1] = ','
	return append(a, b[1:]...), nil
}

func (n *Node) getRawReceipts(_ context.Context, hash common.Hash, _ []json.RawMessage) ([]byte, error) {
	if raw, ok := n.rawReceipts.Peek(hash); ok {
		return raw, nil
	}
	// An old block is made again, and not cached: a backfill must not push out the new blocks.
	raw, err, _ := n.expanding.Do(string(hash[:]), func() (any, error) {
		b, err := n.disk.readBody(hash, true)
		if err != nil {
			return nil, err
		}
		receipts, err := expand(context.Background(), n.plan, &b.Contents)
		if err != nil {
			return nil, err
		}
		return receipts.rawJSON(), nil
	})
	if err != nil {
		return nil, err
	}
	return raw.([]byte), nil
}

func (n *Node) getBlockReceipts(ctx context.Context, hash common.Hash, _ []json.RawMessage) ([]byte, error) {
	b, transactions, err := n.readWhole(hash)
	if err != nil {
		return nil, err
	}
	encoded, err := expand(ctx, n.plan, &b.Contents)
	if err != nil {
		return nil, err
	}
	c, all := &b.Contents, make([]json.RawMessage, len(transactions))
	for i, tx := range transactions {
		var receipt types.Receipt
		if err := receipt.UnmarshalBinary(encoded.encoded[i]); err != nil {
			return nil, fmt.Errorf("receipt %d: %w", i, err)
		}
		receipt.DeriveFields(n.signer(), types.DeriveReceiptContext{
			BlockHash: hash, BlockNumber: c.Number, BlockTime: c.Timestamp, BaseFee: b.Header.BaseFee,
			GasUsed: tx.Gas(), LogIndex: uint(c.firstLog(i)), Tx: tx, TxIndex: uint(i),
		})
		if all[i], err = json.Marshal(&receipt); err != nil {
			return nil, err
		}
	}
	return json.Marshal(all)
}
