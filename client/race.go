package client

import (
	"context"
	"time"
)

// An errand is work that any validator can do. R is what one attempt brings back.
// Its methods are called from one goroutine.
type errand[R any] interface {
	// prepare returns an attempt at what is still open, to be run in another
	// goroutine. The attempt reports whether the validator was fit to answer.
	prepare(v *validator) func() (result R, fit bool)
	// absorb takes an attempt's result, and reports whether nothing is left open.
	absorb(result R) (complete bool)
}

// race is the state of one errand's pass over the validators.
type race[R any] struct {
	client   *Client
	errand   errand[R]
	patience time.Duration
	// order holds every validator; the first asked of them have been asked, and
	// heard of those have come back.
	order        []*validator
	asked, heard int
	// awaited is the validator whose silence would make the race ask another.
	awaited *validator
	// settling is set once a fit validator has replied, though it left something open.
	settling bool
	replies  chan reply[R]
	timer    *time.Timer
}

type reply[R any] struct {
	from   *validator
	result R
	fit    bool
	took   time.Duration
}

// run puts an errand to one validator after another, without giving up on the
// earlier ones, until it is complete or all have had their turn. It fails only
// if ctx ends or the client is closed.
func run[R any](ctx context.Context, c *Client, pace *pace, errand errand[R]) error {
	order, atOnce := c.router.route(time.Now())
	r := race[R]{client: c, errand: errand, patience: pace.patience(), order: order, replies: make(chan reply[R], len(order))}
	r.timer = time.NewTimer(r.patience)
	defer r.timer.Stop()
	for range atOnce {
		r.ask()
	}
	r.awaited = order[0]
	for r.heard < r.asked {
		select {
		case reply := <-r.replies:
			if reply.fit && !r.settling {
				pace.observe(reply.took)
			}
			if errand.absorb(reply.result) {
				return nil
			}
			r.onIncomplete(reply)
		case <-r.timer.C:
			if !r.onSilence() {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-c.closing.Done():
			return ErrClosed
		}
	}
	return nil
}

// ask starts an attempt at the next validator. The attempt rates the validator
// itself, because it may end after the race has.
func (r *race[R]) ask() {
	v := r.order[r.asked]
	r.asked++
	r.awaited = v
	attempt, router, patience, replies := r.errand.prepare(v), &r.client.router, r.patience, r.replies
	r.client.spawn(func() {
		v.outstanding.Add(1)
		began := time.Now()
		result, fit := attempt()
		took := time.Since(began)
		v.outstanding.Add(-1)
		if fit {
			v.lastTook.Store(int64(took))
		}
		router.rate(v, fit && took <= patience)
		replies <- reply[R]{v, result, fit, took}
	})
}

func (r *race[R]) onIncomplete(reply reply[R]) {
	r.heard++
	r.settling = r.settling || reply.fit
	switch {
	case r.asked < len(r.order) && (reply.from == r.awaited || r.heard == r.asked):
		r.ask()
		r.timer.Reset(r.patience)
	case r.asked == len(r.order):
		r.awaitStragglers()
	}
}

// onSilence reports whether the race goes on.
func (r *race[R]) onSilence() bool {
	switch {
	case r.awaited == nil:
		return !r.settling
	case r.asked < len(r.order):
		r.client.router.rate(r.awaited, false)
		r.ask()
		r.timer.Reset(r.patience)
	default:
		r.awaitStragglers()
	}
	return true
}

// awaitStragglers bounds the wait once all have been asked. While no fit
// validator has replied, there is nothing better to do than wait. After one has,
// the rest get about as long as they last needed: a check that the living cannot
// decide must not wait out the timeout of one that is paused.
func (r *race[R]) awaitStragglers() {
	r.awaited = nil
	var slowest int64
	for _, v := range r.order {
		slowest = max(slowest, v.lastTook.Load())
	}
	r.timer.Reset(r.patience + 2*time.Duration(slowest))
}
