package query

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/message"
)

// Exposure reports what a rollback of a block would undo.
func (e *Explainer) Exposure(ctx context.Context, chain message.ChainID, number uint64) (api.Exposure, error) {
	snapshot, i, err := e.Quorum.ReadChain(ctx, chain)
	if err != nil {
		return api.Exposure{}, err
	}
	if snapshot.Chain(i).Behind() {
		return api.Exposure{}, quorum.ErrCatchingUp
	}
	falls, ok := snapshot.Exposure(i, number)
	if c := snapshot.Chain(i); !ok {
		return api.Exposure{}, rpc.Refused("block %d cannot be rolled back: chain %s is final up to %d, and live up to %d",
			number, chain, c.Height(api.Finalized), c.Height(api.LocalUnsafe))
	}
	return api.Exposure{Chains: falls}, nil
}
