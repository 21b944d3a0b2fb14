package obey

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/upstream"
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

// pauseConductors keeps them from taking the stop for a failure. A minority that fails can elect nobody, and is left.
func (o *Obeyer) pauseConductors(ctx context.Context) error {
	var failures []error
	for _, conductor := range o.conductors {
		if err := o.pause(ctx, conductor); err != nil {
			failures = append(failures, err)
		}
	}
	err := errors.Join(failures...)
	if err != nil && o.isMajority(len(o.conductors)-len(failures)) {
		o.logger.Warn("going on without a conductor", "error", err)
		return nil
	}
	return err
}

func (o *Obeyer) isMajority(conductors int) bool { return 2*conductors > len(o.conductors) }

// pause leaves alone a conductor that an operator has paused.
func (o *Obeyer) pause(ctx context.Context, conductor *upstream.Client) error {
	var paused bool
	if err := conductor.Ask(ctx, &paused, "conductor_paused"); paused || err != nil {
		return err
	}
	if name := conductor.Name(); !slices.Contains(o.plan.Conductors, name) {
		if err := o.amend(func(p *plan) { p.Conductors = append(p.Conductors, name) }); err != nil {
			return err
		}
	}
	return conductor.Ask(ctx, nil, "conductor_pause")
}

// conductorsHaveResumed reports whether most of those that answer are not paused. They then choose the sequencer.
func (o *Obeyer) conductorsHaveResumed(ctx context.Context) (bool, error) {
	var failures error
	saying := map[bool]int{}
	for _, conductor := range o.conductors {
		var paused bool
		if err := conductor.Ask(ctx, &paused, "conductor_paused"); err != nil {
			failures = errors.Join(failures, err)
		} else if saying[paused]++; o.isMajority(saying[paused]) {
			break
		}
	}
	if len(saying) == 0 {
		return false, failures
	}
	return saying[false] >= saying[true], nil
}

// says reports whether a program refused a call with some words. op-batcher has no other way to tell if it runs.
func says(err error, words string) bool {
	refusal, refused := errors.AsType[rpc.Error](err)
	return refused && strings.Contains(strings.ToLower(refusal.Error()), words)
}

// stopBatcher takes a stop for the agent's own only if the batcher says that it was running.
func (o *Obeyer) stopBatcher(ctx context.Context) (wasRunning bool, err error) {
	wasUnsure := o.plan.BatcherUnsure
	if err := o.amend(func(p *plan) { p.BatcherUnsure = !p.Batcher }); err != nil {
		return false, err
	}
	o.logger.Info("stopping the batcher, if it runs")
	if err = o.batcher.Ask(ctx, nil, "admin_stopBatcher"); err == nil {
		return true, o.amend(func(p *plan) { p.Batcher, p.BatcherUnsure = true, false })
	}
	stoppedNothing := func(p *plan) { p.BatcherUnsure = wasUnsure }
	if says(err, "not running") {
		return false, o.amend(stoppedNothing)
	}
	if failed, is := errors.AsType[*net.OpError](err); is && failed.Op == "dial" {
		return true, errors.Join(err, o.amend(stoppedNothing))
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
	return o.amend(func(p *plan) { p.BatcherUnsure = false })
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
	return o.amend(func(p *plan) { p.Sequencer = false })
}

func (o *Obeyer) startUnlessResumed(ctx context.Context) error {
	if resumed, err := o.conductorsHaveResumed(ctx); resumed || err != nil {
		return err
	}
	status, err := o.syncStatus(ctx)
	if err != nil {
		return err
	}
	if err := o.rollup.Ask(ctx, nil, "admin_startSequencer", status.Unsafe.Hash); err != nil {
		return err
	}
	o.logger.Info("started the sequencer", "on", api.Block(status.Unsafe))
	return nil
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
// and it stops a sequencer that is below that. But if the head has long stood still, this sequencer will not pass it.
func (o *Obeyer) resumeConductors(ctx context.Context, replaced bool) error {
	if len(o.plan.Conductors) == 0 {
		return nil
	}
	if replaced {
		head, err := o.node.Head(ctx)
		if err != nil {
			return err
		}
		if head.Number != o.risenTo {
			o.risenTo, o.rising = head.Number, patience{}
		}
		if head.Number <= o.plan.OldHead && !o.rising.spent() {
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
