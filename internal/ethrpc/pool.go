package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/intake"
)

const (
	maxIdle  = 4
	maxDials = 4
	// patience is how long a small call waits before it also tries a new connection.
	patience = 200 * time.Millisecond
	// askTimeout bounds a small call.
	askTimeout = 5 * time.Second
	// farRoundTrip is about the longest that a healthy node takes to reply.
	farRoundTrip = time.Second
)

// pool keeps idle connections to one endpoint, for one kind of traffic.
type pool struct {
	dialer
	life  context.Context
	idle  chan *conn
	dials chan struct{}
	// unraced are the same node's pools for large calls, which would wait out a silent connection.
	unraced []*pool

	rations rations
	// repeatsIfSilent is nil but for polls.
	repeats, repeatsIfSilent *repeats
	// spare is nil for polls, which always keep their connection.
	spare  *spareConnections
	memory *budget.Account
	// unanswered is when the oldest call began that has had no reply since, or nil.
	unanswered atomic.Pointer[time.Time]
	// took has the times that the last two small calls took, and quickest about the least that any has, or zero.
	took     [2]atomic.Int64
	quickest atomic.Int64
	// cuts counts the calls and dials that have failed as they do while the node restarts. See breaks.go.
	cuts atomic.Uint64
}

func newPool(life context.Context, d dialer, r rations, memory *budget.Group) *pool {
	return &pool{dialer: d, life: life, idle: make(chan *conn, maxIdle), dials: make(chan struct{}, maxDials), rations: r, memory: memory.Open()}
}

// silence is how long the node has left this pool's calls unanswered.
func (p *pool) silence() time.Duration {
	if since := p.unanswered.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// rationFor returns the ration that a read draws on, or nil.
func (p *pool) rationFor(ctx context.Context) *ration {
	if whose, rationed := ctx.Value(forClientKey{}).(clients); rationed {
		return p.rations[whose]
	}
	return nil
}

// do runs calls on a connection of their own. If that had been idle and turns
// out dead, they run again on a new one.
func (p *pool) do(ctx context.Context, calls func(*conn) error) error {
	return p.doOn(ctx, p.idle, calls)
}

// doOn is do, with only a new connection if idle is nil.
func (p *pool) doOn(ctx context.Context, idle <-chan *conn, calls func(*conn) error) (err error) {
	defer func() { err = p.ended(err) }()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := p.throttle.check(); err != nil {
		return err
	}
	if ration := p.rationFor(ctx); ration != nil {
		if err := ration.admit(); err != nil {
			return err
		}
	}
	p.unanswered.CompareAndSwap(nil, new(time.Now()))
	select {
	case c := <-idle:
		err := p.run(ctx, c, calls)
		if !mayBeDead(err) || ctx.Err() != nil {
			return err
		}
		p.closeIdle()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	default:
	}
	began := time.Now()
	c, err := p.await(ctx, idle)
	if err != nil {
		return err
	}
	// A call that times out closes its connection. If each new one were spent so, a distant node would never be heard.
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) < min(time.Since(began), farRoundTrip) {
		p.release(c)
		return fmt.Errorf("connecting: %w", context.DeadlineExceeded)
	}
	return p.run(ctx, c, calls)
}

// ended notes how a call has ended, and names the node in its error.
func (p *pool) ended(err error) error {
	if err == nil || Answered(err) {
		p.unanswered.Store(nil)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.host(), err)
	}
	return nil
}

// mayBeDead reports whether a call may have failed only because its connection had died while it was idle.
func mayBeDead(err error) bool {
	return err != nil && !Answered(err) && !tooLarge(err) && !errors.Is(err, intake.ErrTrails)
}

func (p *pool) run(ctx context.Context, c *conn, calls func(*conn) error) error {
	defer p.release(c)
	loan := p.memory.Borrow()
	defer loan.Repay()
	c.memory, c.ration, c.requests = holding{loan: loan}, p.rationFor(ctx), 0
	err := c.during(ctx, func() error {
		return p.throttle.pass(func() error { return c.withoutKeys(calls(c)) })
	})
	p.countCut(err)
	return err
}

// await dials, or takes a connection that comes free first. The dial outlives
// the caller, or a hasty caller on a slow link would never get a connection.
func (p *pool) await(ctx context.Context, idle <-chan *conn) (*conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialed, failed := make(chan *conn), make(chan error, 1)
	dial := func() {
		defer func() { <-p.dials }()
		c, err := p.dial(p.onMachine(p.life, ctx))
		if err != nil {
			p.countCut(err)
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
		case c := <-idle:
			return c, nil
		case err := <-failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p *pool) release(c *conn) {
	if !c.spent && (p.spare == nil || len(p.idle) < p.spare.each()) {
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

// lateAfter is how long a small call may take before it is raced. A node that was slow twice in a row gets longer,
// or every call to a distant node would open a connection.
func (p *pool) lateAfter() time.Duration {
	usual := time.Duration(min(p.took[0].Load(), p.took[1].Load()))
	return min(max(patience, usual*3/2), farRoundTrip)
}

func (p *pool) noteTime(took time.Duration) {
	p.took[1].Store(p.took[0].Swap(int64(took)))
	quickest := time.Duration(p.quickest.Load())
	if quickest == 0 || took < quickest {
		p.quickest.Store(int64(max(1, took)))
	}
	if quickest != 0 {
		p.link.NoteCall(max(0, took-quickest))
	}
}

// ask makes a small call. A request lost in a partition sits in TCP's back-off
// long after the partition has healed, but a short timeout would starve a slow
// link. So a late call is raced by a second, on a new connection, once [repeats] can pay for that.
func ask[T any](ctx context.Context, p *pool, call func(*conn) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	type outcome struct {
		result T
		err    error
	}
	first, err := hedge.First(ctx, 2, p.lateAfter(), func(ctx context.Context, k int, _ func(time.Duration)) (o outcome, _ error) {
		if k > 0 {
			payer := p.payer()
			if !payer.await(ctx) {
				return o, ctx.Err()
			}
			o.result, o.err = askAnew(ctx, p, payer, call)
			return o, o.err
		}
		o.result, o.err = askOn(ctx, p, p.idle, call)
		return o, nil // Even a failure ends the race: the second attempt is only for silence.
	})
	return first.result, cmp.Or(err, first.err)
}

// askAnew repeats a late call, which has been paid for. It must not take the first's connection as that comes free.
// It would be cut short at once, and close it.
func askAnew[T any](ctx context.Context, p *pool, payer *repeats, call func(*conn) (T, error)) (T, error) {
	p.closeIdle()
	result, err := askOn(ctx, p, nil, call)
	if err == nil { // Only the old connection was silent, and the node's others may be too.
		payer.refund()
		for _, other := range p.unraced {
			other.closeIdle()
		}
	}
	return result, err
}

func askOn[T any](ctx context.Context, p *pool, idle <-chan *conn, call func(*conn) (T, error)) (result T, err error) {
	err = p.doOn(ctx, idle, func(c *conn) (err error) {
		began := time.Now()
		if result, err = call(c); err == nil {
			p.noteTime(time.Since(began))
		}
		return err
	})
	return result, err
}
