package validator

import (
	"slices"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ingest/digest"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// warning is what would be left of a state after the falls that the gates await. All who ask about those share it.
type warning struct {
	state *safety.State
	// falling has each chain's first block that is to fall, or zero.
	falling   []uint64
	surviving func() safety.Cut
}

// doubt returns [api.Gate.Doubt] for a chain and its sources. With none given, every chain is one.
func (f *following) doubt(state *safety.State, chain int, sources []message.ChainID) (doubt []api.ChainBlock) {
	for i, height := range f.surviving(state) {
		c := state.Chain(i)
		if height < c.Height(api.LocalUnsafe) && (i == chain || len(sources) == 0 || slices.Contains(sources, c.ID())) {
			doubt = append(doubt, api.ChainBlock{ChainID: c.ID(), Block: c.At(height + 1).Block})
		}
	}
	return doubt
}

// surviving returns nil if no fall is awaited.
func (f *following) surviving(state *safety.State) safety.Cut {
	chains := f.Chains()
	if !slices.ContainsFunc(chains, func(c digest.Chain) bool { return c.Watcher.FallingIn(state) > 0 }) {
		return nil
	}
	falling := make([]uint64, len(state.Network().Chains))
	for i := range min(len(falling), len(chains)) {
		falling[i] = chains[i].Watcher.FallingIn(state)
	}
	last := f.lastWarning.Load()
	if last == nil || last.state != state || !slices.Equal(last.falling, falling) {
		last = &warning{state, falling, sync.OnceValue(func() safety.Cut {
			return verdict.Surviving(state, func(i int) uint64 { return falling[i] })
		})}
		f.lastWarning.Store(last)
	}
	return last.surviving()
}
