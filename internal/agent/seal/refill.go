package seal

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/internal/agent/engine"
)

// go-ethereum fills each block with the same transactions that the guard has just left out. If those are a block's
// worth, nothing else is ever offered. So the guard also fills the block from the whole pool, and takes the fuller one.

// refill is what it takes to fill one fetched block afresh.
type refill struct {
	gasLimit uint64
	// pool reads the node's pool, once. It is empty if that fails, or the node is not plain go-ethereum.
	pool func() engine.Pool
}

func (g *Guard) refillOf(ctx context.Context, envelope json.RawMessage) *refill {
	r := new(refill)
	r.pool = sync.OnceValue(func() engine.Pool {
		fetched, err := engine.ParsePayload(envelope)
		if err != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, g.blockTime/4)
		defer cancel()
		r.gasLimit = fetched.GasLimit
		pool, err := g.node.Pool(ctx, fetched.BaseFee)
		if err != nil {
			g.logger.Warn("the node's pool cannot be read, so the block is not filled up", "error", err)
		}
		return pool
	})
	return r
}

// lists returns the transactions to build a block with, and those to try if that fails. left is what remains of the
// node's own choice, and isBarred speaks of the pool.
func (r *refill) lists(left []hexutil.Bytes, isBarred func(k int) bool) [][]hexutil.Bytes {
	pool := r.pool()
	if chosen := pool.Choose(r.gasLimit, isBarred); len(chosen) > len(left) {
		return [][]hexutil.Bytes{chosen, left}
	}
	return [][]hexutil.Bytes{left}
}
