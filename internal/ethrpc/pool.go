package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

const (
	maxIdle  = 4
	maxDials = 4
	// patience is how long a small call waits before it also tries a new connection.
	patience = 200 * time.Millisecond
	// askTimeout bounds a small call.
	askTimeout = 5 * time.Second
)

// pool keeps idle connections to one endpoint, for one kind of traffic.
type pool struct {
	dialer
	life  context.Context
	idle  chan *conn
	dials chan struct{}
}

func newPool(life context.Context, d dialer) *pool {
	return &pool{d, life, make(chan *conn, maxIdle), make(chan struct{}, maxDials)}
}

// do runs calls on a connection of their own. If that had been idle and turns
// out dead, they run again on a new one.
func (p *pool) do(ctx context.Context, calls func(*conn) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", p.host(), err)
		}
	}()
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case c := <-p.idle:
		err := p.run(ctx, c, calls)
		if err == nil || answered(err) || ctx.Err() != nil {
			return err
		}
		p.closeIdle()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	default:
	}
	c, err := p.await(ctx)
	if err != nil {
		return err
	}
	return p.run(ctx, c, calls)
}

func (p *pool) run(ctx context.Context, c *conn, calls func(*conn) error) error {
	defer p.release(c)
	return c.during(ctx, func() error { return calls(c) })
}

// await dials, or takes a connection that comes free first. The dial outlives
// the caller, or a hasty caller on a slow link would never get a connection.
func (p *pool) await(ctx context.Context) (*conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialed, failed := make(chan *conn), make(chan error, 1)
	dial := func() {
		defer func() { <-p.dials }()
		c, err := p.dial(p.life)
		if err != nil {
			failed <- err
			return
		}
		select {
		case dialed <- c:
		case <-ctx.Done():
			p.release(c)
		}
	}
	for turn := p.dials; ; turn = nil {
		select {
		case turn <- struct{}{}:
			go dial()
		case c := <-dialed:
			return c, nil
		case c := <-p.idle:
			return c, nil
		case err := <-failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p *pool) release(c *conn) {
	if !c.spent {
		select {
		case p.idle <- c:
			return
		default:
		}
	}
	c.close()
}

func (p *pool) closeIdle() {
	for range maxIdle {
		select {
		case c := <-p.idle:
			c.close()
		default:
		}
	}
}

// ask makes a small call. A request lost in a partition sits in TCP's back-off
// long after the partition has healed, but a short timeout would starve a slow
// link. So a late call is raced by a second, on a new connection.
func ask[T any](ctx context.Context, p *pool, call func(*conn) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	attempt := func() (result T, err error) {
		err = p.do(ctx, func(c *conn) error {
			result, err = call(c)
			return err
		})
		return result, err
	}
	rescued := make(chan T, 1)
	rescue := time.AfterFunc(patience, func() {
		p.closeIdle()
		if result, err := attempt(); err == nil {
			rescued <- result
			cancel()
		}
	})
	defer rescue.Stop()
	result, err := attempt()
	if err != nil && len(rescued) > 0 {
		return <-rescued, nil
	}
	return result, err
}
