package rpctest

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
)

// Fallen is a block of [Chain] that notice 2 has undone. Its parent is block 88.
var Fallen = api.Block{Number: 89, Hash: [32]byte{0xff}}

// Blocks implements [rpc.Backend].
func (*Backend) Blocks(_ context.Context, r api.BlocksRequest) (events []api.BlockEvent, err error) {
	switch {
	case r.ChainID != Chain:
		return nil, &api.Error{Code: api.CodeUnknownChain, Message: "unknown chain"}
	case r.After == Fallen:
		r.After = *Block(Fallen.Number - 1)
		events = append(events, api.BlockEvent{Type: api.Undo, To: r.After, Notice: 2})
	case r.After != *Block(r.After.Number):
		return nil, &api.Error{Code: api.CodeCursorTooOld, Message: "the cursor cannot be placed"}
	}
	for n := r.After.Number; n < heights[r.MinLevel]; n++ {
		events = append(events, api.BlockEvent{Type: api.Apply, Block: *Block(n + 1), ParentHash: Block(n).Hash})
	}
	return events, nil
}

// FollowBlocks implements [rpc.Backend].
func (b *Backend) FollowBlocks(ctx context.Context, r api.BlocksRequest, send func(api.BlockEvent) bool) error {
	events, err := b.Blocks(ctx, r)
	for _, event := range events {
		if !send(event) {
			break
		}
	}
	if err == nil {
		admit.Pause(ctx)
		<-ctx.Done()
	}
	return err
}

// AwaitBlocks implements [rpc.Backend]. It never waits.
func (*Backend) AwaitBlocks(_ context.Context, r api.AwaitRequest) (outcomes []api.BlockOutcome, err error) {
	if r.ChainID != Chain {
		return nil, &api.Error{Code: api.CodeUnknownChain, Message: "unknown chain"}
	}
	for _, b := range r.Blocks {
		if b == Fallen {
			outcomes = append(outcomes, api.BlockOutcome{Block: b, Standing: api.RolledBack, Notice: 2})
		} else if b == *Block(b.Number) && b.Number <= heights[r.MinLevel] {
			outcomes = append(outcomes, api.BlockOutcome{Block: b, Standing: api.Live})
		}
	}
	return outcomes, nil
}
