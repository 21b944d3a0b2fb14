package client

import (
	"context"
	"slices"
	"time"
)

// maxDoubts is how many healthy validators may be unsure before a pass ends. What
// three cannot say, twelve seldom can, and asking all would multiply the load.
const maxDoubts = 3

// showing is how a validator did in one attempt.
type showing uint8

const (
	// unreached: no JSON-RPC reply came.
	unreached showing = iota
	// unfit: it replied that it has no quorum or is overloaded.
	unfit
	fit
)

// An errand is work that any validator can do. R is what one attempt brings back.
// Its methods are called from one goroutine.
type errand[R any] interface {
	// prepare returns an attempt at what is still open, to be run in another
	// goroutine.
	prepare(v *validator) func() (R, showing)
	// affordable reports whether the retry budget allows another attempt.
	affordable() bool
	// lastChance reports whether the caller gets some open part back as unsure if the pass ends now.
	lastChance() bool
	// absorb takes an attempt's result, and reports whether nothing is left open.
	absorb(result R) (complete bool)
}

// race is the state of one errand's pass over the validators.
type race[R any] struct {
	client   *Client
	lane     *requestKind
	errand   errand[R]
	patience time.Duration
	// A validator moves from unasked to pending, and leaves that when its attempt ends.
	unasked, pending []*validator
	// awaited is the validator whose silence would make the race ask another.
	awaited *validator
	// unpaid is set while the race waits longer, because it could not pay for a hedge.
	unpaid bool
	// best is the best showing among the attempts that left something open.
	best    showing
	doubts  int
	replies chan reply[R]
	timer   *time.Timer
}

type reply[R any] struct {
	from    *validator
	result  R
	showing showing
	took    time.Duration
}

// run puts an errand to one validator after another, without giving up on the
// earlier ones, until it is complete, all have had their turn, or enough are unsure.
// It fails only if ctx ends or the client is closed.
func run[R any](ctx context.Context, c *Client, lane *requestKind, errand errand[R]) error {
	order, atOnce := c.router.route(lane, time.Now())
	r := race[R]{client: c, lane: lane, errand: errand, patience: lane.patience(), unasked: order}
	r.replies = make(chan reply[R], len(order))
	r.timer = time.NewTimer(r.patience)
	defer r.timer.Stop()
	for range atOnce {
		r.ask()
	}
	r.awaited = order[0]
	for len(r.pending) > 0 {
		select {
		case reply := <-r.replies:
			if reply.showing == fit && r.best != fit {
				lane.observe(reply.took)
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
	v := r.unasked[0]
	r.unasked, r.pending, r.awaited = r.unasked[1:], append(r.pending, v), v
	attempt, router, patience, replies := r.errand.prepare(v), &r.client.router, r.patience, r.replies
	r.client.spawn(func() {
		v.outstanding.Add(1)
		began := time.Now()
		result, showing := attempt()
		took := time.Since(began)
		v.outstanding.Add(-1)
		v.unreached.Store(showing == unreached)
		if showing != unreached {
			v.noteReply(took)
		}
		router.rate(v, showing == fit && took <= patience)
		replies <- reply[R]{v, result, showing, took}
	})
}

func (r *race[R]) onIncomplete(reply reply[R]) {
	r.pending = slices.DeleteFunc(r.pending, func(v *validator) bool { return v == reply.from })
	r.best = max(r.best, reply.showing)
	if len(r.client.validators) == 1 { // It may be a load balancer, and a new connection is then the way to another.
		reply.from.pool.renew(r.client.options.Timeout)
	}
	if reply.showing == fit {
		if r.doubts++; r.doubts == maxDoubts {
			r.unasked = nil
		}
	}
	if len(r.unasked) > 0 && reply.from == r.awaited {
		// To leave a validator that has failed, for one that has not, never multiplies the load.
		failsOver := reply.showing != fit && r.client.router.trusts(r.unasked[0])
		if !failsOver && !r.errand.affordable() {
			r.unasked = nil
		}
	}
	switch {
	case len(r.unasked) > 0 && reply.from == r.awaited:
		r.ask()
		r.timer.Reset(r.patience)
	case len(r.unasked) == 0:
		r.awaitStragglers()
	}
}

// onSilence reports whether the race goes on.
func (r *race[R]) onSilence() bool {
	switch {
	case r.awaited == nil:
		if r.best != unreached && r.errand.lastChance() && r.anyMayYetAnswer() {
			r.timer.Reset(soundingTakes)
			return true
		}
		return r.best == unreached
	case len(r.unasked) > 0:
		r.client.router.rate(r.awaited, false)
		if !r.errand.affordable() && !r.client.router.trusts(r.unasked[0]) { // All are slow, and the budget is spent.
			r.timer.Reset(unpaidPatience)
			break
		}
		if r.unpaid = !r.unpaid && !r.client.router.payForHedge(r.lane); r.unpaid {
			r.timer.Reset(unpaidPatience + 2*r.patience)
			break
		}
		r.ask()
		r.timer.Reset(r.patience)
	default:
		r.awaitStragglers()
	}
	return true
}

// anyMayYetAnswer sounds all the stragglers at once.
func (r *race[R]) anyMayYetAnswer() (may bool) {
	for _, v := range r.pending {
		may = r.client.mayYetAnswer(v) || may
	}
	return may
}

// awaitStragglers bounds the wait once all have been asked. While none has
// replied, there is nothing better to do than wait. After one has, the rest get
// twice as long as they lately needed: what the living cannot decide now must come
// back to be asked again, not wait out the timeout of one that is paused.
func (r *race[R]) awaitStragglers() {
	r.awaited = nil
	var slowest time.Duration
	for _, v := range r.pending {
		slowest = max(slowest, v.mayNeed())
	}
	r.timer.Reset(r.patience + 2*slowest)
}
