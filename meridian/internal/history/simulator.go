package history

import "github.com/meridian-network/belay/api"

// SharedProcess is the name in a [Usage] of the process in which the chains, settlement and their replicas run.
const SharedProcess = "chains"

// SharedEntries is the same for the process in which the entry points of a heavy load run.
const SharedEntries = "entries"

// Duty is something that the simulator should do on time.
type Duty string

// The duties.
const (
	// DutyChecks is to submit each check when it is due.
	DutyChecks Duty = "checks"
	// DutyBlocks is to have built each block when it is due. Time spent waiting for Belay does not count.
	DutyBlocks Duty = "blocks"
	// DutyRebuilds is the same for the first block after a rewind.
	DutyRebuilds Duty = "rebuilds"
	// DutyNodes is for a process with nodes to be ready to answer at any moment.
	DutyNodes Duty = "nodes"
)

// Lateness says how late the simulator was at a duty, between two moments.
type Lateness struct {
	From, To Time
	Node     string
	Duty     Duty
	// Counts has how often it was late by each span. Spans are rounded up, and zero is on time.
	Counts map[Time]int64
}

// Pushing is the CPU that a node's process spent on pushing receipts to agents, between two moments.
type Pushing struct {
	From, To   Time
	Node       string
	CPUSeconds float64
	// Began has the part of that which went on the pushes that began then, by when each did, to a tenth of a second.
	Began map[Time]float64 `json:",omitempty"`
}

// Rebuilt says that go-ethereum made a block again after the run.
type Rebuilt struct {
	Node  string
	Block api.Block
	// Mismatch is empty if all was the same.
	Mismatch string `json:",omitempty"`
}

func (*Lateness) kind() kind { return kindLateness }
func (*Pushing) kind() kind  { return kindPushing }
func (*Rebuilt) kind() kind  { return kindRebuilt }
