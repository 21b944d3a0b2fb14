package compare

import (
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/watch"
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

// Witnessed reports whether a finding about a chain is confirmed by a request begun
// since a time. The witness of a block is its chain's head or, once the block is
// posted, settlement's. A final block needs none.
func (f Finding) Witnessed(state *safety.State, c safety.Chain, chain, settlement *watch.View, since time.Time) bool {
	heard := !chain.Began.Before(since) && chain.Has(f.Block.Block)
	switch {
	case f.Unbuilt > 0 && f.Block.Number <= c.Posted():
		// The chain may be behind its settled head, or astray from it.
		return !chain.Began.Before(since) && chain.Head().Number < f.Unbuilt
	case f.Unbuilt > 0:
		return heard && chain.Head().Number < f.Unbuilt
	case f.Block.Level == api.Finalized || heard:
		return true
	}
	return f.Block.Number <= c.Posted() && SettlementWitnessed(state, settlement, since)
}

// SettlementWitnessed reports whether settlement's agreed head is confirmed by a request begun since a time.
func SettlementWitnessed(state *safety.State, settlement *watch.View, since time.Time) bool {
	head, _, _ := state.SettlementHeads()
	return !settlement.Began.Before(since) && settlement.Has(head)
}
