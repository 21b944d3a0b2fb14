package operator

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
)

// SetRoute gives a route its least level or age, and returns once no validator can answer without that.
func (o *Operator) SetRoute(ctx context.Context, request api.RouteRequest) error {
	return o.SetOwnRoute(ctx, request, common.Hash{})
}

// SetOwnRoute is [Operator.SetRoute] for the route's destination, given the hash of its key.
func (o *Operator) SetOwnRoute(ctx context.Context, request api.RouteRequest, key common.Hash) error {
	snapshot, err := o.Quorum.Read(ctx)
	if err != nil {
		return err
	}
	record := &safety.SetRoute{Route: request.Route(), MinLevel: request.MinLevel, MinAge: (*uint64)(request.MinAge), Key: key}
	record.Act = quorum.Act(request.By, request.Reason)
	record.After = snapshot.RouteChanges(record.Route, key != common.Hash{})
	if request.After != nil {
		record.After = uint64(*request.After)
	}
	if snapshot, err = o.Quorum.ChangeAtOnce(ctx, record); err != nil {
		return err
	}
	const what = "the route's setting"
	if err := o.Takeover.MayAcknowledge(ctx, o.Sources().SettlementRPC, snapshot.State, what); err != nil {
		return err
	}
	return o.LogCopy.MayAcknowledge(ctx, snapshot, what)
}
