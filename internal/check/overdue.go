package check

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// A chain is overdue if its newest agreed timestamp is too old for an answer. It may be dead, or be building its way
// back after a deep rollback. No validator can then vouch for its unposted blocks, or for any that depend on them, and
// in a dense network that is nearly every check.
//
// Such a check gets retry, for [api.ReasonUnconfirmed], as it would in any case. But no node is polled for it, and it
// is held though its client would rather ask another validator. So the doubt multiplies no work.
// See journal/checks-in-a-burst.md.

// These stand for [api.ReasonUnconfirmed] while a check is being decided. The log is found, or else it is absent.
const foundOverdue, absentOverdue api.Reason = "found-overdue", "absent-overdue"

func isOverdue(state *safety.State, readings verdict.Readings, i int, at time.Time) bool {
	return readings.Nodes(i).Overdue(state.Chain(i), at)
}

// timelyCut returns the blocks for which some validator may be able to vouch.
func timelyCut(state *safety.State, readings verdict.Readings, at time.Time) safety.Cut {
	observed := allObserved(state)
	for i := range observed {
		if isOverdue(state, readings, i, at) {
			observed[i].Through = state.Chain(i).Firm()
		}
	}
	return state.Vouch(observed)
}

// nobodyVouches reports whether the agreed state alone keeps every validator from vouching for a live block.
func (e *Evidence) nobodyVouches(b *match.Hit) bool {
	return b.Level < api.CrossSafe && b.Block.Number > e.support().timely()[b.Chain] && !e.support().covers(b)
}

// nobodyConfirms is the same for an absence on chain i, which only that chain's nodes could bear out.
func (e *Evidence) nobodyConfirms(i int, absence *verdict.Finding) bool {
	needsNodes := !absence.Abandoned && absence.Block.Number > e.State.Chain(i).Posted()
	return needsNodes && !e.mustAskFirst() && isOverdue(e.State, e.Readings, i, e.Arrived)
}
