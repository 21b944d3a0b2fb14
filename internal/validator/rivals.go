package validator

import (
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// rivalTroubles asks the operator which of two posted blocks fell, for each chain of which a restore could not find that out.
func rivalTroubles(state *safety.State) (troubles []api.Trouble) {
	for i := range state.Network().Chains {
		rivals, id := state.Rivals(i), state.Chain(i).ID()
		if rivals == nil {
			continue
		}
		troubles = append(troubles, api.Trouble{
			Kind: api.TroubleRestored, ChainID: id, Since: time.Now().UTC().Truncate(time.Second),
			Text: fmt.Sprintf("Chain %s has posted two blocks %d, first %v and then %v, and the restore did not ask its nodes which it kept. Nothing that rests on it is finalized meanwhile.",
				id, rivals[0].Number, rivals[0].Hash, rivals[1].Hash),
			Advice: "Ask the chain's operator which of them it left, and give that one to `belay void`. Take care: the other may have been finalized before the restore.",
		})
	}
	return troubles
}
