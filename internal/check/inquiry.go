package check

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/rpc/admit"
)

// Inquire runs a [Round] for a question that is not a check, and waits for it. It calls decide until that has been given
// all that it rests on, or that cannot be had. Only the last call's results count. If Inquire returns false, none may go out.
func (c *Checker) Inquire(ctx context.Context, keyless bool, decide func(*Evidence)) bool {
	for r := c.Begin(); c.awaitQuorum(ctx, &r); {
		e := c.evidence(r.snapshot.State, r.Arrived)
		e.first = r.polls == 0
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
