package obey

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
		return nil
	}
	if err := o.pauseConductors(ctx); err != nil {
		return err
	}
	// The conductors may have chosen another sequencer meanwhile. This one must then not be started afterwards.
	if active, err := o.sequencing(ctx); !active {
		return err
	}
	if err := o.amend(func(p *plan) { p.Sequencer = true }); err != nil {
		return err
	}
	o.logger.Info("stopping the sequencer")
	return o.rollup.Ask(ctx, nil, "admin_stopSequencer")
}

// pauseConductors keeps them from taking the stop for a failure. It leaves alone one that an operator has paused.
func (o *Obeyer) pauseConductors(ctx context.Context) error {
	for _, conductor := range o.conductors {
		var paused bool
		if err := conductor.Ask(ctx, &paused, "conductor_paused"); err != nil {
			return err
		}
		if paused {
			continue
		}
		if name := conductor.Name(); !slices.Contains(o.plan.Conductors, name) {
			if err := o.amend(func(p *plan) { p.Conductors = append(p.Conductors, name) }); err != nil {
				return err
			}
		}
		if err := conductor.Ask(ctx, nil, "conductor_pause"); err != nil {
			return err
		}
	}
	return nil
}

// says reports whether a program refused a call with some words. op-batcher has no other way to tell if it runs.
func says(err error, words string) bool {
	refusal, refused := errors.AsType[rpc.Error](err)
	return refused && strings.Contains(strings.ToLower(refusal.Error()), words)
}

func (o *Obeyer) stopBatcher(ctx context.Context) (wasRunning bool, err error) {
	triedBefore := o.plan.Batcher
	if err := o.amend(func(p *plan) { p.Batcher = true }); err != nil {
		return false, err
	}
	o.logger.Info("stopping the batcher, if it runs")
	err = o.batcher.Ask(ctx, nil, "admin_stopBatcher")
	if says(err, "not running") { // Unless the agent stopped it, an operator did, and it stays stopped.
		return false, o.amend(func(p *plan) { p.Batcher = triedBefore })
	}
	return true, err
}

// resetRollupNode returns nil once the rollup node's unsafe head is on the new branch.
func (o *Obeyer) resetRollupNode(ctx context.Context) error {
	if o.rollup == nil {
		return nil
	}
	status, err := o.syncStatus(ctx)
	if err != nil {
		return err
	}
	if status.Unsafe.Number > o.plan.Order.RebuildOn.Number {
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
		status, err := o.syncStatus(ctx)
		if err != nil {
			return err
		}
		if err := o.rollup.Ask(ctx, nil, "admin_startSequencer", status.Unsafe.Hash); err != nil {
			return err
		}
		o.logger.Info("started the sequencer", "on", api.Block(status.Unsafe))
	}
	return o.amend(func(p *plan) { p.Sequencer = false })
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
	return o.amend(func(p *plan) { p.Batcher = false })
}

// resumeConductors first waits for a new branch to pass the old one. A conductor's record of the head only rises,
// and it stops a sequencer that is below that.
func (o *Obeyer) resumeConductors(ctx context.Context, replaced bool) error {
	if len(o.plan.Conductors) == 0 {
		return nil
	}
	if replaced {
		if head, err := o.node.Head(ctx); err != nil {
			return err
		} else if head.Number <= o.plan.OldHead {
			return fmt.Errorf("the conductors stay paused until the chain has passed block %d", o.plan.OldHead)
		}
	}
	var err error
	for _, name := range o.plan.Conductors {
		err = errors.Join(err, o.resume(ctx, name))
	}
	return err
}

// resume takes a conductor out of the plan, so that an operator can pause it while another is yet to answer.
func (o *Obeyer) resume(ctx context.Context, name string) error {
	for _, conductor := range o.conductors {
		if conductor.Name() != name {
			continue
		}
		if err := conductor.Ask(ctx, nil, "conductor_resume"); err != nil {
			return err
		}
	}
	rest := slices.DeleteFunc(slices.Clone(o.plan.Conductors), func(other string) bool { return other == name })
	return o.amend(func(p *plan) { p.Conductors = rest })
}
