package obey

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
)

// No wait proves that a batch of the old branch will never land, and one that does undoes all of the new branch. Only
// settlement rules it out: once the first new block is posted, the rollup nodes drop any batch with another in its
// place. So nothing is built on that block until then.
//
// The sequencer runs meanwhile, as op-batcher may read only from one that does. Its agent refuses its calls to build.

// flushEvery bounds the cost of small batches. One flush will not do, as the batcher may not have the block yet.
const flushEvery = 4 * time.Second

var (
	errUnposted = errors.New("the chain is being rebuilt, and waits for its first new block to be posted. " +
		"If that cannot be, run `belay rebuild start --unposted`")
	errNoBatcherRuns = errors.New("start the batcher, which was stopped before the rebuild")
)

// awaitFirstBatch returns nil once no batch can undo what the sequencer builds.
func (o *Obeyer) awaitFirstBatch(ctx context.Context) error {
	r := o.plan.Record
	if !r.AwaitsPosting() {
		return nil
	}
	posted, err := o.postedHead(ctx)
	isPosted := posted.Number > r.RebuildOn.Number
	if isPosted { // The rollup node may be about to move its node to that block's branch.
		isPosted, err = o.node.OnBranch(ctx, posted)
	}
	if !isPosted {
		if r.Batcher == api.BatcherWasStopped {
			return errors.Join(errNoBatcherRuns, errUnposted, err)
		}
		return errors.Join(errUnposted, err)
	}
	cameBack, err := o.node.OnBranch(ctx, r.FirstReplaced)
	if err != nil {
		return err
	}
	return o.write(ctx, func(r *api.RebuildRecord) {
		if r.Unposted = false; cameBack {
			r.Kept = keptAsPosted
		}
	})
}

// hastenFirstBatch has the batcher post what it has. Left to itself, op-batcher may wait for hours to fill a batch.
func (o *Obeyer) hastenFirstBatch(ctx context.Context) {
	r := o.plan.Record
	if o.batcher == nil || !r.AwaitsPosting() || !o.mayRun() || time.Since(o.flushedAt) < flushEvery {
		return
	}
	if head, _ := o.node.Head(ctx); head.Number <= r.RebuildOn.Number {
		return
	}
	o.flushedAt = time.Now()
	if err := o.batcher.Ask(ctx, nil, "admin_flushBatcher"); err != nil {
		o.logger.Warn("the batcher will post the new branch in its own time", "error", err)
	}
}
