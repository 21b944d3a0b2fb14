package rpctest

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Routes implements [rpc.Backend]. Each route that has been set has three messages exposed.
func (b *Backend) Routes(_ context.Context, only *api.Route) ([]api.RouteStatus, error) {
	if only != nil {
		return []api.RouteStatus{{Route: *only, MinLevel: api.LocalUnsafe}}, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.routes), nil
}

// SetRoute implements [rpc.Backend].
func (b *Backend) SetRoute(_ context.Context, request api.RouteRequest) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	act := api.Act{By: request.By, At: time.Unix(0, 0).UTC(), Reason: request.Reason}
	b.routes = append(b.routes, api.RouteStatus{
		Route: request.Route(), MinLevel: request.MinLevel, Exposed: 3, Changes: 1,
		Setting: &api.RouteSetting{MinLevel: request.MinLevel, Act: act},
	})
	return nil
}

// Exposures implements [rpc.Backend].
func (b *Backend) Exposures(context.Context) ([]api.ChainExposure, error) {
	return []api.ChainExposure{{ChainID: Chain, Unposted: 20, Chains: 1, Blocks: 2, Messages: 3}}, nil
}

// Head implements [rpc.Backend].
func (b *Backend) Head(ctx context.Context, chain message.ChainID, level api.Level) (api.BlockReport, error) {
	if _, err := b.Gate(ctx, chain); err != nil {
		return api.BlockReport{}, err
	}
	report, err := b.Block(ctx, chain, &heights[level], nil)
	report.Level, report.UnpostedSources = level, []api.ChainBlock{}
	return report, err
}

// Heads implements [rpc.Backend]. It never says that the state has changed.
func (b *Backend) Heads(ctx context.Context) (api.HeadsUpdate, <-chan struct{}, error) {
	status, err := b.Status(ctx)
	chains := []api.ChainHeads{{ChainID: Chain, Heads: status.Chains[0].Heads}}
	return api.HeadsUpdate{Chains: chains, Halts: status.Halts, Notice: status.Notice}, nil, err
}
