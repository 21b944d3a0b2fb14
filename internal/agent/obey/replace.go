package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// task is an order that this agent's node can carry out.
type task struct {
	order
	// recipe is nil if the node has lost the block, and is on its parent. The sequencer's next block then will do.
	recipe *engine.Recipe
	// missed is set if the chain has carried the order out already. cutShort is set if it comes from the plan.
	missed, cutShort bool
}

// nextTask returns nil if the node is on no block that the agent will replace. It changes nothing.
func (o *Obeyer) nextTask(ctx context.Context) (*task, error) {
	if o.mayTryAgain(ctx) {
		o.left, o.leftFor = order{}, nil
	}
	owed, err := o.orders.current(ctx, o.plan.Record)
	if o.orderIsLeft = false; err != nil {
		return nil, err
	} else if owed == nil {
		return o.cutShortTask(ctx)
	}
	t := &task{order: *owed, missed: owed.Agreed != (common.Hash{})}
	if r := o.plan.Record; t.isOf(r) && r.Kept == "" && !t.missed {
		t.Agreed = r.Replacement.Hash
	}
	mayNowMatch := errors.Is(o.leftFor, errGoneOn) && t.Agreed != o.left.Agreed
	if o.orderIsLeft = t.isLike(o.left) && !mayNowMatch; o.orderIsLeft {
		return nil, nil
	}
	if err := o.prepare(ctx, t); errors.Is(err, engine.ErrIrreplaceable) {
		o.leave(t.order, err)
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("replacing block %v: %w", t.FirstReplaced, err)
	}
	return t, nil
}

// cutShortTask goes on with a replacement that was cut short after the node had gone back to its parent.
func (o *Obeyer) cutShortTask(ctx context.Context) (*task, error) {
	if o.plan.Recipe == nil || o.config.DryRun {
		return nil, nil
	}
	head, err := o.node.Head(ctx)
	switch on := o.plan.Order.RebuildOn; {
	case err != nil:
		return nil, err
	case head == on:
		return &task{order: o.plan.Order, recipe: o.plan.Recipe, cutShort: true}, nil
	case head.Number < on.Number && (o.plan.Record.Holding() || !o.usesRecord()):
		return nil, fmt.Errorf("waiting for the node to catch up with %v", on)
	}
	o.forgetRecipe()
	return nil, nil
}

func (o *Obeyer) forgetRecipe() { o.amend(func(p *plan) { p.Order, p.Recipe = order{}, nil }) }

// leave notes that the agent will not carry an order out. why is nil in a dry run.
func (o *Obeyer) leave(owed order, why error) {
	o.left, o.leftFor, o.orderIsLeft = owed, nil, true
	if why != nil {
		o.leftFor = fmt.Errorf("block %v must go, but %w", owed.FirstReplaced, why)
		o.forgetRecipe()
	}
}

// mayTryAgain reports whether a block that was posted no longer is. Settlement may drop a batch, but a reset only hides it.
func (o *Obeyer) mayTryAgain(ctx context.Context) bool {
	if !o.orderIsLeft || !errors.Is(o.leftFor, errPosted) {
		return false
	}
	if _, err := o.caughtUpStatus(ctx); err != nil {
		return false
	}
	return o.refuseIfPosted(ctx, o.left) == nil
}

// prepare finds the task's recipe. It fails unless the agent can finish, and comes before anything is stopped.
func (o *Obeyer) prepare(ctx context.Context, t *task) (err error) {
	if err := o.refuseIfPosted(ctx, t.order); err != nil {
		return err
	}
	mayYetBePosted := (o.active || o.holdback != nil) && !o.config.Inbox && o.batcher == nil
	if mayYetBePosted && t.Agreed == (common.Hash{}) {
		return fmt.Errorf("%w without obey.batcher, as the batcher may have it", engine.ErrIrreplaceable)
	}
	if !t.isLike(o.plan.Order) {
		o.forgetRecipe()
	}
	if t.recipe = o.plan.Recipe; t.recipe == nil {
		t.recipe, err = o.findRecipe(ctx, t.order)
	}
	return err
}

func (o *Obeyer) findRecipe(ctx context.Context, owed order) (*engine.Recipe, error) {
	replaced, err := o.node.ByHash(ctx, owed.FirstReplaced.Hash)
	if err != nil {
		return nil, err
	}
	on, err := o.node.ByHash(ctx, owed.RebuildOn.Hash)
	if err != nil {
		return nil, err
	}
	if replaced == nil || on == nil {
		if head, _ := o.node.Head(ctx); head == owed.RebuildOn {
			return nil, nil
		}
		return nil, fmt.Errorf("the node lacks that block, or has yet to import %v", owed.RebuildOn)
	}
	recipe, err := o.node.Replacement(ctx, replaced, on)
	return &recipe, err
}

// replace returns nil once the node is on the task's replacement, or is to stay where it is.
func (o *Obeyer) replace(ctx context.Context, t *task) error {
	if t == nil || t.recipe == nil {
		return nil
	}
	if r := o.plan.Record; t.isOf(r) && r.Kept != "" && !t.missed {
		o.forgetRecipe()
		return nil
	}
	var err error
	if o.usesRecord() {
		err = o.requireNoBatch(ctx, t)
	} else if o.plan.Recipe == nil { // A rebuild that is under way goes on.
		err = o.requireGuard()
	}
	if err == nil {
		err = o.moveHead(ctx, t)
	}
	if errors.Is(err, engine.ErrIrreplaceable) {
		o.leave(t.order, err)
		return o.leftFor
	} else if err != nil {
		return fmt.Errorf("replacing block %v: %w", t.FirstReplaced, err)
	}
	return nil
}

var errBatchMayCome = errors.New("its batch may be on its way, so a sequencer's agent must first rule that out")

// requireNoBatch fails for as long as a batch may bring the block back.
func (o *Obeyer) requireNoBatch(ctx context.Context, t *task) error {
	if !o.config.Inbox {
		if _, err := o.caughtUpStatus(ctx); err != nil {
			return err
		}
	}
	r := o.plan.Record
	recorded := t.isOf(r) && r.Open()
	switch {
	case recorded && r.Stage == api.StageStopping, o.mustBegin(t):
		return errBatchMayCome
	case t.cutShort || t.Agreed != (common.Hash{}) || o.config.Inbox || (recorded && o.takesPart()):
		return nil
	}
	return errBatchMayCome
}

func (o *Obeyer) moveHead(ctx context.Context, t *task) error {
	o.amend(func(p *plan) { p.Order, p.Recipe = t.order, t.recipe })
	payload, err := o.node.Build(ctx, o.mayBuild, *t.recipe)
	if err != nil {
		return err
	}
	if t.Agreed != (common.Hash{}) && payload.Block.Hash != t.Agreed {
		return goneOnWith(t.Agreed)
	}
	if r := o.plan.Record; t.isOf(r) && r.Holding() && o.takesPart() {
		err := o.write(ctx, func(r *api.RebuildRecord) { r.Replacement = cmp.Or(r.Replacement, payload.Block) })
		if err != nil {
			return err
		}
	}
	o.noteMove(payload.Block)
	if err := o.node.Adopt(ctx, o.mayAdopt(payload.Block), payload); err != nil {
		return err
	}
	o.rebuilds.Add(1)
	o.logger.Info(fmt.Sprint("rebuilt on ", t.RebuildOn), "replaced", t.FirstReplaced, "with", payload.Block)
	return nil
}
