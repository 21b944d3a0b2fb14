package client

import (
	"context"
	"errors"
	"sync"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// BlockByLevel reports on a chain's head at a level. It fails with [api.CodeRetry] if no validator can vouch for that.
func (c *Client) BlockByLevel(ctx context.Context, chain message.ChainID, level api.Level) (api.BlockReport, error) {
	return read[api.BlockReport](ctx, c, "belay_block", chain, level)
}

// FollowHeads calls handle with every chain's heads and the halts: as they are now, and then as they change.
// It goes on whichever validators come and go, and never goes back to an older state. A slow handler skips updates.
// An update is Stale if a validator has lost its quorum, and the client then tries the next.
// It returns when ctx ends, or the client is closed.
func (c *Client) FollowHeads(ctx context.Context, handle func(api.HeadsUpdate)) error {
	return c.followHeads(ctx, handle, "heads")
}

// FollowChainHeads is [Client.FollowHeads] with every other chain left out. It fails if the chain is unknown.
func (c *Client) FollowChainHeads(ctx context.Context, chain message.ChainID, handle func(api.HeadsUpdate)) error {
	return c.followHeads(ctx, handle, "heads", chain)
}

func (c *Client) followHeads(ctx context.Context, handle func(api.HeadsUpdate), params ...any) error {
	ctx, stop := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer func() { stop(nil); group.Wait() }()
	defer context.AfterFunc(c.closing, func() { stop(ErrClosed) })()

	newest := make(chan api.HeadsUpdate, 1)
	subscription := socket{
		heartbeat: heartbeatInterval, maxSilence: maxSilence,
		speak: func(ctx context.Context, conn *websocket.Conn) error {
			return write(ctx, conn, "belay_subscribe", params...)
		},
		hear: func(_ context.Context, text []byte) error { return offerHeads(newest, text) },
	}
	group.Go(func() {
		for k := c.router.preferred.index; ctx.Err() == nil; k++ {
			if err := subscription.run(ctx, c.validators[k%len(c.validators)]); definite(err) {
				stop(err)
			}
			sleep(ctx, reconnectInterval)
		}
	})
	wasStale := false
	return handleEach(ctx, newest, func(update api.HeadsUpdate) {
		if !update.Stale || !wasStale {
			handle(update)
		}
		wasStale = update.Stale
	})
}

var errStale = errors.New("belay: the validator has no quorum")

// offerHeads puts a pushed update in the place of any that the handler has yet to take.
func offerHeads(newest chan api.HeadsUpdate, text []byte) error {
	update, err := pushed[api.HeadsUpdate](text)
	if err != nil {
		return err
	}
	select {
	case <-newest:
	default:
	}
	newest <- update
	if update.Stale {
		return errStale
	}
	return nil
}
