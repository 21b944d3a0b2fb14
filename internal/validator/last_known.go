package validator

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// lastKnownNotices is how many notices belay_lastKnown gives.
	lastKnownNotices = 10
	// lastKnownInterval is how often the last known state is saved while the halts stay the same.
	lastKnownInterval = 10 * time.Second
)

// LastKnown reports the last state that a quorum confirmed, and what is wrong now. It asks no quorum.
func (v *Validator) LastKnown(context.Context) (api.LastKnown, error) {
	recalled, state := v.recalled.Load(), v.lastConfirmed()
	known := v.describeLastKnown(state)
	if state == nil && recalled != nil {
		known = *recalled
	}
	v.diagnose(state, &known.Status)
	return known, nil
}

// describeLastKnown takes a state that may be nil, and gives no diagnosis.
func (v *Validator) describeLastKnown(state *safety.State) api.LastKnown {
	known := api.LastKnown{Stale: true, Halts: []api.Halt{}, Notices: []api.Notice{}}
	if state != nil {
		known.AsOf, known.Status = v.confirmer.Last().UTC(), v.surveyOf(state).Status
		first := max(state.OldestNotice(), state.LatestNotice()+1-min(state.LatestNotice(), lastKnownNotices))
		notices, _ := state.Notices(first - 1)
		known.Halts, known.Notices = append(known.Halts, state.Halts()...), append(known.Notices, notices...)
		copied := v.logCopy.CopiedNotice()
		known.Notices = slices.DeleteFunc(known.Notices, func(n api.Notice) bool { return uint64(n.Number) > copied })
	}
	return known
}

// keepLastKnown saves the last known state until ctx ends, so that a later run has one to show if it finds no quorum.
// The log on disk will not do, as it does not say what was confirmed.
func (v *Validator) keepLastKnown(ctx context.Context) {
	note := notes.Of(v.config).LastKnown()
	v.recalled.Store(notes.Recall[*api.LastKnown](note))
	var savedAsOf time.Time
	var savedHalts []api.Halt
	sameNumber := func(a, b api.Halt) bool { return a.Number == b.Number }
	for sleep.For(ctx, surveyInterval) {
		state := v.lastConfirmed()
		if state == nil {
			continue
		}
		v.recalled.Store(nil)
		asOf, halts := v.confirmer.Last(), state.HaltsInForce()
		if asOf.Sub(savedAsOf) >= lastKnownInterval || !slices.EqualFunc(halts, savedHalts, sameNumber) {
			known := v.describeLastKnown(state)
			_ = note.ReplaceUnsynced(known) // An older one still says how old it is.
			if paces := v.timeline.Load().Paces(time.Now(), known.Status); paces != nil {
				_ = notes.Of(v.config).Troubles().ReplaceUnsynced(troublesNote{paces, v.ignoredHalts.counts()})
			}
			savedAsOf, savedHalts = asOf, halts
		}
	}
}

// lastConfirmed returns nil if the validator has no state to show. The state that it has applied will not do: nobody
// may learn of a notice while other validators can still answer without it.
func (v *Validator) lastConfirmed() *safety.State {
	if snapshot, _ := v.confirmer.Look(&cluster.Question{Arrived: v.confirmer.Last()}); snapshot != nil {
		v.confirmed.Store(snapshot)
	}
	snapshot := v.confirmed.Load()
	if snapshot == nil || !v.follows() || !v.quorum.Usable(snapshot) {
		return nil
	}
	return snapshot.State
}
