package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// routeOf returns an event's route, as the history has it and as Belay does.
func (r *run) routeOf(e workload.Event) (recorded history.Route, route api.Route) {
	recorded = history.Route{From: history.NoChain, To: history.NoChain}
	if e.From != nil {
		recorded.From, route.From = *e.From, r.plan.Chains[*e.From].ID
	}
	if e.To != nil {
		recorded.To, route.To = *e.To, r.plan.Chains[*e.To].ID
	}
	return recorded, route
}

// setRoute acts as an operator would. Each attempt names the setting that it replaces, so a late one
// undoes no later event.
func (r *run) setRoute(ctx context.Context, f *firing) (func() error, error) {
	recorded, route := r.routeOf(f.Event)
	set := history.SetRoute{Sent: history.Now(), Route: recorded, MinLevel: f.MinLevel}
	if f.MinAge != nil {
		set.MinAge = new(uint64(*f.MinAge / time.Second))
	}
	request := api.RouteRequest{
		From: route.From, To: route.To, MinLevel: f.MinLevel, MinAge: (*hexutil.Uint64)(set.MinAge), By: operator,
	}
	err := r.inTurn(ctx, f.cast.of(f.Via), func(n *node) error {
		var now []api.RouteStatus
		if err := r.call(ctx, n, adminService, &now, "belay_routes", route); err != nil || len(now) != 1 {
			return cmp.Or(err, errors.New("belay_routes did not list the one route"))
		}
		request.After = &now[0].Changes
		f.record.Detail = fmt.Sprintf("%s acknowledged it", n.name)
		return r.call(ctx, n, adminService, nil, "admin_setRoute", request)
	})
	if err == nil {
		set.Acked = history.Now()
	}
	r.record.Write(&set)
	return nil, err
}
