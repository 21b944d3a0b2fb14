package obey

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
)

// pass returns nil once the node is on no block that it must leave, and the record is closed.
func (o *Obeyer) pass(ctx context.Context) error {
	o.passBegan.Store(new(time.Now()))
	defer o.passBegan.Store(nil)
	if o.unsaved.Load() != nil {
		o.save()
	}
	if o.config.DryRun {
		return o.rehearse(ctx)
	}
	releasing, interrupt := context.WithCancel(ctx)
	defer interrupt()
	o.interrupt.Store(interrupt)

	// The record is read before the order. So a change that it accepts is of no older order than it had.
	var unread, unseen error
	if o.usesRecord() {
		unread = o.readRecord(ctx)
	}
	o.active, unseen = o.sequencing(ctx)
	o.reviewStaleHead(ctx)
	t, unknown := o.nextTask(ctx)
	o.withholdFor(t, unknown)
	var err error
	switch {
	case !o.usesRecord():
		err = o.moveNode(ctx, t)
	case unread != nil && !o.takesPart(): // A replica can still follow a block that Belay has agreed on.
		err = errors.Join(unread, o.moveNode(ctx, t))
	case unread != nil:
		err = unread
	default:
		err = o.enforce(ctx, releasing, t, cmp.Or(unseen, unknown))
	}
	if o.orderIsLeft && !errors.Is(err, o.leftFor) {
		err = errors.Join(o.leftFor, err)
	}
	return errors.Join(err, cmp.Or(unknown, unseen))
}

// enforce makes the chain's programs as the record says, and takes the record as far on as it can. A program that is
// down holds up only what rests on it. blind, unless nil, says why the agent may not know its own node's task.
func (o *Obeyer) enforce(ctx, releasing context.Context, t *task, blind error) error {
	var unopened error
	if blind == nil {
		unopened = o.inherit(ctx, t)
	}
	if unopened == nil {
		unopened = o.begin(ctx, t)
	}
	unheld := o.takeCharge(ctx)
	unstopped := o.holdBatcher(ctx)
	if unheld == nil {
		unheld = o.holdSequencer(ctx, t)
	}
	unready := cmp.Or(o.review(ctx, unstopped), unopened, unheld)
	if unready == nil {
		unready = o.moveNode(ctx, t)
	}
	if mayStart := unready == nil || errors.Is(unready, errResetting); mayStart && blind == nil {
		unready = cmp.Or(o.runSequencer(releasing), unready)
	}
	settled, listed := o.withdraw(ctx)
	unstarted := o.releaseBatcher(releasing, settled)
	if unstarted == nil {
		o.hastenFirstBatch(releasing)
	}
	unreleased := errors.Join(listed, unstarted, o.resumeConductors(releasing, settled))
	if settled {
		unreleased = errors.Join(unreleased, o.closeRecord(ctx))
	}
	if o.plan.Record.Open() {
		unready = cmp.Or(unready, awaitedAgents(o.plan.Record))
	}
	return errors.Join(unstopped, unready, unreleased)
}

// moveNode returns nil once the node and its rollup node have left the task's block. t may be nil.
func (o *Obeyer) moveNode(ctx context.Context, t *task) error {
	if err := o.replace(ctx, t); err != nil {
		return err
	}
	return o.followMove(ctx)
}

// rehearse is a pass of a dry run.
func (o *Obeyer) rehearse(ctx context.Context) (err error) {
	if o.active, err = o.sequencing(ctx); err != nil {
		return err
	}
	t, err := o.nextTask(ctx)
	if t != nil {
		o.logger.Warn("dry run: the agent would rebuild", "on", t.RebuildOn, "replacing", t.FirstReplaced)
		o.leave(t.order, nil)
		o.rebuilds.Add(1)
	}
	if o.orderIsLeft {
		return o.leftFor
	}
	return err
}

// withholdFor keeps from the batcher every block that is yet to be replaced. unknown is the error that came with t.
func (o *Obeyer) withholdFor(t *task, unknown error) {
	r := o.plan.Record
	switch {
	case t != nil && (!t.isOf(r) || r.Kept == ""):
		o.withhold(t.FirstReplaced.Number)
	case o.orderIsLeft && errors.Is(o.leftFor, errGoneOn):
		o.withhold(o.left.FirstReplaced.Number)
	case r.Holding():
		o.withhold(min(r.FirstReplaced.Number, cmp.Or(o.plan.Withheld, r.FirstReplaced.Number)))
	case unknown == nil && o.plan.Built == (api.Block{}) && o.plan.Inherited == nil:
		o.withhold(0)
	}
}

// withhold takes zero for no block.
func (o *Obeyer) withhold(from uint64) {
	switch {
	case o.holdback == nil:
	case from == 0:
		o.holdback.StopWithholding()
	default:
		o.holdback.Withhold(from)
	}
	o.amend(func(p *plan) { p.Withheld = from })
}
