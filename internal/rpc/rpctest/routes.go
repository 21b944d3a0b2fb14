package rpctest

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
func (b *Backend) SetRoute(ctx context.Context, request api.RouteRequest) error {
	return b.SetOwnRoute(ctx, request, common.Hash{})
}

// SetOwnRoute implements [rpc.Backend].
func (b *Backend) SetOwnRoute(_ context.Context, request api.RouteRequest, key common.Hash) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	act := api.Act{By: request.By, At: time.Unix(0, 0).UTC(), Reason: request.Reason}
	setting := &api.RouteSetting{MinLevel: max(request.MinLevel, api.LocalUnsafe), Act: act}
	if request.MinAge != nil {
		setting.MinAge = *request.MinAge
	}
	status := api.RouteStatus{Route: request.Route(), MinLevel: setting.MinLevel, MinAge: setting.MinAge, Exposed: 3}
	if key == (common.Hash{}) {
		status.Setting, status.Changes = setting, 1
	} else {
		status.OwnSetting, status.OwnChanges = setting, 1
	}
	b.routes = append(b.routes, status)
	return nil
}

// Exposures implements [rpc.Backend].
func (b *Backend) Exposures(context.Context) ([]api.ChainExposure, error) {
	return []api.ChainExposure{{ChainID: Chain, Unposted: 20, Chains: 1, Blocks: 2, Messages: 3}}, nil
}

// Threats implements [rpc.Backend].
func (b *Backend) Threats(context.Context, message.ChainID) ([]api.Threat, error) {
	return []api.Threat{{ChainID: Chain, Depth: 2, Age: 2, Blocks: 4, Messages: 5}}, nil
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
