package obey

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// The agent starts programs only on proof that they will not post the invalid block for it. Time alone may hand a
// repaired chain back to its conductors, and no more.

// patience is a wait that begins when it is first asked about.
type patience struct{ since time.Time }

func (p *patience) spent() bool {
	if p.since.IsZero() {
		p.since = time.Now()
	}
	return time.Since(p.since) >= handBackAfter
}

// finish starts whatever the agent has stopped. Once it may, no program that is dead keeps the others stopped for ever.
func (o *Obeyer) finish(ctx context.Context) error {
	if !o.plan.begun() {
		return o.settleBatcher(ctx)
	}
	err := o.completeReplacement(ctx)
	if err == nil {
		err = o.resetRollupNode(ctx)
	}
	// This look comes last, as a rollup node brings the old branch back until it has reset.
	if unproven := o.mayRelease(ctx); unproven != nil {
		o.restarting = patience{}
		return errors.Join(err, unproven)
	}
	if err == nil {
		err = o.startSequencer(ctx)
	}
	if err == nil {
		err = o.awaitOtherSequencer(ctx)
	}
	switch {
	case err == nil:
		o.restarting = patience{}
	case !o.restarting.spent():
		return err
	case len(o.plan.Conductors) > 0: // They will choose a sequencer, so the agent must not start a second.
		o.amend(func(p *plan) { p.Sequencer = false })
	}
	if _, unproven := o.chainHasGoneOn(ctx); unproven != nil {
		return errors.Join(err, unproven)
	}
	if o.holdback != nil {
		o.holdback.StopWithholding()
	}
	if err := errors.Join(err, o.startBatcher(ctx), o.resumeConductors(ctx, o.plan.Left && err == nil)); err != nil {
		return err
	}
	o.amend(func(p *plan) { *p = plan{BatcherUnsure: p.BatcherUnsure} })
	return o.settleBatcher(ctx)
}

// lookAtOwed notes whether the node has another block in the place of the one that is owed. One that is behind has not.
func (o *Obeyer) lookAtOwed(ctx context.Context) error {
	owed := o.plan.Owed.FirstReplaced
	if owed == (api.Block{}) {
		return nil
	}
	found, err := o.node.At(ctx, owed.Number)
	if err != nil {
		return err
	}
	o.amend(func(p *plan) { p.Left = found != owed && found != (api.Block{}) })
	return nil
}

// mayRelease returns nil if the owed block is replaced, or is not the agent's to replace, or stands again.
func (o *Obeyer) mayRelease(ctx context.Context) error {
	owed := o.plan.Owed.FirstReplaced
	unseen := o.lookAtOwed(ctx)
	holdsNothing := !o.plan.stoppedAny() && o.holdback == nil
	irreplaceable := (owed == o.left || (o.orderIsLeft && o.left.Number < owed.Number)) &&
		o.leftFor != nil && !errors.Is(o.leftFor, errGoneOn)
	// A standby that cannot build the chain's block may get it only from a batch.
	needsBatch := o.plan.standsIn() && owed == o.left && errors.Is(o.leftFor, errGoneOn)
	switch {
	case o.plan.Left || holdsNothing || irreplaceable || needsBatch || o.config.DryRun:
		return nil
	case owed == (api.Block{}): // The plan is of 659892ff, so only Belay knows what it was for.
		order, err := o.orders.current(ctx, o.underWay)
		if order != nil && order.FirstReplaced != o.left {
			return fmt.Errorf("block %v is yet to be replaced", order.FirstReplaced)
		}
		return err
	case errors.Is(o.refuseIfPosted(ctx, o.plan.Owed), engine.ErrIrreplaceable):
		return nil
	}
	report, unknown := o.orders.belay.BlockByHash(ctx, o.orders.chain, owed.Hash)
	if unknown == nil && report.Standing == api.Live {
		if report.Level >= api.CrossUnsafe { // A block whose notice was lost is live until it is judged again.
			return nil
		}
		return fmt.Errorf("block %v is live again, but not yet cross-unsafe. To go on with it anyway, "+
			"restart the agent with obey.dry_run", owed)
	}
	if o.plan.standsIn() {
		return errors.Join(stoppedUntilAbove(owed), unseen, unknown)
	}
	return errors.Join(fmt.Errorf("waiting for the node to have another block in the place of %v. If it has lost blocks for good, "+
		"void the first of them, or call admin_startSequencer", owed), unseen, unknown)
}
