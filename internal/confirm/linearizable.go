// Package confirm gives a validator a snapshot that it may answer from.
//
// A snapshot is confirmed for a question if it holds all that any validator had
// shown anyone before the question arrived. That takes a request to the quorum,
// begun after the arrival. Questions that wait together share one request. No
// clock is compared with another, so a validator that is cut off, paused or
// behind can confirm nothing.
package confirm

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/latest"
	"github.com/meridian-network/belay/internal/replica"
)

const (
	readTimeout  = 2 * time.Second
	failurePause = 20 * time.Millisecond
	// idlePace is how often the quorum is asked with no question waiting, to know that it is there.
	idlePace = 250 * time.Millisecond
)

// Linearizable confirms by linearizable reads of the agreed log.
type Linearizable struct {
	replica   *replica.Replica
	demand    latest.Prompt
	confirmed *latest.Value[confirmation]
}

// confirmation is a snapshot that is good for every question that arrived by began.
type confirmation struct {
	began    time.Time
	snapshot *replica.Snapshot
}

// NewLinearizable returns a confirmer that works while its Run does.
func NewLinearizable(r *replica.Replica) *Linearizable {
	return &Linearizable{replica: r, demand: latest.NewPrompt(), confirmed: latest.New(confirmation{})}
}

// Run serves demands until ctx ends.
func (l *Linearizable) Run(ctx context.Context) {
	idle := time.NewTicker(idlePace)
	defer idle.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-idle.C:
		case <-l.demand:
		}
		began := time.Now()
		reading, cancel := context.WithTimeout(ctx, readTimeout)
		snapshot, err := l.replica.CatchUp(reading)
		cancel()
		if err != nil {
			time.Sleep(failurePause)
			l.Demand()
			continue
		}
		l.confirmed.Store(confirmation{began, snapshot})
	}
}

// Last returns when the latest request began that the quorum answered.
func (l *Linearizable) Last() time.Time { return l.confirmed.Load().began }

// Demand begins a request, so that it can run while the caller does other work.
func (l *Linearizable) Demand() { l.demand.Send() }

// Await returns a snapshot confirmed for a question that arrived at a time. The
// caller has called Demand since then.
func (l *Linearizable) Await(ctx context.Context, arrived time.Time) (*replica.Snapshot, error) {
	c, err := l.confirmed.Await(ctx, func(c confirmation) bool { return !c.began.Before(arrived) })
	return c.snapshot, err
}
