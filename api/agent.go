package api

import "github.com/ethereum/go-ethereum/common/hexutil"

// TroubleAgent is the kind of trouble of a chain's agent. It costs only time.
const TroubleAgent TroubleKind = "agent"

// AgentStatus describes a chain's agent, as one validator sees it.
type AgentStatus struct {
	// Name is the agent's host and port.
	Name    string `json:"name"`
	Reached bool   `json:"reached"`
	// SaysUnsent is set if the validator would take the agent's word that dropped blocks were never sent.
	SaysUnsent bool `json:"saysUnsent"`
	// HeldBlocks counts the newest blocks, which the agent keeps from the batcher.
	HeldBlocks hexutil.Uint64 `json:"heldBlocks"`
	// Problems says what is wrong, in words for an operator. It is empty if all is well.
	Problems []string `json:"problems,omitempty"`
}
