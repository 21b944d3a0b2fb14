package obey

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// A rollup node keeps its own head, and reads its node's only in a reset. The agent has two ways to cause one.
// The first is admin_resetDerivationPipeline. But with --l2.follow.source op-node derives nothing, and may ignore that.
// So the agent also calls any forkchoice of the stale head invalid, at which a rollup node resets. One that is stopped
// sends none, so the agent starts the sequencer on that head. It can build nothing there.

const (
	// resetAgainAfter is how long a rollup node gets to reset. Another reset would make it begin anew.
	resetAgainAfter = time.Minute
	// resetIgnoredAfter is how long the first way is tried alone.
	resetIgnoredAfter = 2 * time.Second
)

var (
	errResetting = errors.New("waiting for the rollup node to reset. If it does not, restart it")
	errStaleHead = fmt.Errorf("%w: the node has another head", engine.ErrUnfit)
)

// staleHead is a head that the rollup node must leave.
type staleHead struct {
	api.Block
	// refused is set once the rollup node has been told so.
	refused atomic.Bool
}

// noteMove comes before the agent makes a block the head.
func (o *Obeyer) noteMove(to api.Block) {
	o.resetAt = time.Time{}
	o.stale.Store(nil)
	o.amend(func(p *plan) { p.Built = to })
}

// unsafeHead returns the rollup node's head, and whether that is on the node's branch.
func (o *Obeyer) unsafeHead(ctx context.Context) (unsafe api.Block, follows bool, err error) {
	status, err := o.syncStatus(ctx)
	if unsafe = api.Block(status.Unsafe); err == nil {
		follows, err = o.node.OnBranch(ctx, unsafe)
	}
	return unsafe, follows, err
}

// followMove returns nil once the rollup node has come to where the agent moved the head.
// Until then it would bring the old branch back.
func (o *Obeyer) followMove(ctx context.Context) error {
	built := o.plan.Built
	if built == (api.Block{}) {
		return nil
	}
	moved, err := o.node.OnBranch(ctx, built)
	if err != nil {
		return err
	}
	if moved && o.rollup != nil {
		unsafe, follows, err := o.unsafeHead(ctx)
		if err != nil {
			return err
		} else if !follows || unsafe.Number < built.Number {
			return o.resetRollupNode(ctx, unsafe)
		}
	}
	o.resetAt = time.Time{}
	o.amend(func(p *plan) { p.Built = api.Block{} })
	return nil
}

// resetRollupNode always fails, as the reset takes time. unsafe is the rollup node's head.
func (o *Obeyer) resetRollupNode(ctx context.Context, unsafe api.Block) error {
	isDue := time.Since(o.resetAt) >= resetAgainAfter
	if isDue {
		if err := o.rollup.Ask(ctx, nil, "admin_resetDerivationPipeline"); err != nil {
			return err
		}
		o.resetAt = time.Now()
	}
	if stale := o.stale.Load(); unsafe != (api.Block{}) && (isDue || stale == nil) && !o.isTakenOver() {
		o.stale.Store(&staleHead{Block: unsafe})
	}
	return errResetting
}

// reviewStaleHead ends the refusals once the rollup node has left that head, or may keep it after all.
func (o *Obeyer) reviewStaleHead(ctx context.Context) {
	stale := o.stale.Load()
	if stale == nil {
		return
	}
	status, unasked := o.syncStatus(ctx)
	head, unread := o.node.Head(ctx)
	hasLeft := unasked == nil && api.Block(status.Unsafe) != stale.Block
	isNodesHead := unread == nil && head == stale.Block
	if hasLeft || isNodesHead || o.isTakenOver() {
		o.stale.Store(nil)
	}
}

func (o *Obeyer) isTakenOver() bool { return o.plan.Record.Kept == api.KeptByOperator }

// provokeReset starts the sequencer on its stale head, if the rollup node seems to ignore the call to reset.
func (o *Obeyer) provokeReset(ctx context.Context) error {
	stale := o.stale.Load()
	if o.active || stale == nil || stale.refused.Load() || time.Since(o.resetAt) < resetIgnoredAfter {
		return errResetting
	}
	// The record then bars the sequencer, even if the agent restarts and forgets the stale head.
	if err := o.recordHead(ctx); err != nil {
		return err
	}
	err := o.rollup.Ask(ctx, nil, "admin_startSequencer", stale.Hash)
	if err == nil {
		o.logger.Info("started the sequencer on its stale head, so that it resets", "head", stale.Block)
		o.active, o.startedToReset = true, o.plan.Record.Version
	}
	return errors.Join(errResetting, err)
}
