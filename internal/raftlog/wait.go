package raftlog

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// until polls done, and fails only when ctx ends.
func until(ctx context.Context, interval time.Duration, done func() bool) error {
	for !done() {
		if !sleep.For(ctx, interval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// within returns a context that ends with either of the two given.
func within(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	detach := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return ctx, func() { detach(); cancel(nil) }
}
