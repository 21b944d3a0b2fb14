// Package hedge asks one place after another for the same thing, and takes the first
// good answer. A slow place is overtaken but not abandoned, since it may be the only one
// that has the answer.
package hedge

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Attempt tries place k. It must return soon after ctx ends.
//
// It may call wait, to say that the next attempt should begin that long from now instead:
// later because its answer is arriving, or at once because it has become doubtful. A negative
// time says that it is only late. That has no effect once the next attempt has begun.
type Attempt[T any] func(ctx context.Context, k int, wait func(time.Duration)) (T, error)

// First makes up to n attempts, and returns the result of the first to succeed. The next
// attempt begins when the latest has failed, or has run for patience. If all fail, the
// error joins theirs, in order.
//
// First returns only when every attempt has, so none outlives it. The first attempt runs on
// the caller's goroutine, so a call that needs no second costs little more than a timer.
func First[T any](ctx context.Context, n int, patience time.Duration, attempt Attempt[T]) (T, error) {
	return Guarded(ctx, n, patience, func() bool { return true }, attempt)
}

// guardPace is how often a guard that has refused is asked again.
const guardPace = 25 * time.Millisecond

// Guarded is [First], but an attempt that is only late is raced only once mayRace allows it. One that has failed or
// become doubtful needs no leave. The calls of mayRace come one at a time, and each that allows it begins an attempt.
func Guarded[T any](ctx context.Context, n int, patience time.Duration, mayRace func() bool, attempt Attempt[T]) (T, error) {
	r := &race[T]{attempt: attempt, patience: patience, mayRace: mayRace, errs: make([]error, n), begun: 1}
	if n == 0 {
		return r.result, errors.New("there is nowhere to ask")
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	defer r.cancel()
	r.run(0)
	r.others.Wait()
	if r.won {
		return r.result, nil
	}
	return r.result, errors.Join(r.errs...)
}

type race[T any] struct {
	attempt  Attempt[T]
	patience time.Duration
	mayRace  func() bool
	ctx      context.Context
	cancel   context.CancelFunc
	others   sync.WaitGroup

	mu     sync.Mutex
	begun  int
	errs   []error
	won    bool
	result T
}

func (r *race[T]) run(k int) {
	var late *time.Timer
	overdue := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.isNext(k+1) && r.mayRace() {
			r.start(k + 1)
		} else if r.isNext(k + 1) {
			late.Reset(guardPace)
		}
	}
	r.mu.Lock()
	late = time.AfterFunc(r.patience, overdue)
	r.mu.Unlock()
	defer late.Stop()
	result, err := r.attempt(r.ctx, k, func(d time.Duration) {
		switch { // Were the timer left to do the last two, a later wait could take them back.
		case d > 0:
			late.Reset(d)
		case d < 0:
			overdue()
		default:
			r.begin(k + 1)
		}
	})
	r.end(k, result, err)
	// After this a timer that fires late begins nothing: the next attempt has begun, or never will.
	r.begin(k + 1)
}

// begin starts attempt k, unless it has been started or is not needed.
func (r *race[T]) begin(k int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isNext(k) {
		r.start(k)
	}
}

func (r *race[T]) isNext(k int) bool { return k == r.begun && k < len(r.errs) && r.ctx.Err() == nil }

func (r *race[T]) start(k int) {
	r.begun++
	r.others.Go(func() { r.run(k) })
}

func (r *race[T]) end(k int, result T, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.errs[k] = err; err == nil && !r.won {
		r.won, r.result = true, result
		r.cancel()
	}
}
