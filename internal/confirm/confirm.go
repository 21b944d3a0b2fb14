// Package confirm gives a validator a snapshot that it may answer from.
//
// A snapshot is confirmed for a question if it holds all that any validator had
// shown anyone before the question arrived. That takes a request to the quorum,
// begun after the arrival. Questions that wait together share one request. No
// clock is compared with another, so a validator that is cut off, paused or
// behind can confirm nothing.
//
// There are two ways. [Quorum] asks the voters directly, and needs no leader.
// [Linearizable] goes through etcd's leader, and so also works with an operator's etcd.
package confirm

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/replica"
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
	Await(ctx context.Context, arrived time.Time) (*replica.Snapshot, error)
	// Last returns when the latest request began that the quorum answered.
	Last() time.Time
}
