package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// A sequencer undoes every block above the head that it starts on. So that head must be off the invalid block, the
// rollup node's too, and no lower than any sound block that Belay or the record knows of.

// blocksPerCatchUp bounds the questions of one pass.
const blocksPerCatchUp = 64

func (o *Obeyer) headToStartOn(ctx context.Context) (api.Block, error) {
	r := o.plan.Record
	head, err := o.node.Head(ctx)
	if err != nil {
		return head, err
	}
	if err := o.requireOutcome(ctx, head); err != nil {
		return head, err
	}
	if o.rollup != nil {
		unsafe, follows, err := o.unsafeHead(ctx)
		switch {
		case err != nil:
			return head, err
		case !follows && r.Kept != "" && unsafe != (api.Block{}):
			return unsafe, nil // go-ethereum went back to build. The rollup node brings the branch that stays.
		case !follows:
			return head, o.resetRollupNode(ctx, unsafe)
		case unsafe != head && o.trailed == [2]api.Block{unsafe, head}: // It has missed the reply to its last forkchoice.
			return head, o.resetRollupNode(ctx, unsafe)
		case unsafe != head:
			o.trailed = [2]api.Block{unsafe, head}
			return head, fmt.Errorf("waiting for the rollup node to come to %v", head)
		}
	}
	if r.LastSealed != (api.Block{}) {
		if has, err := o.node.OnBranch(ctx, r.LastSealed); !has {
			return head, cmp.Or(err, fmt.Errorf("waiting for the node to have %v, where the last sequencer stopped. "+
				"If it never will, run `belay rebuild start --lost`", r.LastSealed))
		}
	}
	return head, o.catchUp(ctx, head)
}

// requireOutcome fails unless the node has done with the block what the record says.
func (o *Obeyer) requireOutcome(ctx context.Context, head api.Block) error {
	r := o.plan.Record
	replaced, err := o.hasAnother(ctx, r.FirstReplaced)
	switch {
	case err != nil:
		return err
	case r.Kept == keptAsPosted && replaced:
		return fmt.Errorf("waiting for the rollup node to derive %v again", r.FirstReplaced)
	case r.Kept != "" || replaced:
		return nil
	case head == r.RebuildOn && r.Replacement == (api.Block{}): // The node has lost the block. Any new one will do.
		return nil
	}
	return fmt.Errorf("waiting for the node to have another block in the place of %v. If it has lost blocks for good, "+
		"void the first of them", r.FirstReplaced)
}

// hasAnother reports whether the node has another block at some block's height. One that is behind has not.
func (o *Obeyer) hasAnother(ctx context.Context, block api.Block) (bool, error) {
	found, err := o.node.At(ctx, block.Number)
	return err == nil && found != block && found != (api.Block{}), err
}

// soundChild returns the live block that Belay has on top of another, or the zero block.
func (o *Obeyer) soundChild(ctx context.Context, parent api.Block) (api.Block, error) {
	child, err := o.orders.belay.BlockByNumber(ctx, o.orders.chain, parent.Number+1)
	if err != nil {
		return api.Block{}, fmt.Errorf("asking Belay: %w", err)
	}
	if child.Standing != api.Live || child.ParentHash != parent.Hash {
		return api.Block{}, nil
	}
	return child.Block, nil
}

// catchUp returns nil if Belay has no sound block that the node's branch lacks. The node may still hold such blocks,
// as when the old branch had come back over them. It is then moved to the highest.
func (o *Obeyer) catchUp(ctx context.Context, head api.Block) error {
	missing, err := o.firstMissing(ctx, head)
	if err != nil || missing == (api.Block{}) {
		return err
	}
	waiting := fmt.Errorf("waiting for the node to import the sound block %v. If no node has it, void it", missing)
	if r := o.plan.Record; r.Stage == api.StageRunning && r.Sequencer != o.plan.Name {
		return waiting // A standby only trails the active sequencer.
	}
	top := head
	for range blocksPerCatchUp {
		if header, _ := o.node.ByHash(ctx, missing.Hash); header == nil {
			break
		}
		top = missing
		if missing, err = o.soundChild(ctx, top); err != nil || missing == (api.Block{}) {
			break
		}
	}
	if top == head {
		return waiting
	}
	o.noteMove(top)
	fromHead := func(ctx context.Context) (engine.Expected, error) {
		return engine.Expected{Block: head}, o.requireStopped(ctx)
	}
	return errors.Join(waiting, o.node.MoveTo(ctx, fromHead, top))
}

func (o *Obeyer) firstMissing(ctx context.Context, head api.Block) (api.Block, error) {
	if on := o.plan.Record.RebuildOn; on != (api.Block{}) && on != head {
		first, err := o.soundChild(ctx, on)
		if err != nil {
			return first, err
		}
		if first != (api.Block{}) {
			if has, err := o.node.OnBranch(ctx, first); !has {
				return first, err
			}
		}
	}
	return o.soundChild(ctx, head)
}
