package validator

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/safety"
)

const surveyInterval = time.Second

// keepHistory surveys the network until ctx ends, so that a status can say how long things have been as they are.
func (v *Validator) keepHistory(ctx context.Context) {
	for ctx.Err() == nil {
		if survey, ok := v.survey(); ok {
			survey.Reported = v.reporters.troubles()
			v.history.Store(v.history.Load().Observe(time.Now(), survey))
		}
		sleep.For(ctx, surveyInterval)
	}
}

// survey returns what this validator knows, without asking a quorum. It is for people and metrics, and promises nothing.
func (v *Validator) survey() (survey diagnosis.Survey, ok bool) {
	f := v.following.Load()
	if f == nil {
		return survey, false
	}
	chains := f.chains()
	state := v.replica.Load().State
	head, finalized, _ := state.SettlementHeads()
	status := api.Status{
		Halts: state.HaltsInForce(), AwaitsConfirmation: state.Confirmation() != nil,
		Settlement: api.SettlementStatus{ChainID: state.Network().Settlement.ID, Head: &head, Finalized: &finalized},
	}
	for i := range chains {
		c := state.Chain(i)
		survey.Restoring = survey.Restoring || (c.Behind() && !c.Retired())
		if c.Posted() == state.Network().Chains[i].Anchor.Number && !c.Behind() {
			survey.NeverPosted = append(survey.NeverPosted, c.ID())
		}
		status.Chains = append(status.Chains, api.ChainStatus{
			ChainID: c.ID(), Heads: c.Heads(), Posted: new(c.At(c.Posted()).Block), Rebuild: f.order(state, i),
			Abandoned: c.Abandoned(), Retired: c.Retired(), Forced: c.Forced() && !c.Retired(),
		})
	}
	survey.Self, survey.Busy = v.Node(), v.health.Overloaded != nil && v.health.Overloaded()
	f.describeSources(state, &status, status.AwaitsConfirmation || !survey.Self.Ready)
	v.nameChains(&status)
	survey.Status, survey.WaitsFor = status, state.WaitsFor
	survey.Fell = func(chain int, b api.Block) bool {
		c := state.Chain(chain)
		return c.IsGone(b) || c.Has(b) && !c.IsLive(b)
	}
	survey.Holds = func() []*diagnosis.Hold {
		// Without a quorum nothing rises, and no chain is to blame.
		if v.problem() != "" {
			return make([]*diagnosis.Hold, len(chains))
		}
		return diagnosis.Trace(state, f, status, time.Now())
	}
	return survey, true
}

// diagnose adds the chains' names to a status, and what is wrong.
func (v *Validator) diagnose(state *safety.State, status *api.Status) {
	v.nameChains(status)
	v.history.Load().Explain(time.Now(), status)
	for i, c := range status.Chains {
		diagnosis.NoteIgnoredHalt(status, c.ChainID, consumedWhileHalted(state, i))
	}
	for _, witness := range v.health.Witnesses() {
		for _, lie := range witness.Lies {
			diagnosis.NoteLie(status, witness.Name, lie.Chain, lie.Node, time.Now())
		}
	}
}

func (v *Validator) nameChains(status *api.Status) {
	chains := v.following.Load().chains()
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
	note(f.settlement, f.settlementSource)
	for _, chain := range f.chains() {
		note(chain.Watcher, chain.RPC)
	}
	return lies
}
