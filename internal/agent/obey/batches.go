package obey

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
)

// This file keeps the batcher stopped, and finds out whether the block can still be replaced.

// batchWait is the wait for what a stopped batcher had sent. Each process has its own.
type batchWait struct {
	// stops is the record's count as the wait began.
	stops     hexutil.Uint64
	stoppedAt time.Time
	// landedBy, unless nil, is settlement's head once batch_wait had passed.
	landedBy *uint64
}

// holdBatcher returns nil if the record wants no batcher stopped, or has just seen that it is.
// It looks in every pass, as a batcher runs again once its process restarts.
func (o *Obeyer) holdBatcher(ctx context.Context) error {
	if o.batcher == nil || !o.plan.Record.Holding() {
		return nil
	}
	// Only the first of all the agents' stops can show that an operator had stopped it. If that reply is lost, or
	// another stop may have come before it, the batcher counts as running: the chain must be able to go on.
	first := o.plan.Record.Batcher == ""
	err := o.write(ctx, func(r *api.RebuildRecord) {
		if first {
			r.Batcher = api.BatcherUnknown
		} else if r.Batcher == api.BatcherUnknown {
			r.Batcher = api.BatcherRan
		}
	})
	if err != nil {
		return err
	}
	ran, failure := o.batcher.stop(ctx)
	if ran {
		o.logger.Info("stopped the batcher", "error", failure)
		o.stoppedBatcher = true
	}
	if err := o.recordStop(ctx, first && failure == nil); err != nil {
		// The record may have moved on, and others have started the batcher between these calls. They then prove nothing.
		o.batcher.stopsTwice = false
		return err
	}
	if failure != nil {
		return failure
	}
	if stops := o.plan.Record.BatcherStops; o.wait.stops != stops || o.wait.stoppedAt.IsZero() {
		o.wait = batchWait{stops: stops, stoppedAt: time.Now()}
	}
	return nil
}

// recordStop has every agent wait anew if the batcher has run. sure says that it was not running otherwise.
func (o *Obeyer) recordStop(ctx context.Context, sure bool) error {
	err := o.write(ctx, func(r *api.RebuildRecord) {
		if o.stoppedBatcher {
			r.Stage, r.Batcher = api.StageStopping, api.BatcherRan
			r.BatcherStops++
		} else if sure {
			r.Batcher = api.BatcherWasStopped
		}
	})
	if err == nil {
		o.stoppedBatcher = false
	}
	return err
}

// releaseBatcher starts it once the record lets it run, or if this agent has stopped it after that.
// If no other stop can come, it then takes the batcher out of the record.
func (o *Obeyer) releaseBatcher(ctx context.Context, settled bool) error {
	r := o.plan.Record
	inRecord := r.Open() && r.Batcher != ""
	if o.batcher == nil || r.Holding() || (!inRecord && !o.stoppedBatcher) {
		return nil
	}
	if o.stoppedBatcher || r.Batcher != api.BatcherWasStopped {
		if err := o.startBatcher(ctx); err != nil {
			return err
		}
	}
	if !inRecord || !settled {
		return nil
	}
	return o.write(ctx, func(r *api.RebuildRecord) { r.Batcher = "" })
}

func (o *Obeyer) startBatcher(ctx context.Context) error {
	if err := o.batcher.Ask(ctx, nil, "admin_startBatcher"); err != nil && !upstream.Says(err, "already running") {
		return err
	}
	o.stoppedBatcher = false
	return nil
}

// review ends the first stage once no batch can be on its way, and gives the replacement up if the block must stay.
// unstopped is what [Obeyer.holdBatcher] returned. No time-out gives up, as the invalid block would then be posted.
func (o *Obeyer) review(ctx context.Context, unstopped error) error {
	r := o.plan.Record
	if !r.Holding() || !o.takesPart() {
		return nil
	}
	if errors.Is(unstopped, errMuteBatcher) {
		o.leave(orderOf(r), unstopped)
		return o.keep(ctx, unstopped.Error())
	}
	var waiting error
	if r.Stage == api.StageStopping && unstopped == nil {
		waiting = o.awaitBatches(ctx)
	}
	if waiting == nil && !hasSequencer(r) { // One may still run, beside an agent that has yet to say so.
		waiting = errNoSequencer
	}
	// This look comes after the wait, so it shows every batch that has landed.
	if why, err := o.whyKept(ctx); why != "" {
		return o.keep(ctx, why)
	} else if err != nil || waiting != nil || unstopped != nil {
		return errors.Join(waiting, err)
	}
	return o.write(ctx, func(r *api.RebuildRecord) { r.Stage = api.StageReplacing })
}

// whyKept is empty if the record's block is still to go.
func (o *Obeyer) whyKept(ctx context.Context) (string, error) {
	r := o.plan.Record
	unknown := o.refuseIfPosted(ctx, orderOf(r))
	if errors.Is(unknown, errPosted) {
		o.leave(orderOf(r), unknown)
		return keptAsPosted, nil
	}
	// A standby that cannot build leaves that to the others. A lower block that stays keeps this one too.
	decides := r.Sequencer == "" || r.Sequencer == o.plan.Name
	cannot := o.orderIsLeft && errors.Is(o.leftFor, engine.ErrIrreplaceable) && !errors.Is(o.leftFor, errGoneOn)
	if decides && cannot && o.left.FirstReplaced.Number <= r.FirstReplaced.Number {
		if replaced, err := o.hasAnother(ctx, r.FirstReplaced); err == nil && !replaced {
			return o.leftFor.Error(), nil
		}
	}
	report, err := o.orders.belay.BlockByHash(ctx, o.orders.chain, r.FirstReplaced.Hash)
	switch {
	case err != nil || report.Standing != api.Live:
		return "", errors.Join(unknown, err)
	case report.Level < api.CrossUnsafe: // A block whose notice was lost is live until it is judged again.
		return "", fmt.Errorf("block %v is live again, but not yet cross-unsafe. To go on with it anyway, "+
			"run `belay rebuild cancel`", r.FirstReplaced)
	}
	return "it is cross-unsafe again", nil
}

// awaitBatches returns nil once the safe head shows whether the block is posted.
func (o *Obeyer) awaitBatches(ctx context.Context) error {
	switch {
	case o.config.Inbox:
		return nil
	case o.batcher == nil:
		return errors.New("waiting for an agent that has obey.batcher")
	case time.Since(o.wait.stoppedAt) < o.config.BatchWait:
		return fmt.Errorf("waiting %v for what the batcher has sent to land", o.config.BatchWait)
	case o.rollup == nil:
		return nil
	}
	status, err := o.caughtUpStatus(ctx)
	if err != nil {
		return err
	}
	if o.wait.landedBy == nil {
		o.wait.landedBy = new(max(status.HeadL1.Number, status.CurrentL1.Number)) // head_l1 may stand still.
	}
	// current_l1 names the block that the node is reading, and the safe head may not have all of that one yet.
	if status.CurrentL1.Number <= *o.wait.landedBy {
		return fmt.Errorf("waiting for the rollup node to pass settlement's block %d", *o.wait.landedBy)
	}
	return nil
}
