package retention

import (
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// After a restore, any disk may have the last copy of blocks that only the lost log had finalized, and the only marks that
// show it. Shares and holdings go by the agreed finalized head, so they say nothing of those until the chain has caught up.

// IsRestoring reports whether a chain may still get back finality that a restore has lost. A retired one may never catch up.
func IsRestoring(state *safety.State, chain message.ChainID) bool {
	i, known := state.IndexOf(chain)
	return known && state.Chain(i).Behind() && !state.Chain(i).Retired()
}

// CheckCaughtUp refuses to let a voter leave while any chain [IsRestoring].
func CheckCaughtUp(state *safety.State, leaving string) error {
	for _, spec := range state.Network().Chains {
		if IsRestoring(state, spec.ID) {
			return caller.Refused("chain %s has yet to catch up after the restore, so %s may have the last copy of logs that "+
				"were finalized before it. Confirm the chains and wait, or abandon that chain if it is dead. "+
				"If %[2]s has stopped and its disk is gone for good, give --disk-lost", spec.ID, leaving)
		}
	}
	return nil
}
