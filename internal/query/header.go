package query

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/lookup"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/message"
)

// Header is what the OP Stack's methods tell of a block, beside its number and hash.
type Header struct {
	Parent common.Hash
	Time   uint64
}

// Header gives a block's time and, if asked, its parent. Its hash fixes both, so they need no
// confirming. They come from the agreed state where that has them, and else from a node.
func (e *Explainer) Header(ctx context.Context, chain message.ChainID, b api.Block, withParent bool) (Header, error) {
	snapshot, sources := e.Replica.Load(), e.Sources()
	if sources == nil {
		return Header{}, quorum.ErrNoQuorum
	}
	source := sources.SettlementRPC
	if i, known := snapshot.IndexOf(chain); known {
		switch c := snapshot.Chain(i); {
		case !c.Has(b) || c.At(b.Number).Time == 0:
		case !withParent:
			return Header{Time: c.At(b.Number).Time}, nil
		case b.Number > c.Height(api.Finalized):
			return Header{Parent: c.At(b.Number - 1).Hash, Time: c.At(b.Number).Time}, nil
		}
		chains := sources.Chains()
		if i >= len(chains) {
			return Header{}, quorum.ErrNoQuorum
		}
		source = chains[i].RPC
	}
	header, err := lookup.Header(ctx, source, b.Hash)
	if err != nil {
		return Header{}, &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("no node of chain %s has given the header of block %v", chain, b)}
	}
	return Header{Parent: header.Parent, Time: header.Time}, nil
}
