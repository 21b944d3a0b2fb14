package validator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

const surveyInterval = time.Second

// keepSurveying surveys the network until ctx ends, so that a status can say how long things have been as they are.
// It logs each trouble as that begins and ends.
func (v *Validator) keepSurveying(ctx context.Context) {
	var last api.Status
	var followingSince time.Time
	for ctx.Err() == nil {
		state, survey := v.survey()
		survey.Present = v.presentTroubles(state, survey.Status)
		if state != nil && followingSince.IsZero() {
			v.timeline.Store(v.timeline.Load().Recall(time.Now(), v.recallTroubles().Paces, survey))
		}
		observe := v.timeline.Load().ObserveValidators
		if state != nil {
			observe, survey.Reported = v.timeline.Load().Observe, v.reporters.troubles()
			followingSince = cmp.Or(followingSince, time.Now())
		}
		v.timeline.Store(observe(time.Now(), survey))
		v.lastConfirmed() // The quorum may be lost just after a record is applied, and then confirms no state at all.

		status := survey.Status
		v.diagnose(state, &status)
		status.Diagnosis = slices.DeleteFunc(status.Diagnosis, mayBeAFailover)
		if time.Since(followingSince) < verdict.FirstContact {
			status.Diagnosis = slices.DeleteFunc(status.Diagnosis, mayAwaitAFirstReply)
		}
		v.logTroubles(ctx, last, status)
		v.incidents.Survey(time.Now(), status.Diagnosis)
		last = status
		sleep.For(ctx, surveyInterval)
	}
}

// troublesNote has what only time has shown, so that a restart ends no alert.
type troublesNote struct {
	Paces        diagnosis.Paces
	IgnoredHalts map[message.ChainID]finalCount
}

func (v *Validator) recallTroubles() troublesNote {
	return notes.Recall[troublesNote](notes.Of(v.config).Troubles())
}

// mayBeAFailover keeps each start and election out of the log. By the end of that time, the advice
// names the voters to start.
func mayBeAFailover(t api.Trouble) bool {
	const failoverTime = 5 * time.Second
	return (t.Kind == api.TroubleNoQuorum || t.Kind == api.TroubleValidatorDown) && time.Since(t.Since) < failoverTime
}

// mayAwaitAFirstReply keeps a healthy node out of the log, if it has had no time to answer since the validator started.
func mayAwaitAFirstReply(t api.Trouble) bool {
	return slices.Contains([]api.TroubleKind{
		api.TroubleKind(api.ProblemSilent), api.TroubleKind(api.ProblemNoSafeHead), api.TroubleKind(api.NodeUnreachable),
		api.TroubleKind(api.ProblemNoActivation),
	}, t.Kind)
}

// survey returns what this validator knows, without asking a quorum. It is for people and metrics, and promises nothing.
// Until the validator follows the chains, the state is nil, and the survey has no status.
func (v *Validator) survey() (*safety.State, diagnosis.Survey) {
	if !v.follows() {
		return nil, diagnosis.Survey{Self: v.Node()}
	}
	state := v.replica.Load().State
	return state, v.surveyOf(state)
}

func (v *Validator) surveyOf(state *safety.State) (survey diagnosis.Survey) {
	f := v.following.Load()
	chains := f.Chains()
	chains = chains[:min(len(chains), len(state.Network().Chains))]
	head, finalized, _ := state.SettlementHeads()
	status := api.Status{
		Halts: state.HaltsInForce(), AwaitsConfirmation: state.Confirmation() != nil,
		Notice:     hexutil.Uint64(state.LatestNotice()),
		Settlement: api.SettlementStatus{ChainID: state.Network().Settlement.ID, Head: &head, Finalized: &finalized},
	}
	for i := range chains {
		c := state.Chain(i)
		survey.Restoring = survey.Restoring || (c.Behind() && !c.Retired())
		survey.ReadTo = append(survey.ReadTo, c.ReadTo())
		if c.Derived() {
			survey.Derived = append(survey.Derived, c.ID())
		}
		if c.Safe() == state.Network().Chains[i].Anchor.Number && !c.Behind() {
			survey.NeverPosted = append(survey.NeverPosted, c.ID())
		}
		status.Chains = append(status.Chains, api.ChainStatus{
			ChainID: c.ID(), Heads: c.Heads(), Posted: new(c.At(c.Posted()).Block), Rebuild: f.order(state, i),
			Abandoned: c.Abandoned(), Retired: c.Retired(), Forced: c.Forced() && !c.Retired(),
		})
	}
	survey.Self, survey.Busy = v.Node(), v.shortage() != "" || bulk.Backlogged() || (v.health.Overloaded != nil && v.health.Overloaded())
	survey.CommitsSlowly = v.replica.CommitsSlowly()
	f.describeSources(state, &status, v.logStandsStill(status) || !survey.Self.Ready)
	v.nameChains(&status)
	survey.Status, survey.WaitsFor = status, state.WaitsFor
	survey.Fell = func(chain int, b api.Block) bool {
		c := state.Chain(chain)
		return c.IsGone(b) || c.Has(b) && !c.IsLive(b)
	}
	survey.Holds = func() []*diagnosis.Hold {
		// Without a quorum nothing rises, and no chain is to blame.
		if _, why := v.problem(); why != "" {
			return make([]*diagnosis.Hold, len(chains))
		}
		return diagnosis.Trace(state, f, status, time.Now())
	}
	return survey
}

func (v *Validator) nameChains(status *api.Status) {
	chains := v.following.Load().Chains()
	for i := range min(len(chains), len(status.Chains)) {
		status.Chains[i].Name = chains[i].RPC.Nodes().Config.Name
	}
}

// caught returns the lies that this validator has lately caught nodes in.
func (v *Validator) caught() (lies []cluster.Lie) {
	f := v.following.Load()
	if f == nil {
		return nil
	}
	now := time.Now()
	note := func(w *watch.Watcher, nodes *ethrpc.Chain) {
		for _, name := range w.Liars(now) {
			lies = append(lies, cluster.Lie{Chain: nodes.Nodes().Config.ID, Node: name})
		}
	}
	note(f.Settlement, f.SettlementRPC)
	for _, chain := range f.Chains() {
		note(chain.Watcher, chain.RPC)
	}
	return lies
}
