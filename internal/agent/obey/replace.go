package obey

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agent/engine"
)

// carryOut returns nil once the node is on the replacement. It stops nothing until it has all that it needs for that.
func (o *Obeyer) carryOut(ctx context.Context, order order) error {
	replaced, recipe, err := o.prepare(ctx, order)
	if err != nil {
		return err
	}
	if err := o.refuseIfPosted(ctx, order); err != nil {
		return err
	}
	if o.config.DryRun {
		o.logger.Warn("dry run: the agent would rebuild", "on", order.RebuildOn, "replacing", order.FirstReplaced)
		o.left, o.leftFor = order.FirstReplaced, nil
		o.rebuilds.Add(1)
		return nil
	}
	o.amend(func(p *plan) { p.Owed, p.Left = order, false })
	unsent := o.holdback != nil && o.holdback.Withhold(order.FirstReplaced.Number, uint64(replaced.Timestamp))
	if err := o.stopSequencer(ctx, unsent); err != nil {
		return err
	}
	if err := o.noteOldHead(ctx); err != nil { // The node may restart lower during the wait.
		return err
	}
	if !unsent {
		if err := o.awaitBatches(ctx); err != nil {
			return err
		}
	}
	if !unsent && o.follows() && order.Agreed == (common.Hash{}) {
		if order.Agreed, err = o.orders.replacementElsewhere(ctx, order.FirstReplaced, o.unmatched); err != nil {
			return errors.Join(o.standIn(ctx), err)
		}
	}
	if err := o.refuseIfPosted(ctx, order); err != nil {
		return err
	}
	o.amend(func(p *plan) { p.Order, p.Recipe = order, &recipe })
	return o.replace(ctx)
}

func (o *Obeyer) noteOldHead(ctx context.Context) error {
	head, err := o.node.Head(ctx)
	if err != nil {
		return err
	}
	o.amend(func(p *plan) { p.OldHead = max(p.OldHead, head.Number) })
	return nil
}

var errLost = fmt.Errorf("%w, as the node has lost it", engine.ErrIrreplaceable)

// prepare reads the block to replace, and works out its replacement.
func (o *Obeyer) prepare(ctx context.Context, order order) (replaced *engine.Header, recipe engine.Recipe, err error) {
	if replaced, err = o.node.ByHash(ctx, order.FirstReplaced.Hash); err != nil {
		return nil, recipe, err
	}
	on, err := o.node.ByHash(ctx, order.RebuildOn.Hash)
	if err != nil {
		return nil, recipe, err
	}
	if replaced == nil || on == nil {
		if head, _ := o.node.Head(ctx); head == order.RebuildOn { // The sequencer's next block will do.
			return nil, recipe, errLost
		}
		return nil, recipe, fmt.Errorf("the node lacks that block, or has yet to import %v", order.RebuildOn)
	}
	if recipe, err = o.node.Replacement(ctx, replaced, on); err != nil {
		return nil, recipe, err
	}
	// The node must not go on calling a block safe that it has left. Only a chain with an inbox leaves one.
	safe, err := o.safeTag(ctx)
	if safe.Number >= order.FirstReplaced.Number {
		recipe.Choice.Safe = replaced.ParentHash
	}
	return replaced, recipe, err
}

// replace builds the plan's block, and makes it the head. If that can never be done, the plan loses its recipe.
func (o *Obeyer) replace(ctx context.Context) error {
	err := o.moveHead(ctx)
	if errors.Is(err, engine.ErrIrreplaceable) {
		o.amend(func(p *plan) { p.Recipe = nil })
	}
	return err
}

func (o *Obeyer) moveHead(ctx context.Context) error {
	order := o.plan.Order
	if o.config.DryRun {
		return fmt.Errorf("%w in a dry run", engine.ErrIrreplaceable)
	}
	payload, err := o.node.Build(ctx, o.mayBuild, *o.plan.Recipe)
	if err != nil {
		return err
	}
	if order.Agreed != (common.Hash{}) && payload.Block.Hash != order.Agreed {
		o.unmatched = payload.Block.Hash
		return goneOnWith(order.Agreed)
	}
	o.unmatched, o.resetAt = common.Hash{}, time.Time{}
	o.amend(func(p *plan) { p.Built = payload.Block })
	if err := o.node.Adopt(ctx, o.mayAdopt(payload.Block), payload); err != nil {
		return err
	}
	o.rebuilds.Add(1)
	o.logger.Info(fmt.Sprint("rebuilt on ", order.RebuildOn), "replaced", order.FirstReplaced, "with", payload.Block)
	return nil
}

// completeReplacement goes on with a replacement that was cut short after the node had gone back to its parent.
func (o *Obeyer) completeReplacement(ctx context.Context) error {
	if o.plan.Recipe == nil {
		return nil
	}
	head, err := o.node.Head(ctx)
	switch on := o.plan.Order.RebuildOn; {
	case err != nil:
		return err
	case head == on:
		return o.replace(ctx)
	case head.Number < on.Number && !o.orderIsLeft: // A sequencer that started there would roll sound blocks back.
		return fmt.Errorf("waiting for the node to catch up with %v", on)
	}
	return nil
}
