// Package record is what an audit writes down: what the chains did, what
// was broken, and what every client sent and got back. One process writes
// all of it, so there is one clock.
package record

import (
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Time is the time since the audit began.
type Time = time.Duration

// Never is later than anything recorded, and safe to add a duration to.
const Never Time = math.MaxInt64 / 2

// ChainID names a chain. The rollups follow Settlement, without gaps.
type ChainID uint64

// The audited network.
const (
	Settlement   ChainID = 900
	FirstChain   ChainID = 901
	LastChain    ChainID = 904
	MaxBlockLogs         = 1000          // as the validators are configured
	ExpiryWindow         = 7 * 24 * 3600 // seconds; Belay's default
)

// Chains lists the rollups.
var Chains = []ChainID{901, 902, 903, 904}

// Configured tells whether the validators know of the rollup.
func (c ChainID) Configured() bool { return FirstChain <= c && c <= LastChain }

// Message is an identifier with its payload hash.
type Message struct {
	Chain               ChainID
	Origin              common.Address
	Number, Index, Time uint64
	Payload             common.Hash
}

// Log is one log of a block.
type Log struct {
	Origin   common.Address
	Payload  common.Hash
	Consumes *Message
	From     common.Hash // the block that the sequencer drew Consumes from
}

// Batch is a BatchPosted log.
type Batch struct {
	Chain  ChainID
	Parent common.Hash
	Blocks []common.Hash
}

// Block is a block of a rollup or of settlement.
type Block struct {
	Chain        ChainID
	Number, Time uint64
	Hash, Parent common.Hash
	Logs         []Log
	Batches      []Batch
	Unserved     bool // a batch names it, but no node has it
}

// Message names the block's log i.
func (b *Block) Message(i int) Message {
	return Message{b.Chain, b.Logs[i].Origin, b.Number, uint64(i), b.Time, b.Logs[i].Payload}
}

// Holds tells whether m names a log of this block exactly.
func (b *Block) Holds(m Message) bool {
	return m.Index < uint64(len(b.Logs)) && b.Message(int(m.Index)) == m
}

// Moment is one atomic change of the chains, or of what their nodes show.
type Moment struct {
	At      Time
	Built   []Block // parents first; not all are published at once
	Heads   map[ChainID]common.Hash
	Final   common.Hash          // settlement's finalized block
	Obeying bool                 // a chain does as it was told
	Shown   map[Node]common.Hash // the head of each node that is not dead

	Abandoned []ChainID   // their unposted blocks count as rolled back
	Voided    common.Hash // an operator is about to void it
	Contest   Contest
}

// Contest is a published block, and a forged rival that was posted in its place. Belay may roll
// the first back, or find the forgery before that and skip the batch. Only the notices tell which.
type Contest struct {
	Published common.Hash
	Rivals    [2]common.Hash // the first is forged
	Lost      bool           // the published block was rolled back; the rules fill this in
}
