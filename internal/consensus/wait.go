package consensus

import (
	"context"
	"sync"
	"time"
)

// cell holds a value whose change can be waited for. Its zero value is ready for use.
type cell[T any] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{} // nil while nobody waits
}

func (c *cell[T]) get() T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.value
}

// watch returns the value, and a channel that is closed when it is next set.
func (c *cell[T]) watch() (T, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.value, c.changed
}

func (c *cell[T]) set(value T) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.value = value
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// pause waits for d, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	return pauseUnless(ctx, d, nil)
}

// pauseUnless is a pause that wake can cut short.
func pauseUnless(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// until polls done, and fails only when ctx ends.
func until(ctx context.Context, interval time.Duration, done func() bool) error {
	for !done() {
		if !pause(ctx, interval) {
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
