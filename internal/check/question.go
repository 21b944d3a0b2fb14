// Package check decides checks, and holds those that wait for a definite answer. It knows nothing of how they travel.
//
// [Evidence] has the rule: what may be said, given an agreed state and what the nodes have shown. It is passive.
// A [Checker] gathers that evidence, from the quorum and from the nodes, in an [Inquiry].
package check

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Question is a well-formed check, whichever method brought it.
type Question struct {
	// Claims is never empty.
	Claims    []message.Claim
	MinLevel  api.Level
	Executing api.Executing
	// Posted asks for the OP Stack's local-safe: each claim's own block must also be posted.
	Posted bool
	// Wait is how long the front door may hold the question. A backend ignores it.
	Wait time.Duration
	// NextLook is for [Backend.Await] to set. It is kept from one call to the next, for as long as the question is held.
	NextLook time.Time
	// Keyed is set if the client has a key, and so a claim to capacity that the public cannot take.
	Keyed bool
	// Account is the hash of the client's key, and zero if it has none.
	Account common.Hash
}
