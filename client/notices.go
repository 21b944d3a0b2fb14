package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common/hexutil"
	jsonv2 "github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// subscriptions is how many validators are followed at once. With three, two
	// can be lost before a notice waits for a reconnection.
	subscriptions     = 3
	reconnectInterval = 100 * time.Millisecond
	heartbeatInterval = 500 * time.Millisecond
	// maxSilence is how long a validator may be silent or without a quorum before
	// it is left. An election is far shorter, and must not cost a reconnection.
	maxSilence = 3 * time.Second
)

// FollowNotices calls handle with every notice after a number: in order, once
// each, and one at a time, whichever validators come and go. It returns when ctx
// ends, when the client is closed, or with [api.CodeCursorTooOld].
func (c *Client) FollowNotices(ctx context.Context, after uint64, handle func(api.Notice)) error {
	return c.follow(ctx, after, handle)
}

// FollowChain is [Client.FollowNotices] with every other chain left out of each notice, which
// in a large network is a hundredth of the bytes. A notice that spares the chain lists none.
func (c *Client) FollowChain(ctx context.Context, chain message.ChainID, after uint64, handle func(api.Notice)) error {
	return c.follow(ctx, after, handle, chain)
}

func (c *Client) follow(ctx context.Context, after uint64, handle func(api.Notice), filter ...any) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(c.closing, func() { stop(ErrClosed) })()

	f := follower{arrivals: make(chan api.Notice), filter: filter}
	f.cursor.Store(after)
	// Each subscription takes the validator that has been unused for longest.
	unused := make(chan *validator, len(c.validators))
	for i := range c.validators {
		unused <- c.validators[(c.router.preferred.index+i)%len(c.validators)]
	}
	var group sync.WaitGroup
	defer group.Wait()
	for range min(subscriptions, len(c.validators)) {
		group.Go(func() {
			for alive := true; alive; alive = sleep(ctx, reconnectInterval) {
				v := <-unused
				if err := f.subscribe(ctx, v); definite(err) {
					stop(err)
				}
				unused <- v
			}
		})
	}
	for {
		select {
		case notice := <-f.arrivals:
			if ctx.Err() == nil {
				handle(notice)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// follower merges several subscriptions. Each starts at or before the cursor and
// has no gaps, so every arrival is either the next notice or a repeat.
type follower struct {
	passing  sync.Mutex
	cursor   atomic.Uint64
	arrivals chan api.Notice
	// filter is the subscription's parameters after the cursor.
	filter []any
}

// subscribe passes on one validator's notices, until that fails.
func (f *follower) subscribe(ctx context.Context, v *validator) error {
	after := f.cursor.Load()
	last := after
	return socket{
		heartbeat: heartbeatInterval, maxSilence: maxSilence,
		speak: func(ctx context.Context, conn *websocket.Conn) error {
			return write(ctx, conn, "belay_subscribe", append([]any{"notices", hexutil.Uint64(after)}, f.filter...)...)
		},
		hear: func(ctx context.Context, text []byte) error {
			last++
			return f.pass(ctx, last, text)
		},
	}.run(ctx, v)
}

// pass hands on a pushed notice, unless another subscription has. A large notice
// takes milliseconds to decode, so only the first copy is.
func (f *follower) pass(ctx context.Context, number uint64, text []byte) error {
	f.passing.Lock()
	defer f.passing.Unlock()
	if number <= f.cursor.Load() {
		return nil
	}
	var push struct {
		Params struct {
			Result api.Notice `json:"result"`
		} `json:"params"`
	}
	if err := jsonv2.Unmarshal(text, &push); err != nil {
		return errors.Join(errBadReply, err)
	}
	notice := push.Params.Result
	if uint64(notice.Number) != number {
		return fmt.Errorf("%w: notice %d in place of %d", errBadReply, notice.Number, number)
	}
	select {
	case f.arrivals <- notice:
		f.cursor.Store(number)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
