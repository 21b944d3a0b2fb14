package sequencer

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// Validators from before keys refuse a subscription that names a chain, and a gate that names
// sources. These two calls do without, so that one simulator can compare such a validator with a new one.

func (s *sequencer) follow(ctx context.Context, after uint64, handle func(api.Notice)) error {
	if s.options.OldBelay {
		return s.belay.FollowNotices(ctx, after, handle)
	}
	return s.belay.FollowChain(ctx, s.pace.ID, after, handle)
}

func (s *sequencer) beforeSeal(ctx context.Context, draft client.Draft) client.Decision {
	if !s.options.OldBelay {
		return s.belay.BeforeSeal(ctx, draft)
	}
	decision := s.belay.BeforeSeal(ctx, client.Draft{ChainID: draft.ChainID, OnBranch: draft.OnBranch})
	if decision.Action == client.LeaveOut {
		decision.Halted = draft.Sources // A workload's halts cover every chain.
	} else if decision.Action == client.Seal && decision.Notice != draft.Notice {
		decision.Action = client.Recheck
	}
	return decision
}
