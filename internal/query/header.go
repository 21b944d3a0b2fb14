package query

import (
	"context"
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/lookup"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/message"
)

// Header gives a block's time and, if asked, its parent. Its hash fixes both, so they need no
// confirming. They come from the agreed state where that has them, and else from a node.
func (e *Explainer) Header(ctx context.Context, chain message.ChainID, b api.Block, withParent bool) (rpc.Header, error) {
	snapshot, sources := e.Replica.Load(), e.sources.Load()
	if sources == nil {
		return rpc.Header{}, quorum.ErrNoQuorum
	}
	source := sources.Settlement
	if i, known := snapshot.IndexOf(chain); known {
		switch c := snapshot.Chain(i); {
		case !c.Has(b) || c.At(b.Number).Time == 0:
		case !withParent:
			return rpc.Header{Time: c.At(b.Number).Time}, nil
		case b.Number > c.Height(api.Finalized):
			return rpc.Header{Parent: c.At(b.Number - 1).Hash, Time: c.At(b.Number).Time}, nil
		}
		chains := sources.Chains()
		if i >= len(chains) {
			return rpc.Header{}, quorum.ErrNoQuorum
		}
		source = chains[i].RPC
	}
	header, err := lookup.Header(ctx, source, b.Hash)
	if err != nil {
		return rpc.Header{}, &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("no node of chain %s has given the header of block %v", chain, b)}
	}
	return rpc.Header{Parent: header.Parent, Time: header.Time}, nil
}
