package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// ErrBehind says that a sequencer lacks a block that is posted. It must get that block before it announces or builds.
var ErrBehind = errors.New("belay: the sequencer lacks a block that is posted")

// AnnounceLost announces the blocks that Belay has of a chain, and that its sequencer has lost in a crash. It returns
// them, or nil if there are none. Call it as the sequencer starts: after its node has recovered all that it will,
// and before it builds. onBranch reports whether a block is on the sequencer's branch.
//
// It never says that the blocks are unsent. It keeps trying until ctx ends, or for 30 s if that has no deadline.
// After [ErrBehind], let the node catch up, and call it again. After another error, build anyway: the first new block
// shows the rollback.
func (c *Client) AnnounceLost(
	ctx context.Context, chain message.ChainID, onBranch func(api.Block) (bool, error),
) (*Rewind, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	for {
		lost, err := c.findLost(ctx, chain, onBranch)
		if lost == nil {
			return nil, err
		}
		reply, err := c.Announce(ctx, chain, *lost)
		if err != nil {
			return nil, err
		}
		// Belay may have got a further lost block from the chain's replicas meanwhile.
		if reply.Outcome != api.OutcomeBuiltUpon {
			return lost, nil
		}
	}
}

func (c *Client) findLost(
	ctx context.Context, chain message.ChainID, onBranch func(api.Block) (bool, error),
) (*Rewind, error) {
	posted, err := c.postedHead(ctx, chain)
	if err != nil {
		return nil, err
	}
	if has, err := onBranch(posted); err != nil || !has {
		return nil, cmp.Or(err, ErrBehind)
	}
	// The status has no unsafe head while that is in doubt, as it is now. But belay_block still gives each block.
	live := map[uint64]*api.Block{}
	isLive := func(number uint64) (bool, error) {
		var report api.BlockReport
		err := c.insist(ctx, &report, "belay_block", chain, hexutil.Uint64(number))
		if report.Standing == api.Live {
			live[number] = &report.Block
		}
		return report.Standing == api.Live, err
	}
	shared, err := highestWhere(posted.Number, func(number uint64) (bool, error) {
		if is, err := isLive(number); !is {
			return false, err
		}
		return onBranch(*live[number])
	})
	if err != nil || live[shared+1] == nil {
		return nil, err
	}
	top, err := highestWhere(shared+1, isLive)
	if err != nil {
		return nil, err
	}
	return &Rewind{First: *live[shared+1], Last: *live[top]}, nil
}

// postedHead waits for the status to have a chain's cross-safe or finalized head. It has none just after a restore.
func (c *Client) postedHead(ctx context.Context, chain message.ChainID) (api.Block, error) {
	for {
		var status api.Status
		if err := c.insist(ctx, &status, "belay_status"); err != nil {
			return api.Block{}, err
		}
		k := slices.IndexFunc(status.Chains, func(s api.ChainStatus) bool { return s.ChainID == chain })
		if k < 0 {
			return api.Block{}, &api.Error{Code: api.CodeUnknownChain, Message: fmt.Sprintf("chain %v is not followed", chain)}
		}
		heads := status.Chains[k].Heads
		if posted := cmp.Or(heads.CrossSafe, heads.Finalized); posted != nil {
			return *posted, nil
		}
		if !sleep(ctx, reconnectInterval) {
			return api.Block{}, fmt.Errorf("belay: chain %v has no finalized head yet: %w", chain, ctx.Err())
		}
	}
}

// highestWhere returns the highest number for which a condition holds, given that it holds up to some number from low
// on, and for none above. Its steps double, and then halve.
func highestWhere(low uint64, holds func(uint64) (bool, error)) (uint64, error) {
	for step, rising := uint64(1), true; step > 0; {
		so, err := holds(low + step)
		if err != nil {
			return 0, err
		}
		if so {
			low += step
		}
		rising = rising && so
		if rising {
			step *= 2
		} else {
			step /= 2
		}
	}
	return low, nil
}
