package validator

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ingest/digest"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// maxRounds bounds how often an inquiry waits for witnesses. A second wait is
	// needed only if a head moved during the first.
	maxRounds = 2
	// supportLife is how long the support of all blocks, once worked out, is reused.
	supportLife = 5 * time.Millisecond
)

// inquiry gathers what the questions of one request rest on.
type inquiry struct {
	*Validator
	*following
	chains   []digest.Chain
	arrived  time.Time
	snapshot *cluster.Snapshot
	// polled has the witnesses whose reply is awaited.
	polled []*watch.Watcher
	// hurried is set by decide if a witness is not worth more than its usual round trip.
	hurried bool
}

// inquire calls decide until it has been given all that it rests on, or that cannot
// be had. The first call is on a guess of the snapshot, so that the quorum and the
// witnesses are asked at once, and the guess is nearly always right. anew tells
// decide to drop all its earlier results. If inquire returns false, none may go out.
func (v *Validator) inquire(ctx context.Context, decide func(q *inquiry, anew bool)) bool {
	q := &inquiry{Validator: v, following: v.following.Load(), arrived: time.Now()}
	if q.following == nil {
		return false
	}
	v.confirmer.Demand()
	if !q.use(v.replica.Load()) {
		return false
	}
	decide(q, true)
	confirmed, ok := v.confirmed(ctx, q.arrived)
	if !ok {
		return false
	}
	if confirmed.State != q.snapshot.State {
		if !q.use(confirmed) {
			return false
		}
		decide(q, true)
	}
	for round := 0; round < maxRounds && len(q.polled) > 0; round++ {
		for _, watcher := range q.polled {
			watcher.Await(ctx, q.fresh(), q.hurried)
		}
		q.polled = q.polled[:0]
		decide(q, false)
	}
	return true
}

func (q *inquiry) use(snapshot *cluster.Snapshot) bool {
	q.snapshot, q.chains, q.polled = snapshot, q.following.chains(), q.polled[:0]
	return len(q.chains) >= len(snapshot.Network().Chains)
}

// fresh is the time since which a view is as good as any: it is recent enough for
// every allowance, and no older than the snapshot.
func (q *inquiry) fresh() time.Time {
	if q.snapshot.Applied.After(q.arrived) {
		return q.snapshot.Applied
	}
	return q.arrived
}

// ask polls a witness, unless its view is fresh and so a new one would say the same.
func (q *inquiry) ask(watcher *watch.Watcher) {
	if watcher.View().Began.Before(q.fresh()) && !slices.Contains(q.polled, watcher) {
		watcher.Poll()
		q.polled = append(q.polled, watcher)
	}
}

// witnessed reports whether a finding about chain i has a witness within an allowance.
func (q *inquiry) witnessed(i int, finding verdict.Finding, allowance time.Duration) bool {
	c, chain := q.snapshot.Chain(i), q.chains[i].Watcher
	if finding.Witnessed(q.snapshot.State, c, chain.View(), q.settlement.View(), q.arrived.Add(-allowance)) {
		return true
	}
	q.ask(chain)
	if finding.Outcome == verdict.Absent || finding.Block.Number <= c.Posted() {
		q.ask(q.settlement)
	}
	return false
}

// settled reports whether settlement's head is confirmed, with no allowance.
func (q *inquiry) settled() bool {
	if verdict.SettlementWitnessed(q.snapshot.State, q.settlement.View(), q.arrived) {
		return true
	}
	q.ask(q.settlement)
	return false
}

// vouchesFor reports whether this validator may say that a live block of chain i is at its level.
func (q *inquiry) vouchesFor(i int, b safety.Block) bool {
	switch b.Level {
	case api.Finalized:
		return true
	case api.CrossSafe:
		return q.settled()
	}
	return q.witnessed(i, verdict.Finding{Block: b}, q.config.Tuning.BlockAllowance) && b.Number <= q.support().witnessed[i]
}

// support says, as of a time, for which blocks all that they depend on is known.
type support struct {
	state *safety.State
	at    time.Time
	// witnessed has those for which all of it has a witness within the allowance. A
	// rollback that a view shows counts at once, before it is agreed.
	witnessed safety.Cut
	// digested has those that would be witnessed if every chain were heard.
	digested func() safety.Cut
}

func (q *inquiry) support() *support {
	state := q.snapshot.State
	if cached := q.lastSupport.Load(); cached != nil && cached.state == state && q.arrived.Sub(cached.at) < supportLife {
		return cached
	}
	now := time.Now()
	since := now.Add(supportLife - q.config.Tuning.SupportAllowance)
	settled := verdict.SettlementWitnessed(state, q.settlement.View(), since)
	witnesses := make([]safety.Observation, len(state.Network().Chains))
	for i := range witnesses {
		c, w := state.Chain(i), &witnesses[i]
		if view := q.chains[i].Watcher.View(); !view.Began.Before(since) {
			w.Through = view.Through(c)
			w.Heard = w.Through >= c.Height(api.LocalUnsafe)
		}
		if settled {
			w.Through = max(w.Through, c.Posted())
		}
	}
	if !verdict.SettlementRecorded(state, q.settlement.View(), since) {
		clear(witnesses) // A batch may have displaced any block, and its chain need not show it.
	}
	found := &support{state, now, state.Vouch(witnesses), sync.OnceValue(func() safety.Cut {
		return state.Vouch(slices.Repeat([]safety.Observation{{Through: math.MaxUint64, Heard: true}}, len(witnesses)))
	})}
	q.lastSupport.Store(found)
	return found
}
