package check

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/verdict"
)

// Inquiry gathers the evidence for the questions of one request.
type Inquiry struct {
	Evidence
	sources *Sources
	// fresh is the time since which a reading is as good as any: it is recent enough
	// for every allowance, and no older than the state.
	fresh time.Time
	// keyless is set if the request has no key, so that its polls are rationed.
	keyless bool
}

// Inquire calls decide until it has been given all that it rests on, or that cannot
// be had. The first call is on a guess of the state, so that the quorum and the
// nodes are asked at once, and the guess is nearly always right. anew tells
// decide to drop all its earlier results. If Inquire returns false, none may go out.
func (c *Checker) Inquire(ctx context.Context, keyless bool, decide func(q *Inquiry, anew bool)) bool {
	q := c.NewInquiry()
	if q == nil {
		return false
	}
	q.keyless = keyless
	c.AskQuorum()
	if !q.use(c.Replica.Load()) {
		return false
	}
	decide(q, true)
	q.poll()
	if !c.confirm(ctx, q, q.Arrived, decide) {
		return false
	}
	// Each settlement block takes a moment to be agreed, and until then nothing can be called invalid.
	if q.LacksSettlement() && q.awaitSettlement(ctx) {
		again := time.Now()
		c.AskQuorum()
		return c.confirm(ctx, q, again, decide)
	}
	return true
}

func (q *Inquiry) awaitSettlement(ctx context.Context) (news bool) {
	defer admit.Pause(ctx).Resume()
	return q.sources.Watcher(verdict.OfSettlement).AwaitNews(ctx, q.State)
}

// confirm decides on a state that the quorum has confirmed since a time, and on fresh readings.
func (c *Checker) confirm(ctx context.Context, q *Inquiry, since time.Time, decide func(q *Inquiry, anew bool)) bool {
	confirmed, ok := c.Confirmed(ctx, since)
	if !ok {
		return false
	}
	if confirmed.State != q.State {
		if !q.use(confirmed) {
			return false
		}
		q.Wanted = q.Wanted[:0]
		decide(q, true)
		q.poll()
	}
	// The quickest nodes nearly always suffice. If they did not, the others get their say.
	for _, all := range []bool{false, true} {
		if len(q.Wanted) == 0 {
			break
		}
		turn := admit.Pause(ctx)
		for _, chain := range q.Wanted {
			q.sources.Watcher(chain).Await(ctx, q.fresh, all)
		}
		turn.Resume()
		q.Wanted = q.Wanted[:0]
		decide(q, false)
		q.poll()
	}
	return true
}

// NewInquiry returns nil until the validator follows the chains.
func (c *Checker) NewInquiry() *Inquiry {
	f := c.sources.Load()
	if f == nil {
		return nil
	}
	q := &Inquiry{sources: f}
	q.Evidence = Evidence{
		Logs: f.Logs, Readings: f, Arrived: time.Now(), Supports: &c.supports,
	}
	return q
}

// use reports whether every chain of a snapshot is being followed.
func (q *Inquiry) use(snapshot *cluster.Snapshot) bool {
	if q.State, q.fresh = snapshot.State, q.Arrived; snapshot.Applied.After(q.Arrived) {
		q.fresh = snapshot.Applied
	}
	return q.sources.Chains() >= len(snapshot.Network().Chains)
}

// poll asks for the readings that the last decision wanted, unless a new one would say the same.
func (q *Inquiry) poll() {
	for _, chain := range q.Wanted {
		switch watcher := q.sources.Watcher(chain); {
		case watcher.Fresh(q.fresh):
		case q.keyless:
			watcher.PollForAnyone()
		default:
			watcher.Poll()
		}
	}
}
