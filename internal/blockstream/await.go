package blockstream

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
)

// maxWaitMS leaves a call the time for a last look, within its request's bound.
const maxWaitMS = 3000

// AwaitBlocks returns the outcomes of those blocks that have one, as soon as any has. If the wait is up first, it returns
// none, or retry if the validator cannot tell.
func (s *Source) AwaitBlocks(ctx context.Context, r api.AwaitRequest) ([]api.BlockOutcome, error) {
	t := topic{r.ChainID, r.MinLevel}
	read := func(view *View) ([]api.BlockOutcome, error) {
		outcomes, err := view.Outcomes(r.Blocks)
		for _, outcome := range outcomes {
			if err := s.AwaitNotice(ctx, uint64(outcome.Notice)); err != nil {
				return nil, err
			}
		}
		return outcomes, err
	}
	// Only a known chain has a feed, which bounds their number.
	if _, known := s.Replica.Load().IndexOf(r.ChainID); known && r.WaitMS > 0 {
		held, cancel := context.WithTimeout(ctx, time.Duration(min(r.WaitMS, maxWaitMS))*time.Millisecond)
		defer cancel()
		sub := s.join(t)
		defer s.leave(t)
		if outcomes, _ := next(held, sub, read); len(outcomes) > 0 {
			return outcomes, nil
		}
		// A look of its own would keep the caller from the feed, where news comes first.
		if last := sub.latest.Load(); last.View != nil {
			if outcomes, err := last.Outcomes(r.Blocks); len(outcomes) == 0 {
				return nil, err
			}
		}
	}
	view, err := s.look(ctx, t, time.Now())
	if err != nil {
		return nil, err
	}
	return read(view)
}

// Outcomes returns those that some blocks have. With none, and no error, they all have yet to reach the view's level.
// The error is retry.
func (v *View) Outcomes(blocks []api.Block) (outcomes []api.BlockOutcome, err error) {
	if v.isCatchingUp() {
		return nil, quorum.ErrCatchingUp
	}
	if v.Vouched != v.Level {
		err = v.errUnvouched()
	}
	for _, b := range blocks {
		standing, found := v.standingOf(b)
		if !found {
			err = errFetching
		} else if standing != "" {
			outcomes = append(outcomes, api.BlockOutcome{Block: b, Standing: standing, Notice: v.noticeOf(b, standing)})
		}
	}
	if len(outcomes) > 0 {
		return outcomes, nil
	}
	return nil, err
}

// standingOf is empty while a block's wait goes on. found is false if that is only for want of a final block's hash.
//
// A block that is merely not on the branch waits until its height is final. The user's node may have shown it before
// Belay has agreed the rollback that made room for it.
func (v *View) standingOf(b api.Block) (_ api.Standing, found bool) {
	c := v.chain()
	switch {
	case c.IsInvalid(b):
		return api.InvalidBlock, true
	case !c.IsLive(b) && c.UndoneBy(b) != 0 && !v.State.MayHaveReturned(v.Chain, b):
		return api.RolledBack, true
	case v.Vouched == 0:
		return "", true
	case c.IsLive(b) && b.Number <= v.height(v.Vouched):
		return api.Live, true
	case b.Number > c.Height(api.Finalized):
		return "", true
	}
	switch final, found := v.blockAt(b.Number); {
	case found && final == b:
		return api.Live, true
	case found:
		return api.Replaced, true
	case b.Number < v.ExpiredBelow:
		return api.Unknown, true
	}
	return "", false
}

func (v *View) noticeOf(b api.Block, standing api.Standing) hexutil.Uint64 {
	if standing != api.InvalidBlock && standing != api.RolledBack {
		return 0
	}
	return hexutil.Uint64(v.chain().FirstUndoneBy(b))
}
