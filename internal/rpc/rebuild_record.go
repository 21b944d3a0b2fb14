package rpc

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
)

// rebuildChangesPerSecond is each chain's ration, as every change is a record in the agreed log. A whole rebuild
// takes about 15, and 2 more for each further agent.
const rebuildChangesPerSecond = 50

var errTooManyRebuildChanges = &api.Error{
	Code:    api.CodeRetry,
	Message: fmt.Sprintf("a chain may change its rebuild's record %d times a second", rebuildChangesPerSecond),
}

// handleRebuildRecordChanges lets an operator change any chain's record, and a chain's key change its own.
func (s *Server) handleRebuildRecordChanges(set func(context.Context, api.RebuildRecordChange) error) {
	s.HandleAdmin("admin_setRebuildRecord", WithParam(func(ctx context.Context, change api.RebuildRecordChange) (any, error) {
		if err := sign(ctx, &change.By, change.Reason); err != nil {
			return nil, err
		}
		return nil, set(ctx, change)
	}))
	var rations sync.Map
	asAgent := func(ctx context.Context, change api.RebuildRecordChange) (any, error) {
		if err := s.requireSequencer(ctx, change.ChainID); err != nil {
			return nil, err
		}
		ration, _ := rations.LoadOrStore(change.ChainID, rate.NewLimiter(rebuildChangesPerSecond, rebuildChangesPerSecond))
		if !ration.(*rate.Limiter).Allow() {
			return nil, errTooManyRebuildChanges
		}
		defer admit.Pause(ctx).Resume()
		return nil, set(ctx, change)
	}
	s.handleChange("belay_setRebuildRecord", WithParam(asAgent))
}
