package sched

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// These are the twins of package context's names. Its own contexts would close their channels unseen.

type cancelable struct {
	context.Context
	done       chan struct{}
	err, cause error
	parent     *cancelable
	children   []*cancelable
	timer      *Timer
	after      func()
}

type cancelableKey struct{}

func (c *cancelable) Done() <-chan struct{} { return c.done }

func (c *cancelable) Err() error { return c.err }

func (c *cancelable) Value(key any) any {
	if key == (cancelableKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// cancelableOf returns nil for a context that never ends.
func cancelableOf(ctx context.Context) *cancelable {
	if ctx.Done() == nil {
		return nil
	}
	return ctx.Value(cancelableKey{}).(*cancelable)
}

func derive(parent context.Context, after func()) *cancelable {
	c := &cancelable{Context: parent, done: make(chan struct{}), after: after}
	if p := cancelableOf(parent); p != nil && p.err != nil {
		c.cancel(p.err, p.cause)
	} else if p != nil {
		c.parent, p.children = p, append(p.children, c)
	}
	return c
}

func (c *cancelable) cancel(err, cause error) {
	if c.err != nil {
		return
	}
	c.err, c.cause = err, cmp.Or(cause, err)
	if Close(c.done); c.timer != nil {
		c.timer.Stop()
	}
	if c.after != nil {
		Go(c.after)
	}
	for len(c.children) > 0 {
		c.children[0].cancel(err, cause)
	}
	if p := c.parent; p != nil {
		k := slices.Index(p.children, c)
		p.children = slices.Delete(p.children, k, k+1)
	}
}

func (c *cancelable) stop() { c.cancel(context.Canceled, nil) }

func WithCancel(parent context.Context) (context.Context, context.CancelFunc) {
	c := derive(parent, nil)
	return c, c.stop
}

func WithCancelCause(parent context.Context) (context.Context, context.CancelCauseFunc) {
	c := derive(parent, nil)
	return c, func(cause error) { c.cancel(context.Canceled, cause) }
}

func WithTimeout(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return WithTimeoutCause(parent, d, nil)
}

func WithDeadline(parent context.Context, at time.Time) (context.Context, context.CancelFunc) {
	return WithTimeout(parent, Until(at))
}

func WithTimeoutCause(parent context.Context, d time.Duration, cause error) (context.Context, context.CancelFunc) {
	c := derive(parent, nil)
	if d <= 0 {
		c.cancel(context.DeadlineExceeded, cause)
	} else if c.err == nil {
		c.timer = (&Timer{f: func() { c.cancel(context.DeadlineExceeded, cause) }}).start(d)
	}
	return c, c.stop
}

func Cause(ctx context.Context) error {
	if c := cancelableOf(ctx); c != nil {
		return c.cause
	}
	return nil
}

// AfterContext is [context.AfterFunc].
func AfterContext(ctx context.Context, f func()) (stop func() bool) {
	c := derive(ctx, f)
	return func() (stopped bool) {
		stopped, c.after = c.err == nil, nil
		c.stop()
		return stopped
	}
}
