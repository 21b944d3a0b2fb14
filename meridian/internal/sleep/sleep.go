// Package sleep has sleeps that end early with their context. Each reports whether that is still alive.
// The simulator has its own, because it imports none of the validator's insides.
package sleep

import (
	"context"
	"time"
)

// For sleeps for d.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Until sleeps until t.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }
