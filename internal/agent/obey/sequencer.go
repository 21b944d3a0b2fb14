package obey

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// While the record is in charge, only the sequencer that it calls active makes blocks. Each agent stops its own
// otherwise, and until then passes on none of its calls to build a block.
//
// Without conductors, the record names the one that is to run. That becomes active once the last has been stopped.
// With them, op-node starts only if its conductor leads. So each agent tries, and the one that succeeds becomes active.

var (
	errMayNotSeal  = errors.New("the chain is being rebuilt, and this is not its active sequencer; see `belay rebuild`")
	errNoSequencer = errors.New("no sequencer ran, so the batcher stays stopped until one does; see `belay rebuild start`")
)

// hasSequencer reports whether a record says which sequencer is to go on with the chain.
func hasSequencer(r api.RebuildRecord) bool { return r.Sequencer != "" || r.Elected }

// sealing is what a record lets one agent's sequencer do.
type sealing struct {
	// refusal, unless nil, is why it must begin no block, except on the parent butOn.
	refusal error
	butOn   common.Hash
}

// MayChoose fails if the rollup node's forkchoice of a head must not reach the node. builds says that the call begins
// a block from the pool. It never waits.
func (o *Obeyer) MayChoose(head common.Hash, builds bool) error {
	if stale := o.stale.Load(); stale != nil && stale.Hash == head {
		stale.refused.Store(true)
		return errStaleHead
	}
	if may := o.sealing.Load(); builds && head != may.butOn {
		return may.refusal
	}
	return nil
}

func (o *Obeyer) noteWhoMaySeal() {
	var may sealing
	switch r := o.plan.Record; {
	case !inCharge(r) || o.config.DryRun:
	case !o.mayRun():
		may.refusal = errMayNotSeal
	case r.AwaitsPosting() && r.Replacement == (api.Block{}): // The node had lost the block, so the sequencer replaces it.
		may = sealing{errUnposted, r.RebuildOn.Hash}
	case r.AwaitsPosting():
		may.refusal = errUnposted
	}
	o.sealing.Store(&may)
}

func (o *Obeyer) mayRun() bool {
	r, name := o.plan.Record, o.plan.Name
	return r.Stage == api.StageRunning && r.Active == name && r.Sequencer == name && !r.Held
}

func (o *Obeyer) sequencing(ctx context.Context) (active bool, err error) {
	if o.rollup != nil {
		err = o.rollup.Ask(ctx, &active, "admin_sequencerActive")
	}
	return active, err
}

// takeCharge enters the agent in the record, and pauses the conductors. It comes before the batcher's stop, which can
// take long: they would meanwhile take a sequencer that may not seal for one that has failed.
func (o *Obeyer) takeCharge(ctx context.Context) error {
	if !inCharge(o.plan.Record) || !o.takesPart() {
		return nil
	}
	if err := o.join(ctx); err != nil {
		return err
	}
	return o.pauseConductors(ctx)
}

// holdSequencer returns nil once this agent's sequencer is stopped, is the one that may run, or runs only to reset.
func (o *Obeyer) holdSequencer(ctx context.Context, t *task) error {
	if !inCharge(o.plan.Record) || !o.takesPart() || o.mayRun() {
		return nil
	}
	if isToReset := o.startedToReset == o.plan.Record.Version; isToReset && t == nil {
		return nil
	}
	// The conductors may have started or stopped it until they were paused.
	active, err := o.sequencing(ctx)
	if err != nil {
		return err
	}
	if o.active = active; active {
		if err := o.join(ctx); err != nil {
			return err
		}
		o.logger.Info("stopping the sequencer")
		if err := o.rollup.Ask(ctx, nil, "admin_stopSequencer"); err != nil {
			return err
		}
		o.active = false
	}
	return o.recordHead(ctx)
}

// join enters the agent in the record, and its sequencer as the one to run if that runs and the record has none.
// An agent with no rollup node can neither see nor stop its sequencer, and takes it to run.
func (o *Obeyer) join(ctx context.Context) error {
	return o.write(ctx, func(r *api.RebuildRecord) {
		if r.Sequencer == "" && (o.active || o.rollup == nil) {
			r.Sequencer, r.Elected = o.plan.Name, r.Elected || len(o.conductors) > 0
		}
	})
}

// recordHead says where the node is now that its sequencer is stopped.
func (o *Obeyer) recordHead(ctx context.Context) error {
	head, err := o.node.Head(ctx)
	if err != nil {
		return err
	}
	return o.write(ctx, func(r *api.RebuildRecord) {
		if r.Stage != api.StageRunning {
			r.OldHead = max(r.OldHead, hexutil.Uint64(head.Number))
		}
		if r.Active == o.plan.Name && r.Stage == api.StageRunning {
			r.LastSealed = head
		}
		if r.Active == o.plan.Name {
			r.Active = ""
		}
	})
}

// runSequencer starts this agent's sequencer if it is the one to run, and otherwise says what is waited for.
func (o *Obeyer) runSequencer(ctx context.Context) error {
	r, name := o.plan.Record, o.plan.Name
	elected := r.Elected && len(o.conductors) > 0
	switch {
	case !inCharge(r) || r.Stage == api.StageStopping || !o.takesPart():
		return nil
	case r.Held:
		return errors.New("an operator has stopped the chain's sequencers; `belay rebuild start` ends that")
	case !hasSequencer(r) && r.Kept != "":
		return o.write(ctx, func(r *api.RebuildRecord) { r.Stage = api.StageResuming })
	case !hasSequencer(r):
		return errNoSequencer
	case r.Sequencer != name && !elected:
		return fmt.Errorf("waiting for the sequencer of %s. To choose another, run `belay rebuild start`", r.Sequencer)
	case r.Active != "" && r.Active != name && !elected:
		return fmt.Errorf("waiting for %s to stop its sequencer. If that host is off, run `belay rebuild start --lost`", r.Active)
	}
	if running := o.mayRun() && (o.active || o.rollup == nil); !running {
		if err := o.startSequencer(ctx, elected); err != nil {
			return err
		}
	}
	if err := o.awaitFirstBatch(ctx); err != nil {
		return err
	}
	return o.handBack(ctx)
}

func (o *Obeyer) startSequencer(ctx context.Context, elected bool) error {
	head, err := o.headToStartOn(ctx)
	if errors.Is(err, errResetting) {
		return o.provokeReset(ctx)
	}
	if o.startedToReset = 0; err != nil {
		return err
	}
	if o.stoppedBatcher && o.plan.Record.Holding() {
		return errors.New("the batcher has run again, and the record has yet to say so")
	}
	if !elected {
		if err := o.becomeActive(ctx); err != nil || o.rollup == nil {
			return err
		}
	}
	if !o.active {
		err = o.rollup.Ask(ctx, nil, "admin_startSequencer", head.Hash)
	}
	if err != nil && elected {
		return fmt.Errorf("only the sequencer of the conductors' leader is to start, and this one says %w", err)
	} else if err != nil {
		return err
	}
	o.logger.Info("started the sequencer", "on", head)
	if o.active = true; o.mayRun() {
		return nil
	}
	// Another may have led, and sealed, since the last look. Now none can. This one is stopped again if that happened.
	if next, err := o.soundChild(ctx, head); err != nil || next != (api.Block{}) {
		return errors.Join(errors.New("another sequencer may have gone on meanwhile"), err)
	}
	return o.becomeActive(ctx)
}

func (o *Obeyer) becomeActive(ctx context.Context) error {
	return o.write(ctx, func(r *api.RebuildRecord) {
		r.Stage, r.Sequencer, r.Active, r.LastSealed = api.StageRunning, o.plan.Name, o.plan.Name, api.Block{}
	})
}

// handBack lets the conductors resume once they would keep the active sequencer.
func (o *Obeyer) handBack(ctx context.Context) error {
	r := o.plan.Record
	if !o.mayRun() {
		return nil
	}
	if r.Conductors && o.rollup != nil {
		status, err := o.syncStatus(ctx)
		if err != nil {
			return err
		}
		if head, old := status.Unsafe.Number, uint64(r.OldHead); head < old || (head == old && r.Kept == "") {
			return fmt.Errorf("the conductors stay paused until the chain has passed block %d", old)
		}
	}
	return o.write(ctx, func(r *api.RebuildRecord) { r.Stage = api.StageResuming })
}
