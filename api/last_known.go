package api

import "time"

// LastKnown is the result of belay_lastKnown: what one validator can tell an operator without a quorum.
// It promises nothing, and no program should act on it.
type LastKnown struct {
	// Stale is always set, so that the result cannot pass for a confirmed one.
	Stale bool `json:"stale"`
	// AsOf is when a quorum last answered the validator. It is zero if it has no state to show,
	// as after a start on an empty folder. Status then has only a diagnosis.
	AsOf time.Time `json:"asOf,omitzero"`
	// Status has the heads that were agreed then. Its nodes and its diagnosis are as the validator sees them now.
	// But if it has had no quorum since it started, the nodes too are as they were then.
	Status Status `json:"status"`
	// Halts has every halt there had been, and Notices the last few notices.
	Halts   []Halt   `json:"halts"`
	Notices []Notice `json:"notices"`
}
