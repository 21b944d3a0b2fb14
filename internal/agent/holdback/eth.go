package holdback

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

var errNoBlock = errors.New("the node's reply is not a block")

// ethMethods show the batcher a node whose head is the newest block that it may have.
type ethMethods struct{ proxy *Proxy }

// ChainId is spelled as its method is.
func (m ethMethods) ChainId(ctx context.Context) (json.RawMessage, error) { //nolint:staticcheck // See above.
	return m.proxy.node.Pass(ctx, "eth_chainId")
}

func (m ethMethods) BlockNumber(ctx context.Context) (hexutil.Uint64, error) {
	allowed, err := m.proxy.allowed(ctx)
	return hexutil.Uint64(allowed.height), err
}

func (m ethMethods) GetBlockByNumber(ctx context.Context, number rpc.BlockNumber, full bool) (json.RawMessage, error) {
	return m.proxy.blockAt(ctx, "eth_getBlockByNumber", number, full)
}

func (m ethMethods) GetHeaderByNumber(ctx context.Context, number rpc.BlockNumber) (json.RawMessage, error) {
	return m.proxy.blockAt(ctx, "eth_getHeaderByNumber", number)
}

func (m ethMethods) GetBlockByHash(ctx context.Context, hash common.Hash, full bool) (json.RawMessage, error) {
	return m.proxy.block(ctx, "eth_getBlockByHash", hash, full)
}

func (m ethMethods) GetHeaderByHash(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	return m.proxy.block(ctx, "eth_getHeaderByHash", hash)
}

// minerMethods let op-batcher throttle the sequencer.
type minerMethods struct{ proxy *Proxy }

func (m minerMethods) SetMaxDASize(ctx context.Context, transaction, block json.RawMessage) (json.RawMessage, error) {
	return m.proxy.node.Pass(ctx, "miner_setMaxDASize", transaction, block)
}

// blockAt is [Proxy.block] for a number or a tag.
func (p *Proxy) blockAt(ctx context.Context, method string, number rpc.BlockNumber, rest ...any) (json.RawMessage, error) {
	params := append([]any{number}, rest...)
	switch number {
	case rpc.LatestBlockNumber, rpc.PendingBlockNumber:
		allowed, err := p.allowed(ctx)
		if err != nil {
			return nil, err
		}
		params[0] = hexutil.Uint64(allowed.height)
	case rpc.SafeBlockNumber, rpc.FinalizedBlockNumber: // These are posted already, however young they are.
		return p.node.Pass(ctx, method, params...)
	}
	return p.block(ctx, method, params...)
}

// block passes on a call for a block. One that the batcher may not have yet is null, as if the node lacked it.
// It judges the block that came back, and by a head that is read afterwards, as the node may just have changed branches.
func (p *Proxy) block(ctx context.Context, method string, params ...any) (json.RawMessage, error) {
	reply, id, err := p.readBlock(ctx, method, params)
	if reply == nil {
		return nil, err
	}
	allowed, err := p.allowed(ctx)
	if errors.Is(err, errStarting) {
		return nil, nil
	}
	if err != nil || !allowed.has(id) {
		return nil, err
	}
	return reply, nil
}

// readBlock returns a nil reply if the node has no such block.
func (p *Proxy) readBlock(ctx context.Context, method string, params []any) (json.RawMessage, blockID, error) {
	reply, err := p.node.Pass(ctx, method, params...)
	if err != nil || string(reply) == "null" {
		return nil, blockID{}, err
	}
	var block struct {
		Number *hexutil.Uint64
		Hash   common.Hash
	}
	if json.Unmarshal(reply, &block) != nil || block.Number == nil {
		return nil, blockID{}, errNoBlock
	}
	return reply, blockID{uint64(*block.Number), block.Hash}, nil
}
