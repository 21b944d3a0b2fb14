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

// Any time may have passed since the plan's order was read. So all that it rests on is asked again before each move
// of the head. These are the two values of [engine.Reason].

// mayBuild allows a move from the ordered block's branch, or from the block to rebuild on if nothing is built there.
func (o *Obeyer) mayBuild(ctx context.Context) (engine.Expected, error) {
	order := o.plan.Order
	if err := o.requireStopped(ctx); err != nil {
		return engine.Expected{}, err
	}
	if err := o.refuseIfPosted(ctx, order); err != nil {
		return engine.Expected{}, err
	}
	if stays, err := o.node.OnBranch(ctx, order.FirstReplaced); !stays {
		return engine.Expected{Block: order.RebuildOn}, err
	}
	return engine.Expected{Block: order.FirstReplaced, OrAbove: true}, o.orders.unchanged(ctx)
}

// requireGuard fails if a sequencer may be making blocks that do not pass through the agent. A forkchoice cannot name
// the head that it expects, so one of the agent's could undo such a block.
func (o *Obeyer) requireGuard() error {
	if o.rollup != nil && !o.active {
		return nil
	}
	if err := o.guarded(); err != nil {
		return fmt.Errorf("no rebuild begins, as %w", err)
	}
	return nil
}

func (o *Obeyer) requireStopped(ctx context.Context) error {
	if active, err := o.sequencing(ctx); active || err != nil {
		return cmp.Or(err, errors.New("the sequencer runs"))
	}
	return nil
}

// mayAdopt also demands that the chain has no other block in the place of the one that was built.
func (o *Obeyer) mayAdopt(built api.Block) engine.Reason {
	return func(ctx context.Context) (engine.Expected, error) {
		from, err := o.mayBuild(ctx)
		if err != nil || from.OrAbove {
			return from, err
		}
		agreed, err := o.orders.belay.BlockByNumber(ctx, o.orders.chain, built.Number)
		if agreed.Standing == api.Live && agreed.Block != built {
			return from, goneOnWith(agreed.Block.Hash)
		}
		// After a restore Belay may not know until this very node has come to the others' branch.
		if r := o.plan.Record; hasReplacement(r) && r.Replacement == built && !r.Holding() {
			return from, nil
		}
		return from, err
	}
}

// errGoneOn says that the block will be replaced, but not by this agent.
var errGoneOn = fmt.Errorf("%w, as the chain has gone on", engine.ErrIrreplaceable)

func goneOnWith(agreed common.Hash) error {
	return fmt.Errorf("%w with %v, which the node must import", errGoneOn, agreed)
}
