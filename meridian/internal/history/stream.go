package history

import "github.com/meridian-network/belay/api"

// BlockEvents is a reply to belay_blocks, even an empty one, or what a follower has handled since its last record.
type BlockEvents struct {
	// Validator is -1 for a follower, whose client turns from one to another. Its Sent is when it began.
	Validator      int
	Sent, Received Time
	Request        api.BlocksRequest
	Events         []api.BlockEvent
	// Refusal is the error with which a follower ended, if it did.
	Refusal string
}

func (*BlockEvents) kind() kind { return kindBlockEvents }
