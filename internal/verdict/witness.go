package verdict

import (
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Admit applies the rules that need no source block. It returns the index of the
// claim's chain, or else why the message is wrong.
func Admit(state *safety.State, claim message.Claim, executing, timeout uint64) (chain int, wrong api.Reason) {
	chain, known := state.IndexOf(claim.ChainID)
	if !known {
		return 0, api.ReasonUnknownChain
	}
	switch err := message.CheckTime(claim.Timestamp, executing, timeout, state.Network().ExpiryWindowSeconds); {
	case errors.Is(err, message.ErrExpired):
		return 0, api.ReasonExpired
	case err != nil:
		return 0, api.ReasonBeforeSource
	}
	return chain, ""
}

// Witnessed reports whether a finding about a chain is confirmed by requests begun
// since a time. The witness of a block is its chain's head or, once the block is
// posted, settlement's. A final block needs none.
//
// Settlement outranks the chain, whose node may go on showing a block that a batch
// has displaced. So a log is absent from what is unposted only if settlement has no news either.
func (f Finding) Witnessed(state *safety.State, c safety.Chain, chain, settlement *watch.View, since time.Time) bool {
	posted, heard := f.Block.Number <= c.Posted(), !chain.Began.Before(since)
	switch {
	case f.Unbuilt > 0:
		// If the top is posted, the chain may be behind it, or astray from it. Nothing built astray is canonical.
		unbuilt := chain.Head().Number < f.Unbuilt && (posted || chain.Has(f.Block.Block))
		heard = heard && (unbuilt || posted && chain.Replaces(f.Block.Block))
	case f.Block.Level == api.Finalized || posted && SettlementWitnessed(state, settlement, since):
		return true
	default:
		heard = heard && chain.Has(f.Block.Block)
	}
	return heard && (f.Outcome == Found || SettlementRecorded(state, settlement, since))
}

// SettlementRecorded reports whether a state holds every batch that was on settlement at a time.
func SettlementRecorded(state *safety.State, settlement *watch.View, by time.Time) bool {
	head, _, revision := state.SettlementHeads()
	return settlement.Recorded(revision, by) || !settlement.Began.Before(by) && settlement.Head() == head
}

// SettlementWitnessed reports whether settlement's agreed head is confirmed by a request begun since a time.
func SettlementWitnessed(state *safety.State, settlement *watch.View, since time.Time) bool {
	head, _, _ := state.SettlementHeads()
	return !settlement.Began.Before(since) && settlement.Has(head)
}
