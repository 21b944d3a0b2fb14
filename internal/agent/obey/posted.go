package obey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// A stock rollup's consensus brings a posted block back, so the agent never replaces one.

// maxDerivationLag is how many of settlement's blocks a rollup node may have yet to read, if it is not resetting.
const maxDerivationLag = 32

// reference is a block as op-node names it, with a plain number.
type reference struct {
	Number uint64
	Hash   common.Hash
}

type syncStatus struct {
	CurrentL1 reference `json:"current_l1"`
	HeadL1    reference `json:"head_l1"`
	Unsafe    reference `json:"unsafe_l2"`
	Safe      reference `json:"safe_l2"`
	// LocalSafe is the posted head. Under op-supernode, Safe can be hours behind it.
	LocalSafe reference `json:"local_safe_l2"`
}

// caughtUp is false while the node resets. Its safe head then says nothing of what is unposted.
func (s *syncStatus) caughtUp() bool {
	hasHeads := s.Safe != (reference{}) && s.HeadL1 != (reference{})
	return hasHeads && s.CurrentL1.Number+maxDerivationLag >= s.HeadL1.Number
}

func (o *Obeyer) syncStatus(ctx context.Context) (status syncStatus, err error) {
	err = o.rollup.Ask(ctx, &status, "optimism_syncStatus")
	return status, err
}

// safeTag returns the zero block if the node calls none safe.
// It says that with an error. Any other proves nothing.
func (o *Obeyer) safeTag(ctx context.Context) (safe api.Block, err error) {
	err = o.node.Ask(ctx, &safe, "eth_getBlockByNumber", "safe", false)
	if says(err, "block not found") || says(err, "header not found") || says(err, "unknown block") {
		return api.Block{}, nil
	}
	return safe, err
}

var errPosted = fmt.Errorf("%w, as it is posted", engine.ErrIrreplaceable)

// refuseIfPosted fails if the node or its rollup node calls the order's block safe.
func (o *Obeyer) refuseIfPosted(ctx context.Context, order order) error {
	if o.config.Inbox {
		return nil
	}
	safe, err := o.safeTag(ctx)
	posted := safe.Number
	if err == nil && o.rollup != nil {
		var status syncStatus
		status, err = o.syncStatus(ctx)
		posted = max(posted, status.Safe.Number, status.LocalSafe.Number)
	}
	if posted >= order.FirstReplaced.Number {
		return errPosted
	}
	return err
}

// batchWait is the wait for what a stopped batcher had sent. A new process begins it again.
type batchWait struct {
	stoppedAt time.Time
	// landedBy, unless nil, is settlement's head once batch_wait had passed.
	landedBy *uint64
	// passes counts those in which a standby's agent has waited for the sequencer's.
	passes int
}

// stopsBatcher is false beside a replica. Of several sequencers, only the agent of the active one stops the batcher.
func (o *Obeyer) stopsBatcher() bool {
	besideStandby := len(o.conductors) > 0 && !o.plan.Sequencer
	return o.batcher != nil && !besideStandby
}

// follows is true of an agent that cannot know whether a batch is on its way. It leaves that to the sequencer's.
func (o *Obeyer) follows() bool { return o.rollup != nil && !o.config.Inbox && !o.stopsBatcher() }

// awaitBatches is for a block that the batcher may have had. It returns nil once the safe head shows whether that
// block is posted.
func (o *Obeyer) awaitBatches(ctx context.Context) error {
	stopsBatcher := o.stopsBatcher()
	if stopsBatcher && o.wait.stoppedAt.IsZero() {
		if _, err := o.stopBatcher(ctx); err != nil {
			return err
		}
		o.wait.stoppedAt = time.Now()
	}
	if o.config.Inbox {
		return nil
	}
	if err := o.awaitSettlement(ctx, stopsBatcher); err != nil || !stopsBatcher {
		return err
	}
	// A batcher runs again once its process restarts.
	wasRunning, err := o.stopBatcher(ctx)
	if wasRunning {
		o.wait = batchWait{}
		return cmp.Or(err, errors.New("the batcher had started again, so the wait begins anew"))
	}
	return err
}

// awaitSettlement returns nil once the rollup node has read all that can have landed.
func (o *Obeyer) awaitSettlement(ctx context.Context, stopsBatcher bool) error {
	if stopsBatcher && time.Since(o.wait.stoppedAt) < o.config.BatchWait {
		return fmt.Errorf("waiting %v for what the batcher has sent to land", o.config.BatchWait)
	}
	if o.rollup == nil {
		return nil
	}
	status, err := o.syncStatus(ctx)
	switch {
	case err != nil:
		return err
	case !status.caughtUp():
		return errors.New("waiting for the rollup node to catch up with settlement")
	case !stopsBatcher:
		return nil
	case o.wait.landedBy == nil:
		o.wait.landedBy = new(max(status.HeadL1.Number, status.CurrentL1.Number)) // head_l1 may stand still.
	}
	// current_l1 names the block that the node is reading, and the safe head may not have all of that one yet.
	if status.CurrentL1.Number <= *o.wait.landedBy {
		return fmt.Errorf("waiting for the rollup node to pass settlement's block %d", *o.wait.landedBy)
	}
	return nil
}
