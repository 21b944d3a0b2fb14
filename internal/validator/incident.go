package validator

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/query"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

func (v *Validator) recordIncidents(f *following, before, after *safety.State) {
	nodesOf := func(chain int) *verdict.Nodes {
		if chain >= len(f.Chains()) {
			return nil
		}
		return f.Nodes(chain)
	}
	for _, delay := range v.incidents.Observe(time.Now(), before, after, nodesOf) {
		v.metrics.doubtToNotice.WithLabelValues(string(delay.Cause)).Observe(delay.Took.Seconds())
	}
}

// Incident tells how the cascade of a notice went, as far as this validator remembers.
func (v *Validator) Incident(ctx context.Context, number hexutil.Uint64) (api.Incident, error) {
	snapshot, err := v.quorum.Read(ctx)
	if err != nil {
		return api.Incident{}, err
	}
	kept, _ := query.NoticesAfter(snapshot, max(snapshot.OldestNotice(), 1)-1)
	k := slices.IndexFunc(kept, func(n api.Notice) bool { return n.Number == number })
	if k < 0 {
		return api.Incident{}, caller.Refused("notice %d is not among those that are kept since the last restore; the latest is %d",
			uint64(number), snapshot.LatestNotice())
	}
	var notices []api.Notice
	for _, n := range kept {
		if n.Fault == kept[k].Fault && len(notices) < rpc.MaxNotices {
			notices = append(notices, n)
		}
	}
	if err := v.logCopy.AwaitNotice(ctx, uint64(notices[len(notices)-1].Number)); err != nil {
		return api.Incident{}, err
	}
	incident := v.incidents.Incident(notices, snapshot.Network().Settlement.ID)
	incident.Validator = v.config.Name
	return incident, nil
}
