package client

import (
	"context"
	"errors"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// FollowRebuilds calls handle with each rebuild that a chain is told to do, starting with any that it
// owes now. There is no cursor to keep, and however many notices are missed, no rebuild that is still
// owed is. It returns when ctx ends, when the client is closed, or if the chain is unknown.
//
// A rebuild stays owed until Belay sees the chain's first new block, so one that was obeyed may
// come again. Rewind only if [api.Rebuild.FirstReplaced] is still on the branch.
func (c *Client) FollowRebuilds(ctx context.Context, chain message.ChainID, handle func(api.Rebuild)) error {
	for {
		// The gate stands in for all the notices so far.
		gate, err := c.Gate(ctx, chain)
		if err == nil {
			if gate.Rebuild != nil {
				handle(*gate.Rebuild)
			}
			err = c.FollowChain(ctx, chain, uint64(gate.Notice), func(notice api.Notice) {
				for _, fall := range notice.Chains {
					if fall.FirstReplaced != nil && fall.RebuildOn != nil {
						handle(api.Rebuild{FirstReplaced: *fall.FirstReplaced, RebuildOn: *fall.RebuildOn, Notice: notice.Number})
					}
				}
			})
		}
		refusal, _ := errors.AsType[*api.Error](err)
		if errors.Is(err, ErrClosed) || definite(err) && refusal.Code != api.CodeCursorTooOld {
			return err
		}
		if !sleep(ctx, reconnectInterval) {
			return context.Cause(ctx)
		}
	}
}
