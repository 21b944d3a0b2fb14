package rpc

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/check"
)

// clientOf says who a caller is to a [check.Queue], given its account and key.
func (s *Server) clientOf(account *admit.Account, key *keyholder) check.Client {
	client := check.Client{Account: account, Keyed: account == nil || key != nil, Survive: s.surviveCheck}
	if key != nil {
		client.Key = key.hash
	}
	return client
}

// check gets the answer to each of the exchange's checks. One that gave a wait is held until its answer
// is definite, or its wait is up. On a stream, each answer is sent as soon as it is known.
func (x *exchange) check(ctx context.Context, began time.Time) {
	if x.isSingle() {
		x.calls[0].answer, x.calls[0].open = x.checkSingle(began), false
		return
	}
	x.queue.Open(x.server.backend, x.server.clientOf(x.account, x.key))
	defer x.queue.Close()
	x.queue.Keeps(x.bytes)
	x.queue.Submit(x.checks)
	undecided := len(x.checks.Questions)
	for open := undecided; open > 0; {
		before := undecided
		for _, result := range x.queue.Next(ctx) {
			c := x.callAt(int(result.ID))
			if c.answer.Verdict == "" {
				undecided--
			}
			if c.answer, c.open = result.Answer, result.Held; !c.open {
				open--
			}
		}
		if before > 0 && undecided == 0 {
			x.server.metrics.checkSeconds.Observe(time.Since(began).Seconds())
		}
		if open > 0 && undecided == 0 {
			x.stepAside()
		}
		if open > 0 && x.streams() {
			x.flush(ctx)
			x.shrink(open)
		}
	}
}

// callAt returns the check that had some place in the request.
func (x *exchange) callAt(place int) *call {
	if place >= len(x.calls) || x.calls[place].place != place {
		place, _ = slices.BinarySearchFunc(x.calls, place, func(c call, place int) int { return cmp.Compare(c.place, place) })
	}
	return &x.calls[place]
}

// streams reports whether the reply may be sent in parts.
func (x *exchange) streams() bool { return x.caller.session != nil && x.caller.session.streams }

// flush sends the responses that are ready, as one part of the reply.
func (x *exchange) flush(ctx context.Context) {
	if x.respondAll(ctx); len(x.reply) > 0 {
		defer admit.TurnOf(ctx).Resume()
		x.caller.session.write(ctx, x.reply)
		x.reply = x.reply[:0]
	}
}

// shrink lets go of all but the checks that are still open, once those are few. Most are soon
// answered, and would otherwise take memory for as long as the last of their batch.
func (x *exchange) shrink(open int) {
	if 2*open > len(x.calls) {
		return
	}
	calls := make([]call, 0, open)
	for _, c := range x.calls {
		if c.open {
			c.id = slices.Clone(c.id)
			calls = append(calls, c)
		}
	}
	x.dropBuffers()
	x.calls = calls
	x.cover(len(calls) * responseBytes)
	x.queue.Keeps(x.bytes)
}
