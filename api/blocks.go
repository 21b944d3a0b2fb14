package api

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// BlocksRequest asks for the stream of one chain's blocks at one level.
type BlocksRequest struct {
	ChainID  message.ChainID `json:"chainID"`
	MinLevel Level           `json:"minLevel"`
	// After is the cursor: the last block that the client has applied.
	After Block `json:"after"`
}

// BlockEventType says what a [BlockEvent] has the client do.
type BlockEventType string

// The types of event.
const (
	// Apply: add Block, whose parent is the cursor.
	Apply BlockEventType = "apply"
	// Undo: drop every block above To.
	Undo BlockEventType = "undo"
)

// BlockEvent is one step of a stream of blocks. A client that obeys them in order holds the chain's blocks at the level.
type BlockEvent struct {
	Type BlockEventType `json:"type"`
	// Block and ParentHash are set for [Apply].
	Block      Block       `json:"block,omitzero"`
	ParentHash common.Hash `json:"parentHash,omitzero"`
	// To and Notice are set for [Undo]. That notice replaced the blocks above To, or lowered their level.
	To     Block          `json:"to,omitzero"`
	Notice hexutil.Uint64 `json:"notice,omitzero"`
}

// Cursor returns the cursor of a client that has obeyed the event.
func (e BlockEvent) Cursor() Block {
	if e.Type == Undo {
		return e.To
	}
	return e.Block
}

// Follows reports whether the event can come next in the stream that a request asks for.
func (e BlockEvent) Follows(r BlocksRequest) bool {
	if e.Type == Undo {
		return e.To.Number < r.After.Number && e.Notice != 0 && r.MinLevel != Finalized
	}
	return e.Type == Apply && e.Block.Number == r.After.Number+1 && e.ParentHash == r.After.Hash
}

// MaxAwaitedBlocks is the most blocks in an [AwaitRequest].
const MaxAwaitedBlocks = 1024

// AwaitRequest asks which of some blocks of one chain have reached a level, or never will as they stand.
type AwaitRequest struct {
	ChainID  message.ChainID `json:"chainID"`
	MinLevel Level           `json:"minLevel"`
	Blocks   []Block         `json:"blocks"`
	// WaitMS asks the validator to wait up to that many milliseconds, 3,000 at most, for the first of them.
	WaitMS Milliseconds `json:"wait,omitzero"`
}

// Replaced is the standing of a block that no notice names, and whose number a different, finalized block has.
// Only a [BlockOutcome] has it.
const Replaced Standing = "replaced"

// BlockOutcome ends the wait for one block.
type BlockOutcome struct {
	Block Block `json:"block"`
	// Standing is [Live] if the block has reached the level. It is [Unknown] only if the block is older than the expiry window.
	Standing Standing `json:"status"`
	// Notice, unless zero, is the notice that undid it.
	Notice hexutil.Uint64 `json:"notice,omitzero"`
}
