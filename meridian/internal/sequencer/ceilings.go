package sequencer

import (
	"context"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

// ceilings is what relayers have learned from Belay. If a message needs a level that takes settlement to reach,
// they wait for that, rather than submit what must be refused.
type ceilings struct {
	routes []api.RouteLevel
	heads  map[message.ChainID]api.Heads
}

// learnCeilings asks only what the workload gives a reason to. Without an answer, the anchors are all
// that is known to be safe.
func (r *round) learnCeilings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.patience()/2)
	defer cancel()
	r.ceilings = ceilings{}
	if slices.ContainsFunc(r.plan.Workload.Events, func(e workload.Event) bool { return e.Do == workload.SetRoute }) {
		gate, _ := r.belay.Gate(ctx, r.pace.ID)
		r.ceilings.routes = gate.Routes
	}
	if r.plan.Workload.AcceptAt(r.options.Index) < api.CrossSafe && len(r.ceilings.routes) == 0 {
		return
	}
	status, _ := r.belay.Status(ctx)
	r.ceilings.heads = map[message.ChainID]api.Heads{}
	for _, c := range status.Chains {
		r.ceilings.heads[c.ChainID] = c.Heads
	}
}

// routeLevel returns the level that an operator demands of a source's messages to this chain, or zero.
func (r *round) routeLevel(source int) (level api.Level) {
	for _, route := range r.ceilings.routes {
		if route.Matches(r.plan.Chains[source].ID, r.pace.ID) {
			level = max(level, route.MinLevel)
		}
	}
	return level
}

func (r *round) headOf(source int, level api.Level) uint64 {
	if head := r.ceilings.heads[r.plan.Chains[source].ID].At(level); head != nil {
		return head.Number
	}
	return r.plan.Chains[source].Anchor
}

// underCeiling returns a source's branch up to its head at the level that its messages need.
func (r *round) underCeiling(source int, branch *feed.Branch) *feed.Branch {
	if level := max(r.plan.Workload.AcceptAt(r.options.Index), r.routeLevel(source)); level >= api.CrossSafe {
		return branch.Through(r.headOf(source, level))
	}
	return branch
}

// takes reports whether an answer lets a bundle in. One with the block's own timestamp bypasses its route's level
// and age, so it is enough that the block which was checked for it is cross-unsafe.
func (r *round) takes(b bundle, answer api.Answer) bool {
	belowRoute := answer.Reason == api.ReasonBelowLevel && r.routeLevel(b.source) >= api.CrossSafe
	if b.kind == sameTimestamp && (belowRoute || answer.Reason == api.ReasonTooYoung) {
		return b.checked[0].Number <= r.headOf(b.source, api.CrossUnsafe)
	}
	return answer.Verdict == api.Valid
}
