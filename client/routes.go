package client

import (
	"cmp"
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Routes lists each route that has a setting, and each pair of chains with exposed messages, the most exposed first.
func (c *Client) Routes(ctx context.Context) ([]api.RouteStatus, error) {
	return read[[]api.RouteStatus](ctx, c, "belay_routes")
}

// Route reports on one route, whether or not [Client.Routes] lists it.
func (c *Client) Route(ctx context.Context, route api.Route) (api.RouteStatus, error) {
	return oneRoute(ctx, c.Call, route)
}

// Exposures says what each chain's rollback or silence would cost the others now, the costliest first.
func (c *Client) Exposures(ctx context.Context) ([]api.ChainExposure, error) {
	return read[[]api.ChainExposure](ctx, c, "belay_exposures")
}

// Threats lists the other chains whose rollback would reach a chain now, the shallowest first.
func (c *Client) Threats(ctx context.Context, chain message.ChainID) ([]api.Threat, error) {
	return read[[]api.Threat](ctx, c, "belay_threats", chain)
}

// Route is [Client.Route] on the admin listeners.
func (a *Admin) Route(ctx context.Context, route api.Route) (api.RouteStatus, error) {
	return a.client.Route(ctx, route)
}

// SetRoute gives a route its least level or age, and returns once that is durable. It keeps trying until the deadline.
// It is refused if another operator sets the route meanwhile.
func (a *Admin) SetRoute(ctx context.Context, request api.RouteRequest) error {
	changes := func(status api.RouteStatus) hexutil.Uint64 { return status.Changes }
	return a.client.setRoute(ctx, "admin_setRoute", request, changes)
}

// SetRoute is [Admin.SetRoute] for a chain's owner. It needs the [Options.Key] of the chain that request.To names.
// What an operator has set still applies, if that is higher.
func (c *Client) SetRoute(ctx context.Context, request api.RouteRequest) error {
	changes := func(status api.RouteStatus) hexutil.Uint64 { return status.OwnChanges }
	return c.setRoute(ctx, "belay_setRoute", request, changes)
}

func (c *Client) setRoute(
	ctx context.Context, method string, request api.RouteRequest, changes func(api.RouteStatus) hexutil.Uint64,
) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	if request.After == nil {
		status, err := oneRoute(ctx, c.insist, request.Route())
		if err != nil {
			return err
		}
		request.After = new(changes(status))
	}
	return c.change(ctx, nil, method, request)
}

type caller func(ctx context.Context, result any, method string, params ...any) error

func oneRoute(ctx context.Context, call caller, route api.Route) (api.RouteStatus, error) {
	var routes []api.RouteStatus
	if err := call(ctx, &routes, "belay_routes", route); err != nil || len(routes) != 1 {
		return api.RouteStatus{}, cmp.Or(err, errBadReply)
	}
	return routes[0], nil
}
