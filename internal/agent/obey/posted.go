package obey

import (
	"context"
	"errors"
	"fmt"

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

// caughtUpStatus fails while the rollup node's safe head proves nothing. With no rollup node, the status is zero.
func (o *Obeyer) caughtUpStatus(ctx context.Context) (status syncStatus, err error) {
	if o.rollup == nil {
		return status, nil
	}
	if status, err = o.syncStatus(ctx); err == nil && !status.caughtUp() {
		err = errors.New("waiting for the rollup node to catch up with settlement")
	}
	return status, err
}

// keptAsPosted is the record's reason for a block that is posted.
const keptAsPosted = "it is posted"

var errPosted = fmt.Errorf("%w, as it is posted", engine.ErrIrreplaceable)

// refuseIfPosted fails if the node or its rollup node calls the order's block safe.
func (o *Obeyer) refuseIfPosted(ctx context.Context, order order) error {
	if o.config.Inbox {
		return nil
	}
	posted, err := o.postedHead(ctx)
	if posted.Number < order.FirstReplaced.Number {
		return err
	}
	if replaced, err := o.hasAnother(ctx, order.FirstReplaced); replaced || err != nil { // Then that one is posted.
		return err
	}
	return errPosted
}

// postedHead returns the highest block that the node or its rollup node calls safe. With an error, it may be higher.
func (o *Obeyer) postedHead(ctx context.Context) (api.Block, error) {
	posted, err := o.node.Tagged(ctx, "safe")
	if err != nil || o.rollup == nil {
		return posted, err
	}
	status, err := o.syncStatus(ctx)
	for _, safe := range []reference{status.Safe, status.LocalSafe} {
		if safe.Number > posted.Number {
			posted = api.Block(safe)
		}
	}
	return posted, err
}
