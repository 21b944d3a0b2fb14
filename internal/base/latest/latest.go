// Package latest passes on a value of which only the newest matters. A slow
// reader skips versions, so nothing queues and a writer never waits.
package latest

import (
	"context"
	"sync/atomic"
)

// Value holds the newest of a series of values. The zero Value holds the zero T.
type Value[T any] struct{ current atomic.Pointer[version[T]] }

type version[T any] struct {
	value    T
	replaced chan struct{}
}

// New returns a Value that holds initial.
func New[T any](initial T) *Value[T] {
	v := new(Value[T])
	v.Store(initial)
	return v
}

// Store replaces the value, and wakes those who wait.
func (v *Value[T]) Store(value T) {
	if old := v.current.Swap(&version[T]{value, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// Load returns the value.
func (v *Value[T]) Load() (value T) {
	if current := v.current.Load(); current != nil {
		return current.value
	}
	return value
}

// Watch returns the value, and a channel that is closed when it is replaced.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	if v.current.Load() == nil {
		v.current.CompareAndSwap(nil, &version[T]{replaced: make(chan struct{})})
	}
	current := v.current.Load()
	return current.value, current.replaced
}

// Await returns the value once it is wanted, or else when ctx ends.
func (v *Value[T]) Await(ctx context.Context, wanted func(T) bool) (T, error) {
	for {
		value, replaced := v.Watch()
		if wanted(value) {
			return value, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}

// Prompt asks one goroutine to do its work again. Requests made while it is busy count as one.
type Prompt chan struct{}

// NewPrompt returns a Prompt with no request pending.
func NewPrompt() Prompt { return make(Prompt, 1) }

// Send makes a request, without waiting.
func (p Prompt) Send() {
	select {
	case p <- struct{}{}:
	default:
	}
}
