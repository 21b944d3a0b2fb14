package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
)

// In a failover, or after an operator's stop, every agent is a standby's, and the batcher runs on with the invalid
// block. So a standby's agent stands in, and stops the batcher. It still builds only what a sequencer's has built.

const (
	// standInAfterPasses, which take about a second, let the active sequencer's agent stop the batcher first.
	// It gets pausedPasses once it may be at work, as it pauses each conductor before that.
	standInAfterPasses, pausedPasses = 10, 30
	// glanceTimeout is short, as one conductor is often silent in a failover.
	glanceTimeout = time.Second
)

// standIn is called in each pass that finds no replacement on another node. It says what an operator should know.
// It acts once for each order: a batcher that runs again may have been started on a new branch that Belay cannot see.
func (o *Obeyer) standIn(ctx context.Context) error {
	if o.batcher == nil {
		return nil
	}
	owed := o.plan.Owed.FirstReplaced
	if o.wait.passes++; o.plan.StoodInFor != owed && o.nobodyElseActs(ctx) {
		if _, err := o.stopBatcher(ctx); err != nil {
			return err
		}
		o.amend(func(p *plan) { p.StoodInFor = owed })
	}
	if o.plan.Batcher {
		return errors.New("this agent has stopped the batcher: if a sequencer has gone on, call admin_startBatcher")
	}
	return nil
}

func (o *Obeyer) nobodyElseActs(ctx context.Context) bool {
	if o.wait.passes != standInAfterPasses {
		return o.wait.passes >= pausedPasses
	}
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	resumed, err := o.conductorsHaveResumed(ctx)
	return resumed || err != nil
}

// standsIn reports whether the agent has stopped the batcher for another's sequencer, and nothing else.
func (p *plan) standsIn() bool {
	return p.StoodInFor.Number > 0 && p.Batcher && !p.Sequencer && len(p.Conductors) == 0
}

// chainHasGoneOn reports whether Belay owes no rebuild, and has a sound block above the last that it wanted replaced.
// It fails while an agent that stands in may not trust its own node instead: the sequencer's agent relies on the
// stopped batcher in a later rebuild too, of a block that this node may never have had.
func (o *Obeyer) chainHasGoneOn(ctx context.Context) (bool, error) {
	if !o.plan.standsIn() || o.config.DryRun {
		return false, nil
	}
	gate, err := o.orders.askGate(ctx)
	if err != nil {
		return false, err
	}
	owed := o.plan.Owed.FirstReplaced
	if gate.Rebuild != nil {
		o.amend(func(p *plan) { p.LastOrdered = gate.Rebuild.FirstReplaced })
	}
	last := cmp.Or(o.plan.LastOrdered, owed)
	if gate.Rebuild == nil {
		next, err := o.orders.belay.BlockByNumber(ctx, o.orders.chain, last.Number+1)
		if err != nil || (next.Standing == api.Live && next.Level >= api.CrossUnsafe) {
			return err == nil, err
		}
	}
	if last != owed && last != o.left {
		return false, stoppedUntilAbove(last)
	}
	return false, nil
}

// stopStandingIn starts the batcher on Belay's word alone, as a standby's own programs may be down or behind.
func (o *Obeyer) stopStandingIn(ctx context.Context) error {
	if goneOn, _ := o.chainHasGoneOn(ctx); !goneOn { // The rest of the pass says what it waits for.
		return nil
	}
	return o.startBatcher(ctx)
}

func stoppedUntilAbove(block api.Block) error {
	return fmt.Errorf("the batcher stays stopped until a sequencer has built on a new block %d: "+
		"if one has, call admin_startBatcher", block.Number)
}

// awaitOtherSequencer keeps a standby from starting the batcher while the sequencer's rollup node may yet bring the old
// branch back. That is over once the chain has gone on, or the sequencer's agent has resumed the conductors.
func (o *Obeyer) awaitOtherSequencer(ctx context.Context) error {
	if !o.plan.standsIn() || !o.plan.Left {
		return nil
	}
	if head, err := o.node.Head(ctx); err != nil || head.Number > o.plan.Owed.FirstReplaced.Number {
		return err
	}
	if resumed, err := o.conductorsHaveResumed(ctx); resumed || err != nil {
		return err
	}
	return stoppedUntilAbove(o.plan.Owed.FirstReplaced)
}
