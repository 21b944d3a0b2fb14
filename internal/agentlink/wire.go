// Package agentlink is how validators talk to a chain's agent: what is said, the validator's client, and the guard on
// the agent's listener.
//
// It is HTTP over TLS 1.3. The validator accepts only the public key in its configuration, and sends its token only then.
// Every path begins with the version and the chain's ID, so an agent cannot be taken for another chain's.
package agentlink

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// StatusPath serves a [Status], as JSON.
	StatusPath = "/status"
	// ReceiptsPath, followed by a block's hash, serves its receipts as a stream of package compact.
	ReceiptsPath = "/receipts/"
	// HeadsPath serves a stream with one byte for each new head. It names no block, as only a node's own reply counts.
	HeadsPath = "/heads"
)

func prefix(chain message.ChainID) string { return "/v1/" + chain.String() }

// Status is what an agent says of itself. It is true of a moment between the request and the reply.
type Status struct {
	// Head is what the agent's node last showed. It is nil until the node has answered.
	Head *api.Block `json:"head"`
	// Released is nil unless the batcher gets its blocks through this agent alone.
	Released *Released `json:"released"`
	// Receipts and Drafts are set if the agent serves those.
	Receipts bool `json:"receipts"`
	Drafts   bool `json:"drafts"`
	// HeldBlocks counts the blocks that the batcher may not have yet.
	HeldBlocks uint64 `json:"heldBlocks"`
	// Troubles say, in words, what needs an operator.
	Troubles []string       `json:"troubles"`
	Parts    api.AgentParts `json:"parts"`
}

// Released bounds the blocks that the batcher may ever have been given.
//
// The agent saves a height, but its file may be lost or old. Whatever an earlier process released was built before this
// one started. So a block counts as released unless it is both higher than all that the agent knows of, and later than its start.
// A validator adds a bound that needs no clock: see [Client.Check].
type Released struct {
	// Process is drawn at random at each start.
	Process uint64 `json:"process"`
	Height  uint64 `json:"height"`
	// Timestamp is the agent's start by its own clock, or that of the first head that it saw if that is later.
	Timestamp uint64 `json:"timestamp"`
	// UptimeSeconds lets the validator date the start by its own clock too, in case the agent's is slow.
	UptimeSeconds int64 `json:"uptimeSeconds"`
}

// Excludes reports whether a block, and so every block built on it, was never released. now is when the reply came.
func (r *Released) Excludes(number, timestamp uint64, now time.Time) bool {
	if r == nil {
		return false
	}
	started := uint64(max(0, now.Unix()-r.UptimeSeconds))
	return number > r.Height && timestamp > max(r.Timestamp, started)
}
