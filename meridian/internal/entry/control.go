package entry

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// Counts is what one incarnation of an entry point has done so far.
type Counts struct {
	// Offered counts checks submitted on time, and Late the others that fell due.
	Offered, Late int64
	// Valid, Invalid and Unanswered count checks by how they ended.
	Valid, Invalid, Unanswered int64
}

// Progress returns the counts of the entry point whose control address is url, as
// http://host:port. It waits for the entry point to be up, so it also probes readiness.
func Progress(ctx context.Context, url string) (counts Counts, err error) {
	err = control.Call(ctx, url, &counts, "entry_progress")
	return counts, err
}

// Burst multiplies the rate of the entry point at url, from now until a moment, and is safe to
// repeat. Bursts that overlap multiply each other. It returns once the new rate is in force.
func Burst(ctx context.Context, url string, factor float64, until time.Time) error {
	return control.Call(ctx, url, nil, "entry_burst", burst{factor, history.At(until)})
}

// Fork tells the entry point at url to ask about the made-up logs of a chain's fork, between two
// moments. It is safe to repeat.
func Fork(ctx context.Context, url string, chain int, from, until time.Time) error {
	return control.Call(ctx, url, nil, "entry_fork", fork{chain, history.At(from), history.At(until)})
}

// controls serves the methods of the control address.
type controls struct{ point *point }

func (c controls) Fork(f fork) error {
	if f.Chain < 0 || f.Chain >= len(c.point.plan.Chains) {
		return fmt.Errorf("there is no chain %d", f.Chain)
	}
	c.point.forks.add(f)
	return nil
}

func (c controls) Progress() Counts { return c.point.tally.read() }

func (c controls) Burst(b burst) error {
	if !(b.Factor > 0 && b.Factor <= maxBurstFactor) {
		return fmt.Errorf("a burst's factor must be above 0 and at most %d", maxBurstFactor)
	}
	c.point.bursts.add(b, time.Now())
	return nil
}

// tally is [Counts] in the making.
type tally struct{ offered, late, valid, invalid, unanswered atomic.Int64 }

func (t *tally) ended(verdict api.Verdict) *atomic.Int64 {
	switch verdict {
	case api.Valid:
		return &t.valid
	case api.Invalid:
		return &t.invalid
	}
	return &t.unanswered
}

func (t *tally) read() Counts {
	return Counts{t.offered.Load(), t.late.Load(), t.valid.Load(), t.invalid.Load(), t.unanswered.Load()}
}
