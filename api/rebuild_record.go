package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/message"
)

// RebuildRecord is what a chain's agents have agreed about its latest rebuild. While it is open, each of them keeps
// the chain's programs as it says. No verdict rests on it, and no agent takes an order from it. Belay learns from it
// only that the chain stands still on purpose.
type RebuildRecord struct {
	// Version rises with each change. It is zero if the chain has never had a record.
	Version hexutil.Uint64 `json:"version"`
	Stage   RebuildStage   `json:"stage,omitempty"`
	// FirstReplaced and RebuildOn repeat Belay's order.
	FirstReplaced Block `json:"firstReplaced,omitzero"`
	RebuildOn     Block `json:"rebuildOn,omitzero"`
	// Replacement is the block that an agent has built on RebuildOn. The others adopt no other.
	Replacement Block `json:"replacement,omitzero"`
	// Kept, unless empty, says why FirstReplaced stays after all.
	Kept string `json:"kept,omitempty"`
	// OldHead is the highest that any agent has seen the old branch.
	OldHead hexutil.Uint64 `json:"oldHead,omitempty"`

	// Agents names those that take part, until each has seen [StageResuming]. Writer made the last change.
	Agents []string `json:"agents,omitempty"`
	Writer string   `json:"writer,omitempty"`

	// Sequencer names the agent whose sequencer is to run. With Elected, whichever the conductors lead for takes its place.
	// With Held, none is to run.
	Sequencer string `json:"sequencer,omitempty"`
	Elected   bool   `json:"elected,omitempty"`
	Held      bool   `json:"held,omitempty"`
	// Active names the one agent whose sequencer may make blocks now.
	Active string `json:"active,omitempty"`
	// LastSealed is where the last active sequencer stopped on the new branch. The next must have that block.
	LastSealed Block `json:"lastSealed,omitzero"`

	// Batcher is empty unless the agents have taken charge of it.
	Batcher BatcherState `json:"batcher,omitempty"`
	// BatcherStops rises whenever the wait for its batches must begin anew.
	BatcherStops hexutil.Uint64 `json:"batcherStops,omitempty"`
	// Unposted is set while a batch of the old branch could still land. No block is built on the first new one meanwhile.
	Unposted bool `json:"unposted,omitempty"`

	// Conductors is set while the agents have charge of them. LeftPaused names those that were paused before.
	Conductors bool     `json:"conductors,omitempty"`
	LeftPaused []string `json:"leftPaused,omitempty"`
}

// RebuildStage says how far a rebuild has come.
type RebuildStage string

// The stages, in order. A new order, or a batcher that has run again, sends a rebuild back to the first.
const (
	// StageStopping keeps the batcher and every sequencer stopped, until no batch can be on its way.
	StageStopping RebuildStage = "stopping"
	// StageReplacing has each node leave the block. All is still stopped.
	StageReplacing RebuildStage = "replacing"
	// StageRunning has one sequencer and the batcher run, until the first new block is posted, and the chain has passed
	// its old head.
	StageRunning RebuildStage = "running"
	// StageResuming gives the chain back to its conductors, and lasts until every agent has seen it.
	StageResuming RebuildStage = "resuming"
	// StageClosed leaves every program alone. If an operator has closed the record, it still shows what was stopped.
	StageClosed RebuildStage = "closed"
)

// RebuildStages lists them in order.
var RebuildStages = []RebuildStage{StageStopping, StageReplacing, StageRunning, StageResuming, StageClosed}

// BatcherState says what a batcher was doing before a rebuild.
type BatcherState string

// Only a batcher that is known to have been stopped is left so afterwards.
const (
	BatcherUnknown    BatcherState = "unknown"
	BatcherRan        BatcherState = "ran"
	BatcherWasStopped BatcherState = "stopped"
)

// KeptByOperator is the one value of [RebuildRecord.Kept] that no agent overrules.
const KeptByOperator = "an operator has cancelled the rebuild"

// The bounds of a [RebuildRecord].
const (
	MaxRebuildNames     = 32
	MaxRebuildTextBytes = 300
)

// Open reports whether agents enforce the record.
func (r RebuildRecord) Open() bool { return r.Stage != "" && r.Stage != StageClosed }

// Holding reports whether the chain and its batcher are kept stopped, as the block may yet be replaced.
func (r RebuildRecord) Holding() bool {
	return (r.Stage == StageStopping || r.Stage == StageReplacing) && r.Kept == ""
}

// AwaitsPosting reports whether the chain stands still until its first new block is posted.
func (r RebuildRecord) AwaitsPosting() bool { return r.Open() && r.Unposted && r.Kept == "" }

// Check fails if the record is malformed. Its texts are shown to operators, so they must be printable ASCII.
func (r RebuildRecord) Check() error {
	if !slices.Contains(RebuildStages, r.Stage) {
		return fmt.Errorf("the stage must be one of %v", RebuildStages)
	}
	if !slices.Contains([]BatcherState{"", BatcherUnknown, BatcherRan, BatcherWasStopped}, r.Batcher) {
		return errors.New("the batcher must be unknown, ran or stopped")
	}
	if max(len(r.Agents), len(r.LeftPaused)) > MaxRebuildNames {
		return fmt.Errorf("a list may have %d names at most", MaxRebuildNames)
	}
	unprintable := func(r rune) bool { return r < ' ' || r > '~' }
	for _, text := range slices.Concat(r.Agents, r.LeftPaused, []string{r.Kept, r.Writer, r.Sequencer, r.Active}) {
		if len(text) > MaxRebuildTextBytes || strings.ContainsFunc(text, unprintable) {
			return fmt.Errorf("each text must be printable ASCII, and have %d bytes at most", MaxRebuildTextBytes)
		}
	}
	return nil
}

// RebuildRecordChange is the parameter of belay_setRebuildRecord and of admin_setRebuildRecord.
type RebuildRecordChange struct {
	ChainID message.ChainID `json:"chainID"`
	// After is the version that the change was made from. It is refused if the record has another by then.
	After hexutil.Uint64 `json:"after"`
	// Record takes the whole record's place. Its version is above After.
	Record RebuildRecord `json:"record"`
	// Reason and By are an operator's.
	Reason string `json:"reason,omitempty"`
	By     string `json:"by,omitempty"`
}
