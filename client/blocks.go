package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
)

// Blocks returns the next few events after a cursor. There are more until it returns none.
func (c *Client) Blocks(ctx context.Context, request api.BlocksRequest) ([]api.BlockEvent, error) {
	return c.blocksFrom(ctx, c.router.trustedFirst(), request)
}

// blocksFrom asks one validator after another. A page may wait for the nodes' next poll. In a race that would count as
// slow, and turn checks away from a sound validator.
func (c *Client) blocksFrom(ctx context.Context, order []*validator, request api.BlocksRequest) (events []api.BlockEvent, _ error) {
	body, err := encodeRequest("belay_blocks", request)
	if err != nil {
		return nil, err
	}
	var best, tooOld returned
	for _, v := range order {
		replied := make(chan returned, 1)
		go func() { replied <- c.callAside(v, 0, body) }()
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-c.closing.Done():
			return nil, ErrClosed
		case got := <-replied:
			switch {
			case lacksMethod(got.err):
				tooOld = got
			case got.settled():
				err := got.into(&events)
				return events, err
			case !best.refused(): // A validator's reason says more than a broken connection.
				best = got
			}
		}
	}
	return nil, cmp.Or(best.err, tooOld.err)
}

// callAside makes a call that the validator may hold, on connections that checks do not use.
func (c *Client) callAside(v *validator, hold time.Duration, body []byte) returned {
	got := v.callThrough(v.waits, hold+c.options.Timeout, body)
	if got.err != nil && len(c.validators) == 1 { // as in [race.onIncomplete]
		v.waits.renew(c.options.Timeout)
	}
	return got
}

// lacksMethod is true of a validator that has yet to be upgraded. The others may have been.
func lacksMethod(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeNoSuchMethod
}

// FollowBlocks calls handle with each event of a chain's blocks at a level: in order, once each, and one at a time,
// whichever validators come and go. Save the event's Cursor together with its effect, and give that as After to resume.
// To start from now, give the block that [Client.BlockByLevel] reports.
//
// It returns when ctx ends, when the client is closed, with the handler's error, or with [api.CodeCursorTooOld] if Belay
// cannot place the cursor.
func (c *Client) FollowBlocks(ctx context.Context, request api.BlocksRequest, handle func(api.BlockEvent) error) error {
	if _, err := encodeRequest("belay_blocks", request); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(c.closing, func() { stop(ErrClosed) })()

	f := blocksFollower{client: c, handle: handle, stop: stop}
	f.request.Store(&request)
	for turn := c.router.preferred.index; ctx.Err() == nil; turn++ {
		before := f.request.Load()
		k := turn % len(c.validators)
		f.subscribe(ctx, c.validators[k])
		// A page tells why, fails over at once, and works through a proxy that passes no WebSockets.
		if err := f.poll(ctx, slices.Concat(c.validators[k+1:], c.validators[:k+1])); definite(err) {
			stop(err)
		}
		if f.request.Load() == before {
			sleep(ctx, heartbeatInterval)
		} else {
			sleep(ctx, reconnectInterval)
		}
	}
	return context.Cause(ctx)
}

// blocksFollower reads from one validator at a time, as each event depends on the cursor before it.
type blocksFollower struct {
	client *Client
	handle func(api.BlockEvent) error
	stop   context.CancelCauseFunc
	// request has the cursor. Each event replaces it.
	request atomic.Pointer[api.BlocksRequest]
}

// subscribe passes on a validator's events until that fails, or proves to lack some that another has.
func (f *blocksFollower) subscribe(ctx context.Context, v *validator) {
	ctx, leave := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer func() { leave(); group.Wait() }()
	group.Go(func() { f.awaitMissed(ctx); leave() })
	request := f.request.Load()
	_ = socket{
		heartbeat: heartbeatInterval, maxSilence: maxSilence,
		speak: func(ctx context.Context, conn *websocket.Conn) error {
			return write(ctx, conn, "belay_subscribe", "blocks", request)
		},
		hear: func(ctx context.Context, text []byte) error {
			event, err := pushed[api.BlockEvent](text)
			if err != nil {
				return err
			}
			return f.pass(ctx, event)
		},
	}.run(ctx, v)
}

// awaitMissed returns once some validator has events that the subscription does not bring, or when ctx ends.
// A validator that cannot hear the chain sends nothing, just as if the chain were idle.
func (f *blocksFollower) awaitMissed(ctx context.Context) {
	for request := f.request.Load(); sleep(ctx, maxSilence); request = f.request.Load() {
		if f.request.Load() != request {
			continue
		}
		events, _ := f.client.Blocks(ctx, *request)
		if len(events) > 0 && sleep(ctx, reconnectInterval) && f.request.Load() == request {
			return
		}
	}
}

// poll passes on one page.
func (f *blocksFollower) poll(ctx context.Context, order []*validator) error {
	events, err := f.client.blocksFrom(ctx, order, *f.request.Load())
	for _, event := range events {
		if err := f.pass(ctx, event); err != nil {
			return err
		}
	}
	return err
}

func (f *blocksFollower) pass(ctx context.Context, event api.BlockEvent) error {
	request := *f.request.Load()
	if !event.Follows(request) {
		return fmt.Errorf("%w: the event %+v does not follow the cursor %v", errBadReply, event, request.After)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := f.handle(event); err != nil {
		f.stop(err)
		return err
	}
	request.After = event.Cursor()
	f.request.Store(&request)
	return nil
}
