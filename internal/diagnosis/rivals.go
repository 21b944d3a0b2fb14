package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// AskAboutRivals puts first in a diagnosis the question which of two posted blocks fell, for each restored chain that has such rivals.
// Until that is answered, any chain that is catching up may only be waiting for it. So no other void, and no abandon, is advised for those.
func AskAboutRivals(state *safety.State, troubles []api.Trouble) []api.Trouble {
	var questions []api.Trouble
	for i := range state.Network().Chains {
		if rivals := state.Rivals(i); rivals != nil {
			questions = append(questions, rivalTrouble(state.Chain(i), rivals))
		}
		if c := state.Chain(i); c.BelowGoal() && !c.Retired() && state.Confirmation() == nil {
			troubles = append(troubles, creditTrouble(state, i))
		}
	}
	if questions == nil {
		return troubles
	}
	for k, t := range troubles {
		i, known := state.IndexOf(t.ChainID)
		if known && state.Chain(i).Behind() && (strings.Contains(t.Advice, "`belay void ") || strings.Contains(t.Advice, "`belay chains abandon ")) {
			troubles[k].Advice = fmt.Sprintf("First see to the two blocks that chain %s has posted. `belay doctor` tests the nodes.", questions[0].ChainID)
		}
	}
	return append(questions, troubles...)
}

func rivalTrouble(c safety.Chain, rivals []api.Block) api.Trouble {
	t := api.Trouble{
		Kind: api.TroubleRestored, ChainID: c.ID(), Since: time.Now().UTC().Truncate(time.Second),
		Text: fmt.Sprintf("Chain %s has posted two blocks %d, first %v and then %v, and the restored cluster cannot tell which it kept. Nothing that rests on it is finalized meanwhile.",
			c.ID(), rivals[0].Number, rivals[0].Hash, rivals[1].Hash),
		Advice: "Ask the chain's operator which of them is not on its chain, at any height, and give that one to `belay void`. Take care: the other may have been finalized before the restore. " +
			"If both are on it, void neither: one is misplaced, and this ends once a node of the chain serves its header.",
	}
	if k := slices.IndexFunc(rivals, c.PostedElsewhere); k >= 0 {
		t.Advice = fmt.Sprintf("Do not void %v unless the chain has it at no height: it is posted at another too, and may have been finalized there. "+
			"See that the chain's nodes follow it, as their headers show where it belongs. If this stays, ask the chain's operator which block is not on its chain, and void that.", rivals[k].Hash)
	}
	return t
}

// creditTrouble says why a restored derived chain shows no heads.
func creditTrouble(state *safety.State, index int) api.Trouble {
	id := state.Chain(index).ID()
	return api.Trouble{
		Kind: api.TroubleRestored, ChainID: id, Since: state.RestoredAt().UTC().Truncate(time.Second),
		Text: sentence("chain %s is derived, so after the restore it shows no heads until its safe blocks have been "+
			"credited to a new block of settlement, and that is final", id),
		Advice: sentence("wait, and see that its nodes are running. Only if they are gone for good, "+
			"`belay chains retire %s --reason TEXT`, and void the blocks that then still wait for it. "+
			"Those may have been finalized since the backup", id),
	}
}
