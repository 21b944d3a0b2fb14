package cluster

import (
	"context"
	"time"
)

const (
	readTimeout  = 2 * time.Second
	failurePause = 20 * time.Millisecond
	// idlePace is how often the quorum is asked with no question waiting, to know that it is there.
	idlePace = 200 * time.Millisecond
)

// Confirmer confirms snapshots while its Run is running.
type Confirmer interface {
	Run(ctx context.Context)
	// Demand begins a request, so that it can run while the caller does other work.
	Demand()
	// Await returns a snapshot confirmed for a question that arrived at a time.
	// The caller has called Demand since then.
	Await(ctx context.Context, arrived time.Time) (*Snapshot, error)
	// Last returns when the latest request began that the quorum answered.
	Last() time.Time
}
