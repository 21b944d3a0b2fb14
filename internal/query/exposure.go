package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Exposure reports what a rollback of a block would undo.
func (e *Explainer) Exposure(ctx context.Context, chain message.ChainID, number uint64) (api.Exposure, error) {
	snapshot, i, err := e.Quorum.ReadChain(ctx, chain)
	if err != nil {
		return api.Exposure{}, err
	}
	if snapshot.Chain(i).Behind() {
		return api.Exposure{}, quorum.ErrCatchingUp
	}
	falls, ok := snapshot.Exposure(i, number)
	if c := snapshot.Chain(i); !ok {
		return api.Exposure{}, rpc.Refused("block %d cannot be rolled back: chain %s is final up to %d, and live up to %d",
			number, chain, c.Height(api.Finalized), c.Height(api.LocalUnsafe))
	}
	return api.Exposure{Chains: falls}, nil
}

// Exposures reports what each chain's rollback or silence would cost the others now, the costliest first.
func (e *Explainer) Exposures(ctx context.Context) ([]api.ChainExposure, error) {
	var state *safety.State
	var postedStand bool
	if !e.inquire(ctx, func(q *inquiry) { state, postedStand = q.State, q.SettlementStands() }) {
		return nil, quorum.ErrNoQuorum
	}
	for i := range state.Network().Chains {
		if state.Chain(i).Behind() {
			return nil, quorum.ErrCatchingUp
		}
	}
	if !postedStand {
		return nil, errSettlementUnconfirmed
	}
	all := []api.ChainExposure{}
	for exposure := range state.Exposures() {
		all = append(all, exposure)
		admit.TurnOf(ctx).Yield()
	}
	slices.SortStableFunc(all, func(a, b api.ChainExposure) int {
		return cmp.Or(cmp.Compare(b.Messages, a.Messages), cmp.Compare(b.Blocks, a.Blocks))
	})
	return all, nil
}
