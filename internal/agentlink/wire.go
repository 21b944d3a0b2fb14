// Package agentlink is how validators talk to a chain's agent: what is said, the validator's client, and the guard on
// the agent's listener.
//
// It is HTTP over TLS 1.3. The validator accepts only the public key in its configuration, and sends its token only then.
// Every path begins with the version and the chain's ID, so an agent cannot be taken for another chain's.
package agentlink

import (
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
	// Receipts and Drafts are set if the agent serves those.
	Receipts bool `json:"receipts"`
	Drafts   bool `json:"drafts"`
	// HeldBlocks counts the blocks that the batcher may not have yet.
	HeldBlocks uint64 `json:"heldBlocks"`
	// Troubles say, in words, what needs an operator.
	Troubles []string       `json:"troubles"`
	Parts    api.AgentParts `json:"parts"`
}
