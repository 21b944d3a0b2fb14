package api

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// Announcement is a sequencer's word that it has dropped its blocks from First to Last.
type Announcement struct {
	First, Last Block
	// Number is higher than that of the chain's earlier announcements, so that a late copy of one does nothing.
	Number uint64
	// Unsent says that none of the blocks was given to the batcher, or will be.
	Unsent bool
}

// AnnounceOptions is the last parameter of belay_announceRewind. Its fields are those of an [Announcement].
type AnnounceOptions struct {
	Number *hexutil.Uint64 `json:"number"`
	Unsent bool            `json:"unsent,omitempty"`
}

// Params returns the parameters of belay_announceRewind.
func (a Announcement) Params(chain message.ChainID) []any {
	return []any{chain, a.First, a.Last, AnnounceOptions{Number: new(hexutil.Uint64(a.Number)), Unsent: a.Unsent}}
}

// AnnounceReply says what came of an [Announcement].
type AnnounceReply struct {
	Outcome AnnounceOutcome `json:"outcome"`
	// Notice is the number of the notice that replaced the blocks, if one did.
	Notice hexutil.Uint64 `json:"notice,omitempty"`
	// LastAnnouncement is the highest number that the chain has used.
	LastAnnouncement hexutil.Uint64 `json:"lastAnnouncement"`
}

// AnnounceOutcome is what became of the blocks that an [Announcement] names.
type AnnounceOutcome string

// The outcomes.
const (
	// OutcomeRolledBack: those of the blocks that were not posted have fallen.
	OutcomeRolledBack AnnounceOutcome = "rolled-back"
	// OutcomePosted: the blocks stand, because they are posted.
	OutcomePosted AnnounceOutcome = "posted"
	// OutcomeBuiltUpon: the blocks stand, because the chain has built on them.
	OutcomeBuiltUpon AnnounceOutcome = "built-upon"
	// OutcomePassed: the call did nothing, because the chain had already used that number or a higher one.
	OutcomePassed AnnounceOutcome = "passed"
)
