package cluster

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
)

// Linearizable confirms by linearizable reads of the agreed log.
type Linearizable struct {
	replica   *Replica
	demand    latest.Prompt
	confirmed *latest.Value[confirmation]
}

// confirmation is a snapshot that is good for every question that arrived by began.
type confirmation struct {
	began    time.Time
	snapshot *Snapshot
}

// NewLinearizable returns a confirmer for a replica.
func NewLinearizable(r *Replica) *Linearizable {
	return &Linearizable{replica: r, demand: latest.NewPrompt(), confirmed: latest.New(confirmation{})}
}

// Run implements [Confirmer].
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

// Last implements [Confirmer].
func (l *Linearizable) Last() time.Time { return l.confirmed.Load().began }

// Demand implements [Confirmer].
func (l *Linearizable) Demand() { l.demand.Send() }

// Await implements [Confirmer].
func (l *Linearizable) Await(ctx context.Context, arrived time.Time) (*Snapshot, error) {
	c, err := l.confirmed.Await(ctx, func(c confirmation) bool { return !c.began.Before(arrived) })
	return c.snapshot, err
}
