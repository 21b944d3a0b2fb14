package safety

import (
	"iter"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// UnpostedSources returns, for each other chain, the highest unposted block that a live block depends on, at any
// distance. It returns nil, and not an empty list, while a message in that support has yet to be matched.
func (s *State) UnpostedSources(index int, number uint64) []api.ChainBlock {
	sources := []api.ChainBlock{}
	for i, height := range s.Support(index, number) {
		c := &s.chains[i]
		if height > c.Matched {
			return nil
		}
		if i != index && height > c.Posted {
			sources = append(sources, c.name(height))
		}
	}
	return sources
}

// Exposures yields, for each chain in turn, what other chains have built on its unposted blocks.
func (s *State) Exposures() iter.Seq[api.ChainExposure] {
	return func(yield func(api.ChainExposure) bool) {
		safe := s.crossSafe()
		// inTop[j][k] counts the messages in the highest k live blocks of chain j.
		inTop := make([][]uint64, len(s.chains))
		for j := range s.chains {
			c := &s.chains[j]
			inTop[j] = make([]uint64, c.live()-safe[j]+1)
			for k := range c.live() - safe[j] {
				inTop[j][k+1] = inTop[j][k] + c.slot(c.live()-k).messages()
			}
		}
		for i := range s.chains {
			source := &s.chains[i]
			exposure := api.ChainExposure{ChainID: source.id, Unposted: hexutil.Uint64(source.live() - source.Posted)}
			for j, height := range s.withoutUnposted(i) {
				if lost := s.chains[j].live() - height; j != i && lost > 0 {
					exposure.Chains++
					exposure.Blocks += hexutil.Uint64(lost)
					exposure.Messages += hexutil.Uint64(inTop[j][lost])
				}
			}
			if !yield(exposure) {
				return
			}
		}
	}
}

// withoutUnposted returns what would survive a rollback of all of a chain's unposted blocks.
func (s *State) withoutUnposted(index int) Cut {
	survivors := s.cutOf((*chain).live)
	survivors[index] = s.chains[index].Posted
	s.lower(survivors, s.crossSafe())
	return survivors
}

// Threats yields each other chain on whose unposted blocks a chain's live blocks are known to depend.
func (s *State) Threats(index int) iter.Seq[api.Threat] {
	return func(yield func(api.Threat) bool) {
		c := &s.chains[index]
		for i, needed := range s.Support(index, c.live()) {
			source := &s.chains[i]
			if i == index || needed <= source.Posted {
				continue
			}
			threat := api.Threat{
				ChainID: source.id, Depth: hexutil.Uint64(source.live() - needed + 1),
				Age: hexutil.Uint64(source.slot(source.live()).time() - source.slot(needed).time()),
			}
			for n := s.withoutUnposted(i)[index] + 1; n <= c.live(); n++ {
				threat.Blocks++
				threat.Messages += hexutil.Uint64(c.slot(n).messages())
			}
			if !yield(threat) {
				return
			}
		}
	}
}
