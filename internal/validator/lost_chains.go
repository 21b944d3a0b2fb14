package validator

import (
	"slices"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// lostChains lists the configured chains that a restored cluster lacks, while the operator can still add them in time.
func lostChains(configured config.Network, state *safety.State) (lost []message.ChainID) {
	for _, chain := range configured.Chains {
		if _, known := state.IndexOf(chain.ID); !known && state.Confirmation() != nil {
			lost = append(lost, chain.ID)
		}
	}
	return lost
}

// withoutLostChains lets a validator start whose file names such a chain. It takes a quorum to add the chain again.
func withoutLostChains(configured config.Network, state *safety.State) config.Network {
	lost := lostChains(configured, state)
	configured.Chains = slices.DeleteFunc(slices.Clone(configured.Chains), func(c config.Chain) bool { return slices.Contains(lost, c.ID) })
	return configured
}
