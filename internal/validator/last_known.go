package validator

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/safety"
)

// lastKnownNotices is how many notices belay_lastKnown gives.
const lastKnownNotices = 10

// LastKnown reports the last state that a quorum confirmed, and what is wrong now. It asks no quorum.
func (v *Validator) LastKnown(ctx context.Context) (api.LastKnown, error) {
	known := api.LastKnown{Stale: true, Halts: []api.Halt{}, Notices: []api.Notice{}}
	state := v.lastConfirmed()
	if state != nil {
		known.AsOf, known.Status = v.confirmer.Last().UTC(), v.surveyOf(state).Status
		first := max(state.OldestNotice(), state.LatestNotice()+1-min(state.LatestNotice(), lastKnownNotices))
		notices, _ := state.Notices(first - 1)
		known.Halts, known.Notices = append(known.Halts, state.Halts()...), append(known.Notices, notices...)
		v.quorum.AwaitCopy(ctx)
	}
	v.diagnose(state, &known.Status)
	return known, nil
}

// lastConfirmed returns nil if the validator has no state to show. The state that it has applied will not do: nobody
// may learn of a notice while other validators can still answer without it.
func (v *Validator) lastConfirmed() *safety.State {
	if snapshot, _ := v.confirmer.Look(&cluster.Question{Arrived: v.confirmer.Last()}); snapshot != nil {
		v.confirmed.Store(snapshot)
	}
	snapshot := v.confirmed.Load()
	if snapshot == nil || v.following.Load() == nil || !v.quorum.Usable(snapshot) {
		return nil
	}
	return snapshot.State
}
