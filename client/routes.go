package client

import (
	"cmp"
	"context"

	"github.com/meridian-network/belay/api"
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

// Route is [Client.Route] on the admin listeners.
func (a *Admin) Route(ctx context.Context, route api.Route) (api.RouteStatus, error) {
	return a.client.Route(ctx, route)
}

// SetRoute gives a route its least level, and returns once that is durable. It keeps trying until the deadline.
// It is refused if somebody gives the route another level meanwhile.
func (a *Admin) SetRoute(ctx context.Context, request api.RouteRequest) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	if request.After == nil {
		status, err := oneRoute(ctx, a.client.insist, request.Route())
		if err != nil {
			return err
		}
		request.After = &status.Changes
	}
	return a.client.change(ctx, nil, "admin_setRoute", request)
}

type caller func(ctx context.Context, result any, method string, params ...any) error

func oneRoute(ctx context.Context, call caller, route api.Route) (api.RouteStatus, error) {
	var routes []api.RouteStatus
	if err := call(ctx, &routes, "belay_routes", route); err != nil || len(routes) != 1 {
		return api.RouteStatus{}, cmp.Or(err, errBadReply)
	}
	return routes[0], nil
}
