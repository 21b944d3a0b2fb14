package api

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// TransactionReport is the result of belay_transaction.
type TransactionReport struct {
	ChainID message.ChainID `json:"chainID"`
	Hash    common.Hash     `json:"hash"`
	// Standing is that of Block, or unknown if no block was found.
	Standing Standing `json:"status"`
	// Block is what belay_block says of the block that holds the transaction. If the
	// chain's branch does not have the transaction, it is the last undone block that did.
	Block *BlockReport `json:"block,omitempty"`
	// Logs counts the transaction's logs. Each sends a message, or consumes one.
	Logs     hexutil.Uint64  `json:"logs"`
	Messages []MessageReport `json:"messages"`
	// Next is set if there are more messages. It is how many to skip, to get them.
	Next hexutil.Uint64 `json:"next,omitzero"`
	// Unsearched counts the undone blocks that might hold a transaction which was not
	// found: the nodes no longer serve them, or they are too many.
	Unsearched hexutil.Uint64 `json:"unsearched,omitzero"`
	// Incomplete is set if the transaction was not found, and may have been undone all the same: some undone blocks
	// are unsearched, or so old that Belay has forgotten them.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Role is what a transaction did with a message.
type Role string

// A log of the inbox consumes a message, and any other log sends one.
const (
	Sent     Role = "sent"
	Consumed Role = "consumed"
)

// MessageReport says where a message stands. A sent message stands as the transaction's block
// does. A consumed one stands as its source does, whatever has become of the transaction.
type MessageReport struct {
	// LogIndex is the place in its block of the transaction's own log.
	LogIndex hexutil.Uint64 `json:"logIndex"`
	Role     Role           `json:"role"`
	// Message is nil if the log is malformed.
	Message  *message.Message `json:"message,omitempty"`
	Standing Standing         `json:"status"`
	// Level, Waiting and Notice are as in a [BlockReport].
	Level   Level          `json:"level,omitzero"`
	Waiting *Wait          `json:"waiting,omitempty"`
	Notice  hexutil.Uint64 `json:"notice,omitzero"`
	// Reason is what a check gives, for a consumed message that is not valid.
	Reason Reason `json:"reason,omitzero"`
	// AccessList is what a relayer's transaction must declare, to consume a sent message that is live.
	AccessList []common.Hash `json:"accessList,omitempty"`
}

// UndonePage is the result of belay_undone: some of the transactions that a notice undid.
// They come chain by chain, in the notice's order, and from each chain's last replaced block down.
type UndonePage struct {
	// Forgery is the transaction that consumed a wrong message, if that caused
	// the notice and the nodes still serve its block. Only the first page has it.
	Forgery *Forgery      `json:"forgery,omitempty"`
	Blocks  []UndoneBlock `json:"blocks"`
	// Next is the cursor of the next page, or nil after the last.
	Next *UndoneCursor `json:"next,omitempty"`
	// Incomplete is set if the page lacks the transactions of some blocks, or a forgery that it should name.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Forgery names the log that made a block invalid, and its transaction.
type Forgery struct {
	ChainBlock
	Transaction common.Hash    `json:"transaction"`
	LogIndex    hexutil.Uint64 `json:"logIndex"`
}

// UndoneBlock lists a replaced block's transactions. A large block goes on in the next page.
type UndoneBlock struct {
	ChainBlock
	Transactions []common.Hash `json:"transactions"`
	// Unavailable counts the blocks, from this one down, that the nodes no longer serve.
	Unavailable hexutil.Uint64 `json:"unavailable,omitzero"`
}

// UndoneCursor is where a page begins. Pass it back unchanged, to any validator.
type UndoneCursor struct {
	ChainBlock
	Skip hexutil.Uint64 `json:"skip"`
}
