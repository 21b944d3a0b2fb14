package validator

import (
	"slices"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A restore also loses the retirements since its backup. The OP Stack's sync status had left such a chain out, and would fall
// to that chain's timestamps. So each validator keeps the chains that it has ever seen retired in its note of chains.
// The confirmation takes every validator's into the agreed log, where they set a floor, and the sync status says retry until they reach it.
// A reader may have been down then, so each validator also goes by its own note.

// lostRetirements lists the chains that any note has as retired, and a restored state has not.
func lostRetirements(state *safety.State, from []recollection) (ids []message.ChainID) {
	for i := range state.Network().Chains {
		c := state.Chain(i)
		noted := func(r recollection) bool { return slices.Contains(r.Note.of(state.Network()).Retired, c.ID()) }
		if !c.Retired() && slices.ContainsFunc(from, noted) {
			ids = append(ids, c.ID())
		}
	}
	return ids
}

// learnRetirements brings everRetired up to date, and reports whether a state had news. Only the goroutine that follows the log calls it.
func (v *Validator) learnRetirements(state *safety.State) (news bool) {
	var ids []message.ChainID
	if known := v.everRetired.Load(); known != nil {
		ids = slices.Clip(*known)
	} else {
		note, _ := recallChains(v.config, state.Network()) // noteChains warns if it cannot be read.
		ids = note.Retired
	}
	for i := range state.Network().Chains {
		if c := state.Chain(i); c.Retired() && !slices.Contains(ids, c.ID()) {
			ids, news = append(ids, c.ID()), true
		}
	}
	v.everRetired.Store(&ids)
	return news
}

// lostItsRetirement reports whether a chain was once retired, is so no longer, and would lower the sync status.
func lostItsRetirement(state *safety.State, c safety.Chain, everRetired []message.ChainID) bool {
	return slices.Contains(everRetired, c.ID()) && c.Below(state.LowestWithout(everRetired))
}
