package operator

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
)

// SetRoute gives a route its least level, and returns once no validator can answer without it.
func (o *Operator) SetRoute(ctx context.Context, request api.RouteRequest) error {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return err
	}
	record := &safety.SetRoute{Route: request.Route(), MinLevel: request.MinLevel}
	record.Act = quorum.Act(request.By, request.Reason)
	_, record.After = snapshot.RouteSetting(record.Route)
	if request.After != nil {
		record.After = uint64(*request.After)
	}
	if snapshot, err = o.Quorum.Change(ctx, record); err != nil {
		return err
	}
	const what = "the route's level"
	if err := o.Takeover.MayAcknowledge(ctx, o.sources.Load().SettlementRPC, snapshot.State, what); err != nil {
		return err
	}
	return o.LogCopy.MayAcknowledge(ctx, snapshot, what)
}
