package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// After each failure but the first, a declaration waits this long before it is sent again.
const declarePause = 250 * time.Millisecond

// DeclareLinks tells Belay which blocks a block that the sequencer has just published consumes from. If one
// of those is rolled back in the next moments, the chain is then told at once, and not when Belay has read the
// block's receipts. It needs the chain's [Options.Key].
//
// It returns nil once the declaration is recorded, or can no longer matter. It keeps trying until ctx ends, or for 30 s
// if that has no deadline. So call it in a goroutine of its own: no block need wait for it, and a failure needs no action.
func (c *Client) DeclareLinks(ctx context.Context, chain message.ChainID, declaration api.Declaration) error {
	body, err := encodeRequest("belay_declareLinks", chain, declaration)
	if err != nil {
		return err
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	// The reply waits for the agreed log. In a race that would count as slow: it would draw copies, and turn checks away from a sound validator.
	for try, order := 0, c.router.trustedFirst(); ; try++ {
		v, reply := order[try%len(order)], make(chan error, 1)
		if !c.spawn(func() { reply <- v.call(c.options.Timeout, body).err }) {
			return ErrClosed
		}
		select {
		case err = <-reply:
		case <-ctx.Done():
			return cmp.Or(err, ctx.Err())
		}
		if err == nil || definite(err) || errors.Is(err, ErrUnauthorized) || try > 0 && !sleep(ctx, declarePause) {
			return err
		}
	}
}
