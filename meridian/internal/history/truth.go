package history

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// Block is a block's contents. A chain writes it before it publishes or posts
// the block, and also for the anchor and all below it. Repeats do no harm.
type Block struct {
	Chain     int
	Number    uint64
	Hash      common.Hash
	Parent    common.Hash
	Timestamp uint64
	// Logs has a tag for every log, by log index. A log that no message will ever
	// name may have the tag zero, which takes almost no room.
	Logs []Tag
	// Consumed lists the block's ExecutingMessage logs, in order.
	Consumed []Consumed
}

// Consumed says that the log at index At consumes a message.
type Consumed struct {
	At uint32
	Message
}

// Move says why a chain's head changed.
type Move string

// The moves of a head.
const (
	// Publish: a new block, or the head found on disk after a restart.
	Publish Move = "publish"
	// Rollback: the chain dropped blocks of its own accord.
	Rollback Move = "rollback"
	// Obey: the chain rewound because it was told to.
	Obey Move = "obey"
	// Switch: the chain moved to other blocks that it had posted.
	Switch Move = "switch"
	// Flap: the chain moved straight to a sibling of its newest block, or back.
	Flap Move = "flap"
)

// Head says that a chain has published a new head. That is the truth, whatever its nodes show
// Belay: a node that comes back behind writes a [View] for each old block, but no Head. The chain reads At, and writes
// the record, while it holds the lock that its RPC takes: no request sees the
// new head before At, nor the old one after.
type Head struct {
	At    Time
	Chain int
	Block api.Block
	Move  Move
}

// Settlement says that settlement's RPC serves a new head, and is timed as a
// [Head] is. Every block from the first gets one. A rewind names a known block
// again, and needs neither Parent nor Batches. Records with the same At are one step.
type Settlement struct {
	At      Time
	Block   api.Block
	Parent  common.Hash
	Batches []Batch `json:",omitempty"`
	// Finalized is the number of the finalized block from At on.
	Finalized uint64
}

// Batch is a BatchPosted log, or a derived chain's batch, which has no log.
type Batch struct {
	Chain       int
	FirstNumber uint64
	Parent      common.Hash
	Hashes      []common.Hash
}

// Told says that a chain's sequencer received a notice, or a rebuild that names
// it, whether or not it obeyed. Repeats do no harm.
type Told struct {
	At     Time
	Chain  int
	Notice uint64
}

// Seal says that a sequencer sealed a block that consumes messages. It is written
// before the block is published.
type Seal struct {
	At    Time
	Chain int
	Hash  common.Hash
	// Looked is when the sequencer last made sure, just before sealing, that it held
	// a recent enough "not halted". It differs from At by much only across a pause.
	Looked Time
}
