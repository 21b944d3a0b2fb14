package client

import (
	"context"
	"sync/atomic"
)

// fallbackInterval spans two heartbeats, so a subscription that stands is heard in each.
const fallbackInterval = 2 * heartbeatInterval

// fallback polls for a follower while none of its subscriptions stands. A proxy may pass no WebSockets, or a key may
// have used up its share of them.
type fallback struct{ needless atomic.Bool }

func (f *fallback) postpone() {
	if f != nil {
		f.needless.Store(true)
	}
}

// run returns when ctx ends, or once a poll is refused for good.
func (f *fallback) run(ctx context.Context, poll func() error) error {
	for sleep(ctx, fallbackInterval) {
		if f.needless.Swap(false) {
			continue
		}
		if err := poll(); definite(err) {
			return err
		}
	}
	return nil
}
