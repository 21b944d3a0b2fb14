package obey

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// This file stops and starts the chain's programs. Each function may be called again after any failure.

// resetAgainAfter is how long a rollup node gets to reset. Another reset would make it begin anew.
const resetAgainAfter = time.Minute

func (o *Obeyer) sequencing(ctx context.Context) (active bool, err error) {
	if o.rollup != nil {
		err = o.rollup.Ask(ctx, &active, "admin_sequencerActive")
	}
	return active, err
}

// stopSequencer does nothing beside a replica. unsent says that the batcher never had the block to replace.
func (o *Obeyer) stopSequencer(ctx context.Context, unsent bool) error {
	active, err := o.sequencing(ctx)
	if err != nil {
		return err
	}
	feedsBatcher := active || o.plan.Sequencer || o.holdback != nil
	mayYetBePosted := feedsBatcher && !unsent && !o.config.Inbox && o.batcher == nil
	if mayYetBePosted {
		return fmt.Errorf("%w without obey.batcher, as the batcher may have it", engine.ErrIrreplaceable)
	}
	if !active {
		o.undoNeedlessPause(ctx)
		return nil
	}
	if err := o.pauseConductors(ctx); err != nil {
		return err
	}
	// The conductors may have chosen another sequencer meanwhile. This one must then not be started afterwards.
	if active, err := o.sequencing(ctx); !active {
		o.undoNeedlessPause(ctx)
		return err
	}
	o.amend(func(p *plan) { p.Sequencer = true })
	o.logger.Info("stopping the sequencer")
	return o.rollup.Ask(ctx, nil, "admin_stopSequencer")
}

// says reports whether a program refused a call with some words. op-batcher has no other way to tell if it runs.
func says(err error, words string) bool {
	refusal, refused := errors.AsType[rpc.Error](err)
	return refused && strings.Contains(strings.ToLower(refusal.Error()), words)
}

// stopBatcher takes a stop for the agent's own only if the batcher says that it was running.
func (o *Obeyer) stopBatcher(ctx context.Context) (wasRunning bool, err error) {
	wasUnsure := o.plan.BatcherUnsure
	o.amend(func(p *plan) { p.BatcherUnsure = !p.Batcher })
	o.logger.Info("stopping the batcher, if it runs")
	if err = o.batcher.Ask(ctx, nil, "admin_stopBatcher"); err == nil {
		o.amend(func(p *plan) { p.Batcher, p.BatcherUnsure = true, false })
		return true, nil
	}
	stoppedNothing := func(p *plan) { p.BatcherUnsure = wasUnsure }
	if says(err, "not running") {
		o.amend(stoppedNothing)
		return false, nil
	}
	if failed, is := errors.AsType[*net.OpError](err); is && failed.Op == "dial" {
		o.amend(stoppedNothing)
	}
	return true, err
}

// settleBatcher fails for as long as a batcher is stopped, and the agent cannot tell by whom.
func (o *Obeyer) settleBatcher(ctx context.Context) error {
	if o.plan.BatcherUnsure && o.batcher != nil && !o.config.DryRun {
		// No other call shows whether it runs, and leaves it so.
		if err := o.batcher.Ask(ctx, nil, "admin_flushBatcher"); err != nil {
			return fmt.Errorf("a reply was lost, so the agent cannot tell who stopped the batcher. "+
				"If it should run, call admin_startBatcher: %w", err)
		}
	}
	o.amend(func(p *plan) { p.BatcherUnsure = false })
	return nil
}

// resetRollupNode returns nil once the rollup node's unsafe head is on the new branch, if there is one.
func (o *Obeyer) resetRollupNode(ctx context.Context) error {
	if err := o.lookAtOwed(ctx); err != nil || o.rollup == nil {
		return err
	}
	on := o.plan.Owed.RebuildOn
	if !o.plan.Left {
		if o.plan.Recipe == nil || o.unbuilt() == (api.Block{}) {
			return nil
		}
		on = o.plan.Order.RebuildOn // The newest order's block stays, but an earlier one's was replaced.
	}
	status, err := o.syncStatus(ctx)
	if err != nil {
		return err
	}
	if status.Unsafe.Number > on.Number {
		if follows, err := o.node.OnBranch(ctx, api.Block(status.Unsafe)); follows || err != nil {
			return err
		}
	}
	if time.Since(o.resetAt) >= resetAgainAfter {
		if err := o.rollup.Ask(ctx, nil, "admin_resetDerivationPipeline"); err != nil {
			return err
		}
		o.resetAt = time.Now()
	}
	return errors.New("waiting for the rollup node to reset")
}

func (o *Obeyer) startSequencer(ctx context.Context) error {
	if !o.plan.Sequencer {
		return nil
	}
	active, err := o.sequencing(ctx)
	if err != nil {
		return err
	}
	if !active {
		if err := o.startUnlessResumed(ctx); err != nil {
			return err
		}
	}
	o.amend(func(p *plan) { p.Sequencer = false })
	return nil
}

func (o *Obeyer) startUnlessResumed(ctx context.Context) error {
	if resumed, err := o.conductorsHaveResumed(ctx); resumed || err != nil {
		return err
	}
	status, err := o.syncStatus(ctx)
	if err != nil {
		return err
	}
	head, overtaken := api.Block(status.Unsafe), false
	if o.plan.Left && head != o.startedOn { // Otherwise later blocks may be this sequencer's own.
		// Conductors let only one sequencer start, so their chain need not wait for Belay.
		if overtaken, err = o.overtaken(ctx, head); err != nil && len(o.conductors) == 0 {
			return fmt.Errorf("asking whether another sequencer has gone on. If none has, call admin_startSequencer: %w", err)
		}
	}
	if !overtaken {
		if err = o.rollup.Ask(ctx, nil, "admin_startSequencer", head.Hash); err == nil {
			o.startedOn = head
			o.logger.Info("started the sequencer", "on", head)
			return nil
		}
		if overtaken, failure := o.regainLead(ctx, head); !overtaken {
			return errors.Join(err, failure)
		}
	}
	o.logger.Warn("the chain has gone on without this sequencer, so it stays stopped: see that another runs")
	return nil
}

// overtaken reports whether anyone has built on the agent's replacement, or on the head of its stopped sequencer.
func (o *Obeyer) overtaken(ctx context.Context, head api.Block) (bool, error) {
	if built := o.plan.Built; built.Number == o.plan.Owed.FirstReplaced.Number && head.Number > built.Number {
		if follows, err := o.node.OnBranch(ctx, built); follows || err != nil {
			return follows, err
		}
	}
	next, err := o.orders.belay.BlockByNumber(ctx, o.orders.chain, head.Number+1)
	return err == nil && next.ParentHash == head.Hash && next.Standing != api.RolledBack, err
}

func (o *Obeyer) startBatcher(ctx context.Context) error {
	o.wait = batchWait{}
	if !o.plan.Batcher || o.batcher == nil {
		return nil
	}
	if err := o.batcher.Ask(ctx, nil, "admin_startBatcher"); err != nil && !says(err, "already running") {
		return err
	}
	o.logger.Info("started the batcher")
	// Replicas with no agent leave the old branch only when the new one is posted.
	if err := o.batcher.Ask(ctx, nil, "admin_flushBatcher"); err != nil {
		o.logger.Warn("the batcher will post the new branch in its own time", "error", err)
	}
	o.amend(func(p *plan) { p.Batcher = false })
	return nil
}
