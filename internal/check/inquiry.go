package check

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// Inquire runs a [Round] for a question that is not a check, and waits for it. It calls decide until that has been given
// all that it rests on, or that cannot be had. Only the last call's results count. If Inquire returns false, none may go out.
func (c *Checker) Inquire(ctx context.Context, keyless bool, decide func(*Evidence)) bool {
	return c.inquire(ctx, c.Begin(), keyless, decide)
}

// InquirePassively is [Checker.Inquire] for questions that had all arrived by some time. It asks no node. If it lacks a
// reading, it waits for the watchers' own polls.
func (c *Checker) InquirePassively(ctx context.Context, arrived time.Time, decide func(*Evidence)) bool {
	r := c.Begin()
	r.Arrived, r.passive = arrived, true
	return c.inquire(ctx, r, true, decide)
}

func (c *Checker) inquire(ctx context.Context, r Round, keyless bool, decide func(*Evidence)) bool {
	for c.awaitQuorum(ctx, &r) {
		e := c.evidenceOf(&r)
		decide(&e)
		if !r.mayGoOn(&e) {
			return true
		}
		turn := admit.Pause(ctx)
		c.goOn(ctx, &r, e.Wanted, !keyless)
		turn.Resume()
	}
	return false
}

// awaitQuorum reports whether a round gets a state to answer from. If it has one already, the caller keeps its turn.
func (c *Checker) awaitQuorum(ctx context.Context, r *Round) bool {
	if changed := c.Pending(r); changed != nil {
		defer admit.Pause(ctx).Resume()
		for changed != nil && sleep.Unless(ctx, time.Until(r.deadline()), changed) {
			changed = c.Pending(r)
		}
	}
	return r.snapshot != nil
}
