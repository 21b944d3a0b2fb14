package api

import (
	"time"

	"github.com/meridian-network/belay/message"
)

// Incident is the result of belay_incident: one cascade from its first doubt until the chains have rebuilt. Its notices
// are agreed. All else is what one validator saw, by its own clock, and is only for people.
type Incident struct {
	// Notices are those that are kept with the same block at fault, in order.
	Notices   []Notice `json:"notices"`
	Validator string   `json:"validator"`
	// Doubt is nil if the first notice came with no earlier sign, or that has been lost.
	Doubt *IncidentDoubt `json:"doubt,omitempty"`
	// NoticedAt is when the validator applied the first notice. It is zero if that has been lost.
	NoticedAt time.Time `json:"noticedAt,omitzero"`
	// Waits are the troubles of the chain at fault, of settlement and of the validators, between those two times.
	Waits    []IncidentWait    `json:"waits"`
	Rebuilds []IncidentRebuild `json:"rebuilds"`
	// Lost names the parts that may be incomplete: the validator was away, has started since, or has forgotten them.
	Lost []IncidentPart `json:"lost,omitempty"`
}

// IncidentPart names a part of an [Incident] that is only in a validator's memory.
type IncidentPart string

// The parts.
const (
	PartDoubt    IncidentPart = "doubt"
	PartWaits    IncidentPart = "waits"
	PartRebuilds IncidentPart = "rebuilds"
)

// IncidentDoubt is the first sign of a cascade.
type IncidentDoubt struct {
	At   time.Time `json:"at"`
	Sign DoubtSign `json:"sign"`
}

// DoubtSign says what a validator saw.
type DoubtSign string

// The signs.
const (
	// SignNodes: the nodes had left the block at fault.
	SignNodes DoubtSign = "nodes-left"
	// SignRecord: an announcement, or a batch that differs, had been agreed.
	SignRecord DoubtSign = "recorded"
	// SignUnmatched: the block at fault was the next to become cross-unsafe, and did not.
	SignUnmatched DoubtSign = "unmatched"
)

// IncidentWait is a [Trouble], and how long it lasted. Both times are right to a second.
type IncidentWait struct {
	Kind    TroubleKind     `json:"kind"`
	ChainID message.ChainID `json:"chainID,omitzero"`
	Text    string          `json:"text"`
	Since   time.Time       `json:"since"`
	// Until is zero while it lasts.
	Until time.Time `json:"until,omitzero"`
}

// IncidentRebuild says when a chain that lost blocks had a new one in their place, and when that was cross-unsafe.
// Each time is zero until then, or if it has been lost.
type IncidentRebuild struct {
	ChainID       message.ChainID `json:"chainID"`
	RebuildOn     Block           `json:"rebuildOn"`
	RebuiltAt     time.Time       `json:"rebuiltAt,omitzero"`
	CrossUnsafeAt time.Time       `json:"crossUnsafeAt,omitzero"`
}
