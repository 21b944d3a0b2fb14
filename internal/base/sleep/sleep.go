// Package sleep has sleeps that end early with their context. Each reports whether that is still alive.
package sleep

import (
	"context"
	"time"
)

// For sleeps for d.
func For(ctx context.Context, d time.Duration) bool { return Unless(ctx, d, nil) }

// Unless is a sleep that wake can cut short.
func Unless(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
