package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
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
		return api.Exposure{}, caller.Refused("block %d cannot be rolled back: chain %s is final up to %d, and live up to %d",
			number, chain, c.Height(api.Finalized), c.Height(api.LocalUnsafe))
	}
	return api.Exposure{Chains: falls}, nil
}

// knowingPosted returns a confirmed state in which it is known which blocks of every chain are posted.
func (e *Explainer) knowingPosted(ctx context.Context) (*safety.State, error) {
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
	return state, nil
}

// Exposures reports what each chain's rollback or silence would cost the others now, the costliest first.
func (e *Explainer) Exposures(ctx context.Context) ([]api.ChainExposure, error) {
	state, err := e.knowingPosted(ctx)
	if err != nil {
		return nil, err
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

// Threats reports whose rollback would reach a chain now, the shallowest first.
func (e *Explainer) Threats(ctx context.Context, chain message.ChainID) ([]api.Threat, error) {
	state, err := e.knowingPosted(ctx)
	if err != nil {
		return nil, err
	}
	index, err := quorum.IndexOf(state, chain)
	if err != nil {
		return nil, err
	}
	all := []api.Threat{}
	for threat := range state.Threats(index) {
		all = append(all, threat)
		admit.TurnOf(ctx).Yield()
	}
	slices.SortStableFunc(all, func(a, b api.Threat) int {
		return cmp.Or(cmp.Compare(a.Depth, b.Depth), cmp.Compare(b.Messages, a.Messages))
	})
	return all, nil
}
