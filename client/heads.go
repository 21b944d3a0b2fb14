package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
// An update is Stale if a validator has lost its quorum, and the client then tries the next. While a head is nil,
// it looks for a validator that can vouch for more.
// It returns when ctx ends, or the client is closed.
func (c *Client) FollowHeads(ctx context.Context, handle func(api.HeadsUpdate)) error {
	return c.followHeads(ctx, handle)
}

// FollowChainHeads is [Client.FollowHeads] with every other chain left out. It fails if the chain is unknown.
func (c *Client) FollowChainHeads(ctx context.Context, chain message.ChainID, handle func(api.HeadsUpdate)) error {
	return c.followHeads(ctx, handle, chain)
}

func (c *Client) followHeads(ctx context.Context, handle func(api.HeadsUpdate), only ...message.ChainID) error {
	ctx, stop := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer func() { stop(nil); group.Wait() }()
	defer context.AfterFunc(c.closing, func() { stop(ErrClosed) })()

	f := headsFollower{client: c, only: only, newest: make(chan api.HeadsUpdate, 1)}
	group.Go(func() { stop(f.run(ctx)) })
	wasStale := false
	return handleEach(ctx, f.newest, func(update api.HeadsUpdate) {
		if !update.Stale || !wasStale {
			handle(update)
		}
		wasStale = update.Stale
	})
}

var errStale = errors.New("belay: the validator has no quorum")

// headsFollower reads from one validator at a time, so that no update is older than the one before.
type headsFollower struct {
	client *Client
	// only has the one chain that is wanted, if not all are.
	only   []message.ChainID
	newest chan api.HeadsUpdate
	// stale, unless nil, is what a stale update is to say. A validator that has no quorum may know less.
	stale *api.HeadsUpdate
	// unvouched counts the nil heads of the last update.
	unvouched atomic.Int64
}

// run returns when ctx ends, or with a refusal. While no subscription stands, it polls.
func (f *headsFollower) run(ctx context.Context) error {
	validators, polled := f.client.validators, time.Now()
	for v := f.client.router.preferred; ctx.Err() == nil; sleep(ctx, reconnectInterval) {
		better, err := f.subscribe(ctx, v)
		if definite(err) {
			return err
		}
		v = cmp.Or(better, validators[(v.index+1)%len(validators)])
		if better == nil && time.Since(polled) >= fallbackInterval {
			if err := f.poll(ctx); definite(err) {
				return err
			}
			polled = time.Now()
		}
	}
	return nil
}

// subscribe passes on a validator's updates until that fails, or another is found to be better.
func (f *headsFollower) subscribe(ctx context.Context, v *validator) (better *validator, err error) {
	ctx, leave := context.WithCancel(ctx)
	found := make(chan *validator)
	go func() { other := f.awaitBetter(ctx, v); leave(); found <- other }()
	params := []any{"heads"}
	for _, chain := range f.only {
		params = append(params, chain)
	}
	err = socket{
		heartbeat: heartbeatInterval, maxSilence: maxSilence,
		speak: func(ctx context.Context, conn *websocket.Conn) error {
			return write(ctx, conn, "belay_subscribe", params...)
		},
		hear: func(_ context.Context, text []byte) error {
			update, err := pushed[api.HeadsUpdate](text)
			if err != nil {
				return err
			}
			return f.offer(update)
		},
	}.run(ctx, v)
	leave()
	return <-found, err
}

// awaitBetter asks the other validators in turn, while any head is nil, and returns one that vouches for more.
// It returns nil when ctx ends.
func (f *headsFollower) awaitBetter(ctx context.Context, than *validator) *validator {
	others := slices.Concat(f.client.validators[than.index+1:], f.client.validators[:than.index])
	for turn := 0; sleep(ctx, fallbackInterval); turn++ {
		if len(others) == 0 || f.unvouched.Load() == 0 {
			continue
		}
		other := others[turn%len(others)]
		update := f.updateOf(f.client.statusAt(ctx, other))
		if len(update.Chains) > 0 && countUnvouched(update) < f.unvouched.Load() {
			return other
		}
	}
	return nil
}

func (f *headsFollower) poll(ctx context.Context) error {
	status, err := f.client.Status(ctx)
	if err != nil {
		return err
	}
	update := f.updateOf(status)
	if len(update.Chains) < len(f.only) && !status.AwaitsConfirmation {
		return errNotFollowed(f.only[0])
	}
	return f.offer(update)
}

func (f *headsFollower) updateOf(status api.Status) api.HeadsUpdate {
	update := api.HeadsUpdate{Halts: status.Halts, Notice: status.Notice}
	for _, c := range status.Chains {
		if len(f.only) == 0 || c.ChainID == f.only[0] {
			update.Chains = append(update.Chains, api.ChainHeads{ChainID: c.ChainID, Heads: c.Heads})
		}
	}
	return update
}

func countUnvouched(update api.HeadsUpdate) (count int64) {
	for _, c := range update.Chains {
		for level := api.LocalUnsafe; level <= api.Finalized; level++ {
			if c.Heads.At(level) == nil {
				count++
			}
		}
	}
	return count
}

// offer puts an update in the place of any that the handler has yet to take.
func (f *headsFollower) offer(update api.HeadsUpdate) error {
	if !update.Stale {
		f.stale = new(update.AsStale())
	} else if f.stale != nil {
		update = f.stale.AsStale()
	}
	f.unvouched.Store(countUnvouched(update))
	select {
	case <-f.newest:
	default:
	}
	if f.newest <- update; update.Stale {
		return errStale
	}
	return nil
}
