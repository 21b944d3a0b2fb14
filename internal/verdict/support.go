package verdict

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// supportLife is how long the support of all blocks, once worked out, may be reused.
const supportLife = 5 * time.Millisecond

// Support says for which blocks everything that they depend on stands.
type Support struct {
	state *safety.State
	at    time.Time
	// stands has those blocks. One that is in doubt takes its dependents out at once, before any notice.
	stands safety.Cut
	// digested has those that it would have if every block stood.
	digested func() safety.Cut
}

// Serves reports whether the support, which may be nil, will do for a question.
func (s *Support) Serves(state *safety.State, arrived time.Time) bool {
	return s != nil && s.state == state && arrived.Sub(s.at) < supportLife
}

// support returns the support of all blocks, and works it out if the last will not do.
func (e *Evidence) support() *Support {
	if e.Support.Serves(e.State, e.Arrived) {
		return e.Support
	}
	w := Window{Since: e.Arrived.Add(supportLife - e.SupportAllowance), Now: e.Arrived.Add(supportLife)}
	observed := make([]safety.Observation, len(e.State.Network().Chains))
	// Otherwise a batch may have displaced any block, and its chain need not show it.
	if settlement := e.settlement(); settlement.recorded(w) {
		posted := settlement.stands(w)
		for i := range observed {
			observed[i] = observe(e.State.Chain(i), e.Readings.Nodes(i), posted, w)
		}
	}
	state := e.State
	e.Support = &Support{state, e.Arrived, state.Vouch(observed), sync.OnceValue(func() safety.Cut {
		return state.Vouch(allObserved(state))
	})}
	return e.Support
}

func observe(c safety.Chain, nodes *Nodes, postedStand bool, w Window) (o safety.Observation) {
	through, any := nodes.StandsThrough(AgreedChain(c), w)
	o.Through, o.Heard = through, any && through >= c.Height(api.LocalUnsafe)
	if postedStand {
		o.Through = max(o.Through, c.Posted())
	}
	return o
}

func allObserved(state *safety.State) []safety.Observation {
	return slices.Repeat([]safety.Observation{{Through: math.MaxUint64, Heard: true}}, len(state.Network().Chains))
}

// HeldUpBy lists the chains with a block that depends on, or waits for, a chain's blocks above a height.
func HeldUpBy(state *safety.State, chain int, above uint64) (held []int) {
	observed := allObserved(state)
	all := state.Vouch(observed)
	if from, disputed := state.Chain(chain).Disputed(); disputed {
		// Vouch leaves out what depends on disputed blocks in any case.
		falls, _ := state.Exposure(chain, from)
		for _, fall := range falls {
			i, _ := state.IndexOf(fall.ChainID)
			all[i] = math.MaxUint64
		}
	}
	observed[chain] = safety.Observation{Through: above}
	for i, height := range state.Vouch(observed) {
		if i != chain && height < all[i] {
			held = append(held, i)
		}
	}
	return held
}
