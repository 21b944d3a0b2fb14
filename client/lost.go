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

// ErrBehind says that a sequencer lacks a block that is posted, or that Belay could not tell in time whether it does.
// It must not announce or build yet.
var ErrBehind = errors.New("belay: the sequencer lacks a block that is posted")

var errMayBeBehind = fmt.Errorf("%w, or may: no validator can vouch for the chain's posted blocks", ErrBehind)

// AnnounceLost announces the blocks that Belay has of a chain, and that its sequencer has lost in a crash. It returns
// them, or nil if there are none. Call it as the sequencer starts: after its node has recovered all that it will,
// and before it builds. onBranch reports whether a block is on the sequencer's branch.
//
// It never says that the blocks are unsent. It keeps trying until ctx ends, or for 30 s if that has no deadline.
// After [ErrBehind], let the node catch up, and call it again. After another error Belay could not be asked. Then build
// only if the node will recover no more: the first new block shows the rollback.
func (c *Client) AnnounceLost(
	ctx context.Context, chain message.ChainID, onBranch func(api.Block) (bool, error),
) (*Rewind, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	for {
		lost, err := c.awaitUnposted(ctx, chain, onBranch)
		if lost == nil {
			return nil, err
		}
		switch reply, err := c.Announce(ctx, chain, *lost); {
		case err != nil:
			return nil, err
		case reply.Outcome == api.OutcomePosted:
			return nil, ErrBehind
		case reply.Outcome != api.OutcomeBuiltUpon: // Belay may have got a further lost block from the replicas meanwhile.
			return lost, nil
		}
	}
}

// awaitUnposted repeats [Client.findUnposted] until a validator can vouch.
func (c *Client) awaitUnposted(
	ctx context.Context, chain message.ChainID, onBranch func(api.Block) (bool, error),
) (*Rewind, error) {
	lost, err := c.findUnposted(ctx, chain, onBranch)
	for errors.Is(err, errMayBeBehind) {
		sleep(ctx, reconnectInterval)
		if lost, err = c.findUnposted(ctx, chain, onBranch); err != nil && ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", errMayBeBehind, ctx.Err())
		}
	}
	return lost, err
}

// findUnposted returns the lost blocks, if a validator vouches that none of them is posted.
func (c *Client) findUnposted(
	ctx context.Context, chain message.ChainID, onBranch func(api.Block) (bool, error),
) (*Rewind, error) {
	status, err := c.chainStatus(ctx, chain)
	if err != nil {
		return nil, err
	}
	posted := cmp.Or(status.Posted, status.Heads.CrossSafe, status.Heads.Finalized)
	if posted == nil { // as just after a restore
		return nil, errMayBeBehind
	}
	if has, err := onBranch(*posted); err != nil || !has {
		return nil, cmp.Or(err, ErrBehind)
	}
	lost, err := c.findLost(ctx, chain, *posted, onBranch)
	if lost != nil && !vouchesForPosted(status) {
		return nil, errMayBeBehind
	}
	return lost, err
}

// findLost returns the live blocks that the sequencer lacks, above a posted one that it has.
func (c *Client) findLost(
	ctx context.Context, chain message.ChainID, posted api.Block, onBranch func(api.Block) (bool, error),
) (*Rewind, error) {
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

// chainStatus returns a chain's status. If the first validator cannot vouch for the posted head, it asks the others.
func (c *Client) chainStatus(ctx context.Context, chain message.ChainID) (api.ChainStatus, error) {
	var status api.Status
	if err := c.insist(ctx, &status, "belay_status"); err != nil {
		return api.ChainStatus{}, err
	}
	first, followed := statusOf(chain, status)
	if !followed && !status.AwaitsConfirmation { // Otherwise it may have been added since the backup.
		return first, errNotFollowed(chain)
	}
	if vouchesForPosted(first) {
		return first, nil
	}
	others := make(chan api.Status, len(c.validators))
	for _, v := range c.validators {
		go func() { others <- c.statusAt(ctx, v) }()
	}
	for range c.validators {
		if other, _ := statusOf(chain, <-others); vouchesForPosted(other) {
			return other, nil
		}
	}
	return first, nil
}

func statusOf(chain message.ChainID, status api.Status) (_ api.ChainStatus, followed bool) {
	k := slices.IndexFunc(status.Chains, func(s api.ChainStatus) bool { return s.ChainID == chain })
	if k < 0 {
		return api.ChainStatus{}, false
	}
	return status.Chains[k], true
}

// vouchesForPosted reports whether a status shows that no block above its posted head is posted.
func vouchesForPosted(status api.ChainStatus) bool {
	return status.Posted != nil && !status.MayHavePostedMore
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
