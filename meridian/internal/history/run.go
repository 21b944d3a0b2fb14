package history

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Run describes a run. The runner writes it once.
type Run struct {
	Name string
	Seed int64
	// Start and Stop bound the workload's duration. The recovery period follows.
	Start, Stop         Time
	Chains              []Chain
	SettlementID        message.ChainID
	SettlementBlockTime Time
	SettlementNodes     Nodes
	// NodeLag is how far behind the workload keeps every replica.
	NodeLag Time
	// LinkDelay is one way, between the processes that are furthest apart.
	LinkDelay Time `json:",omitempty"`
	// AbandonAfter is the validators' abandon_after, or zero for never.
	AbandonAfter        Time
	ExpiryWindowSeconds uint64
	Validators          []Validator
	// ChecksPerSecond and MessagesPerSecond are the stated load, without bursts.
	ChecksPerSecond, MessagesPerSecond float64
	// Events is how many events the workload has, repeats included.
	Events int
	// Tick is how often an entry point submits the checks that have fallen due.
	Tick Time `json:",omitempty"`
	// ClockError bounds the difference between any two machines' clocks.
	ClockError Time
	// Limits is nil unless the validators' links are narrow, or their CPU is capped, until the run's end.
	Limits *Limits `json:",omitempty"`
}

// Limits says from when the validators are limited, and to how many Mbit/s, or zero if only their CPU is.
type Limits struct {
	From Time
	Mbit float64
}

// Chain describes one chain of a run.
type Chain struct {
	ID message.ChainID
	// BlockTime is also what the validators are configured with.
	BlockTime Time
	Nodes     Nodes
	// Derived says that its posted blocks are those that its nodes call safe.
	Derived bool `json:",omitempty"`
	// Anchor is final from the start, with all below it.
	Anchor api.Block
}

// Validator describes one validator of a run.
type Validator struct {
	Name  string // "validator-0" or "reader-0"
	Voter bool
}

// End marks the end of the recovery period. The runner writes it before it stops
// any process. A run without one was interrupted, and is not valid.
type End struct{ At Time }

// Event is one firing of a workload's event. The runner writes it when it is over.
type Event struct {
	// Do is the workload's word: "kill", "pause", "partition", "slow_link", "burst", "rollback"...
	Do string
	// Start is read before anything is done, and End after all is undone. The event
	// was surely in force from Applied to Lifted. For an instant, only Start is needed.
	// A node that comes back behind is restarted after Lifted, and has caught up by End.
	// A freeze, lag, lie, flood or flap has all four times, as a kill has.
	Start, Applied, Lifted, End Time
	// Node and Sides are resolved: never "leader", "follower" or "others".
	Node   string     `json:",omitempty"`
	Sides  [][]string `json:",omitempty"`
	OneWay bool       `json:",omitempty"`
	// Leader says that Node, or one on the first side, led the agreed log.
	Leader bool   `json:",omitempty"`
	Disk   string `json:",omitempty"`
	Chains []int  `json:",omitempty"`
	// Depth is the depth reached.
	Depth int `json:",omitempty"`
	// Sent says that the batcher had the blocks that a chain dropped.
	Sent bool `json:",omitempty"`
	// Behind is how many blocks lower a killed node came back.
	Behind int `json:",omitempty"`
	// How is a lie's "fork", "lower", "receipts" or "finality".
	How string `json:",omitempty"`
	// Factor and Of describe a burst of "checks" or "messages", or a flood with "checks", "reads"...
	Factor float64 `json:",omitempty"`
	Of     string  `json:",omitempty"`
	// Unplanned marks a fault that is not among the workload's events: a node that ended by
	// itself, or harm done from outside. If it was not expected either, TookEffect is false.
	Unplanned bool `json:",omitempty"`
	// TookEffect says that the effect was seen. Detail says how, or why not.
	TookEffect bool
	Detail     string `json:",omitempty"`
}

// Halt is a request to halt. Sent is its first attempt; Acked and Number are zero
// if no attempt was acknowledged.
type Halt struct {
	Sent, Acked Time
	Number      uint64
	Chain       int // NoChain for all
	// Route, unless nil, is all that it covers.
	Route *Route `json:",omitempty"`
}

// Resume is a request to lift the halt with that number, timed as a [Halt] is.
type Resume struct {
	Sent, Acked Time
	Number      uint64
}

// Usage is a sample of a process's resources. The runner samples every process, voters and readers among them.
type Usage struct {
	At   Time
	Node string
	// CPUSeconds counts from the process's start, so it falls at a restart.
	CPUSeconds float64
	// MemoryBytes is resident memory without mapped files.
	MemoryBytes uint64
}

// Intake is a sample of what a validator has taken in, in a run that narrows links or caps CPU.
type Intake struct {
	At   Time
	Node string
	// LinkBytes have reached it, of any kind. The others are its own counts, which fall at a restart.
	LinkBytes, ReceiptBytes float64
	// Logs were hashed, and NeededLogs are those of them that were a block's first hashing or its second.
	Logs, NeededLogs float64
}

// Floor is one timing of a bare notification, quorum write and push.
type Floor struct{ At, Took Time }

// Return is a killed validator's coming back: when its process was started, and when
// it first said valid for the newest block of every chain, or zero.
type Return struct {
	Node, Disk        string
	Started, Answered Time
	// AnsweredOldest is the same for the oldest unexpired blocks, in a run with an archive.
	AnsweredOldest Time `json:",omitzero"`
}

// MaxLag is how long after it was due a piece of load may be submitted, and
// still count as offered.
const MaxLag = Second

// Offered counts the load that the writing node submitted, accepted or not,
// since its last such record. Only load that was due between [Run.Start] and
// [Run.Stop], and submitted within [MaxLag], is counted.
type Offered struct {
	At Time
	// Checks are an entry point's, and Messages those that a chain's users asked to consume.
	Checks, Messages int
}
