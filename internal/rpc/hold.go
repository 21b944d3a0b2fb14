package rpc

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/message"
)

const (
	// maxWait caps a check's wait.
	maxWait = 30 * time.Second
	// fruitlessPause keeps a backend whose hints are wrong from being asked in a tight loop.
	fruitlessPause = 2 * time.Millisecond
)

func waitOf(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, uint64(maxWait.Milliseconds()))) * time.Millisecond
}

// held is the part of an exchange's checks whose wait is still running.
type held struct {
	// The three go together. calls indexes the exchange's.
	calls     []int
	questions []check.Question
	last      []api.Answer
}

// hold keeps the checks that gave a wait until each has a definite answer, or its wait is
// up. On a stream, each is sent as soon as it is released, with all that needed no holding.
func (x *exchange) hold(ctx context.Context, arrived time.Time) {
	var h held
	for i := range x.calls {
		if c := &x.calls[i]; c.asks() && x.questions[c.question].Wait > 0 && worthHolding(x.answers[c.question]) {
			h.calls, h.questions, h.last = append(h.calls, i), append(h.questions, x.questions[c.question]), append(h.last, x.answers[c.question])
		}
	}
	if len(h.calls) == 0 {
		return
	}
	loan := x.account.Borrow(admit.Held)
	if !loan.Resize(max(x.bytes, leastHeldBytes)) {
		return
	}
	defer loan.Resize(0)
	for _, i := range h.calls {
		x.calls[i].held = true
	}
	x.stepAside()
	for len(h.calls) > 0 {
		if x.streams() {
			x.flush(ctx)
			x.shrink(&h)
			loan.Resize(max(x.bytes, leastHeldBytes))
		}
		soonest := slices.MinFunc(h.questions, func(a, b check.Question) int { return int(a.Wait - b.Wait) }).Wait
		waiting, cancel := context.WithDeadline(ctx, arrived.Add(soonest))
		if ripe := x.await(waiting, &h); len(ripe) > 0 && !x.checkAgain(ctx, &h, ripe) {
			turn := admit.Pause(ctx)
			sleep.For(waiting, fruitlessPause)
			turn.Resume()
		}
		cancel()
		waited := time.Since(arrived)
		h.keep(func(k int) bool {
			c := &x.calls[h.calls[k]]
			c.held = c.held && h.questions[k].Wait > waited && ctx.Err() == nil
			return c.held
		})
	}
}

// await returns the held checks that are worth making again. If the backend panics, it releases them all.
func (x *exchange) await(ctx context.Context, h *held) (ripe []int) {
	if !x.server.survive(belayCheckMethod, func() { ripe = x.server.backend.Await(ctx, h.questions, h.last) }) {
		x.turn.Resume()
		for _, i := range h.calls {
			x.calls[i].held, x.answers[x.calls[i].question] = false, panickedAnswer
		}
	}
	return ripe
}

func worthHolding(answer api.Answer) bool {
	return answer.Verdict == api.Retry && answer.Reason != api.ReasonOverloaded && answer != panickedAnswer
}

// checkAgain checks some of the held questions, and reports whether it released any.
func (x *exchange) checkAgain(ctx context.Context, h *held, ripe []int) (released bool) {
	questions, answers := make([]check.Question, len(ripe)), make([]api.Answer, len(ripe))
	for n, k := range ripe {
		questions[n] = h.questions[k]
	}
	x.check(ctx, questions, answers)
	for n, k := range ripe {
		// The client of a stream knows other validators, and would rather ask them.
		doubted := x.streams() && answers[n].Reason.Unsure() && !h.last[k].Reason.Unsure()
		c := &x.calls[h.calls[k]]
		h.last[k], x.answers[c.question] = answers[n], answers[n]
		c.held = worthHolding(answers[n]) && !doubted
		released = released || !c.held
	}
	return released
}

func (h *held) keep(wanted func(k int) bool) {
	n := 0
	for k := range h.calls {
		if wanted(k) {
			h.calls[n], h.questions[n], h.last[n] = h.calls[k], h.questions[k], h.last[k]
			n++
		}
	}
	h.calls, h.questions, h.last = h.calls[:n], h.questions[:n], h.last[:n]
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

// shrink lets go of all but the checks that are still held, once those are few. Most are soon
// answered, and would otherwise take memory for as long as the last of their batch.
func (x *exchange) shrink(h *held) {
	if 2*len(h.calls) > len(x.calls) {
		return
	}
	calls := make([]call, len(h.calls))
	var claims []message.Claim
	for k, i := range h.calls {
		calls[k] = call{id: slices.Clone(x.calls[i].id), dialect: x.calls[i].dialect, question: k, held: true}
		h.calls[k], claims = k, append(claims, h.questions[k].Claims...)
	}
	h.questions, h.last = slices.Clone(h.questions), slices.Clone(h.last)
	x.dropBuffers()
	x.calls, x.claims, x.answers = calls, claims, slices.Clone(h.last)
	for k := range h.questions {
		n := len(h.questions[k].Claims)
		h.questions[k].Claims, claims = claims[:n:n], claims[n:]
	}
	x.cover(len(calls) * responseBytes)
}
