package api

import (
	"encoding/json"
	"errors"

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
	// found. They are not recorded, and the nodes no longer serve them, or they are too many.
	Unsearched hexutil.Uint64 `json:"unsearched,omitzero"`
	// UnsearchedChains lists the chains on which the sent messages may have deliveries that are not given.
	UnsearchedChains []message.ChainID `json:"unsearchedChains,omitempty"`
	// Incomplete is set if the report lacks something. A live transaction may lack deliveries. An undone one lacks its
	// messages. One that was not found may have been undone all the same.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Settles reports whether a wait for a level is over: the transaction has reached it, or has been undone.
func (r TransactionReport) Settles(level Level) bool {
	reached := r.Standing == Live && r.Block != nil && r.Block.Level >= max(level, LocalUnsafe)
	return reached || r.Standing == RolledBack || r.Standing == InvalidBlock
}

// TransactionOptions is the last parameter of belay_transaction.
type TransactionOptions struct {
	// Skip is how many messages to leave out.
	Skip hexutil.Uint64 `json:"skip,omitzero"`
	// WaitMS asks the validator to wait up to that many milliseconds for the transaction to reach MinLevel, or to be
	// undone. With no MinLevel, any level will do.
	WaitMS   Milliseconds `json:"wait,omitzero"`
	MinLevel Level        `json:"minLevel,omitzero"`
}

// Milliseconds is a span of time. In JSON it is a number, and is also read from a quantity in 0x-hex.
type Milliseconds uint64

// UnmarshalJSON implements [json.Unmarshaler].
func (ms *Milliseconds) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, (*uint64)(ms)) != nil && json.Unmarshal(text, (*hexutil.Uint64)(ms)) != nil {
		return errors.New("give a whole number of milliseconds")
	}
	return nil
}

// Delivery is a transaction that consumed a message, in a block that still stands.
type Delivery struct {
	ChainID     message.ChainID `json:"chainID"`
	Transaction common.Hash     `json:"transaction"`
	Block       Block           `json:"block"`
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
	// Message is nil if the log is malformed, or is of a large block that the nodes have dropped.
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
	// Deliveries is nil for a consumed message, and empty for one that was sent and is undone, or has not been delivered.
	Deliveries []Delivery `json:"deliveries,omitzero"`
}

// UndonePage is the result of belay_undone: some of the transactions that a notice undid.
// They come chain by chain, in the notice's order, and from each chain's last replaced block down.
type UndonePage struct {
	// Forgery is the transaction that consumed a wrong message, if that caused
	// the notice and its block is known. Only the first page has it.
	Forgery *Forgery      `json:"forgery,omitempty"`
	Blocks  []UndoneBlock `json:"blocks"`
	// Next is the cursor of the next page, or nil after the last.
	Next *UndoneCursor `json:"next,omitempty"`
	// Incomplete is set if the page lacks the transactions of some blocks, or a forgery that it should name. It is also set
	// if the page may list one that stands, in posted blocks that could not be read.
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
	// Unavailable counts the blocks, from this one down, that are neither recorded nor served by the nodes.
	Unavailable hexutil.Uint64 `json:"unavailable,omitzero"`
}

// UndoneCursor is where a page begins. Pass it back unchanged, to any validator.
type UndoneCursor struct {
	ChainBlock
	Skip hexutil.Uint64 `json:"skip"`
}
