package runner

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/chain"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// sampledChains bounds how many chains have a block rebuilt. That takes 30 microseconds for each log.
	sampledChains = 8
	// sampledSpan is how far back from the workload's end blocks are drawn. A node may have pruned older ones.
	sampledSpan = 20 * time.Minute
)

// rebuildSample has go-ethereum make a block again for the busiest of this machine's chains, for some others, and for
// settlement. It runs once the nodes have stopped, so that it takes no CPU from the run.
func (r *run) rebuildSample(ctx context.Context) error {
	chains := r.local(r.Workload.ChainNodes())
	if len(chains) > sampledChains {
		others := chains[1:]
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		chains = chains[:sampledChains]
	}
	var group errgroup.Group
	for _, n := range append(chains, r.local([]workload.Node{workload.SettlementNode})...) {
		group.Go(func() error { return r.rebuildOne(ctx, n) })
	}
	return group.Wait()
}

// rebuildOne draws a block from those that a node made under load.
func (r *run) rebuildOne(ctx context.Context, n *node) (err error) {
	pace := r.plan.PaceOf(n.name)
	stored, err := chain.Open(filepath.Join(n.dir, "chain"), r.plan, pace)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	stop := r.Start.Add(r.Workload.Duration)
	last := min(stored.Head().Number, pace.NumberAt(stop))
	first := min(last, pace.NumberAt(stop.Add(-sampledSpan))+1)
	block := stored.At(first + rand.Uint64N(last-first+1))
	record := &history.Rebuilt{Node: string(n.name), Block: block.Ref()}
	if err := stored.Rebuild(ctx, block.Hash); err != nil {
		record.Mismatch = err.Error()
	}
	r.record.Write(record)
	return nil
}
