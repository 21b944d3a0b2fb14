package runner

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// distort has a node freeze, lag or lie. The node ends that by itself.
func (r *run) distort(ctx context.Context, f *firing) (func() error, error) {
	forkAt, primary := time.Now(), f.Node.Primary()
	if f.How == workload.LieFork {
		forkAt = r.forks.join(primary, forkAt, f.For)
	}
	outcome, err := control.Distort(ctx, r.nodes[f.Node].url(rpcService), f.Event, forkAt)
	f.record.Detail = outcome.Detail
	if err == nil && f.How == workload.LieFork && primary != workload.SettlementNode {
		until := time.Now().Add(f.For)
		r.remindEntryPoints(ctx, func(url string) error { return entry.Fork(ctx, url, primary.Index(), forkAt, until) })
	}
	return nil, err
}

// forks lets the liars on one chain serve the same fork. The zero value is ready.
type forks struct {
	mu     sync.Mutex
	served map[workload.Node]servedFork
}

type servedFork struct{ from, until time.Time }

// join returns when the fork began that a chain's new liar is to serve.
func (f *forks) join(primary workload.Node, now time.Time, lasts time.Duration) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.served == nil {
		f.served = map[workload.Node]servedFork{}
	}
	fork := f.served[primary]
	if now.After(fork.until) {
		fork.from = now
	}
	if until := now.Add(lasts); until.After(fork.until) {
		fork.until = until
	}
	f.served[primary] = fork
	return fork.from
}
