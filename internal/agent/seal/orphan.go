package seal

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agent/engine"
)

// The agent may replace a block while a sequencer that it cannot stop builds above it. To publish what that has built
// would bring the invalid block back.

var errOrphaned = fmt.Errorf("%w: the node has left its parent", engine.ErrUnfit)

// noteFetched remembers the parent of a block that the sequencer fetches, and fails if that is orphaned already.
func (g *Guard) noteFetched(ctx context.Context, payload *engine.Payload) error {
	g.parents.Add(payload.Block.Hash, payload.Parent)
	return g.refuseIfOrphaned(ctx, payload.Block.Hash)
}

// refuseIfOrphaned fails for a block that was fetched, has never been the head, and whose parent has left the branch.
func (g *Guard) refuseIfOrphaned(ctx context.Context, hash common.Hash) error {
	parent, unpublished := g.parents.Get(hash)
	if !unpublished {
		return nil
	}
	if head, err := g.node.Head(ctx); head == parent || err != nil { // That reads one block, and OnBranch two.
		return err
	}
	if stays, err := g.node.OnBranch(ctx, parent); stays || err != nil {
		return err
	}
	return errOrphaned
}
