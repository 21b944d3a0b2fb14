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

// tick is the time between the moments at which regular work is done.
const tick = 50 * time.Millisecond

// Aligned shortens a regular sleep so that it ends on a tick. Waking a process costs more than most such work, and
// one waking then serves all of it. Ticks go by the wall clock, but whatever that does, no sleep becomes longer.
func Aligned(d time.Duration) time.Duration {
	aligned := d - time.Duration(uint64(time.Now().Add(d).UnixNano())%uint64(tick))
	if aligned < d/4 {
		return d
	}
	return aligned
}
