package history

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// Nodes describes the nodes through which every validator follows a chain, or settlement.
// The zero value means one node, "chain-N" or "settlement", which is not marked as a sequencer's.
type Nodes struct {
	// Names are as in a workload: "chain-2", "chain-2-replica-0"...
	Names []string `json:",omitempty"`
	// Sequencer is the one that the validators' configuration marks as the sequencer's own, if any.
	Sequencer string `json:",omitempty"`
	// Agree is how many must concur. Zero means a majority.
	Agree int `json:",omitempty"`
}

// View says that a node shows Belay a new head, true or not. Every node of a chain or of
// settlement writes one for the first head that it serves after each start, and one whenever
// the head that it shows Belay changes: for a new block, a rewind, a step of catching up, and
// as a freeze, lag or lie begins, moves or ends. A frozen node writes none while it is frozen.
//
// It is timed as a [Head] is: no request sees the new head before At, nor the old one after.
// Until its first View, "chain-N" or "settlement" is taken to show each [Head] or [Settlement].
type View struct {
	At    Time
	Node  string
	Block api.Block
}

// Safe is a [View] of the block that a derived chain's node calls safe.
type Safe View

// MadeUp is a block of a lying node's fork, which the chain never built. The node writes it
// before it shows the block. It needs no Consumed, and repeats do no harm.
type MadeUp Block

// Announce is a call of belay_announceRewind. The sequencer writes it twice: after the [Head]
// of the rewind and before its first attempt, with Acked zero, and again once a validator has
// acknowledged it, with the same Sent.
type Announce struct {
	Sent, Acked Time
	Chain       int
	First, Last api.Block
	Unsent      bool `json:",omitempty"`
	// Reply comes with Acked.
	Reply api.AnnounceReply `json:",omitzero"`
}

// Declare is a call of belay_declareLinks. It is written twice, as an [Announce] is, but has Links only the first time.
type Declare struct {
	Sent, Acked Time
	Block       Link
	NextNotice  uint64
	Links       []Link
}

// Link names a block of a chain.
type Link struct {
	Chain int
	Hash  common.Hash
}

// Abandon is a call of admin_abandonChain, timed as a [Halt] is. The runner writes it when it
// has the notice's number, or has given up. An abandon by [Run.AbandonAfter] leaves only its notice.
type Abandon struct {
	Sent, Acked Time
	Chain       int
	Notice      uint64
	// Force says that it was forced. The call of admin_readmitChain that ended it is timed likewise.
	Force                     bool `json:",omitempty"`
	ReadmitSent, ReadmitAcked Time `json:",omitempty"`
}

// Void is one attempt at admin_voidBlock. Acked and Notice are zero if it failed, though it may have taken effect.
type Void struct {
	Sent, Acked Time
	Chain       int
	Block       api.Block
	Notice      uint64
}
