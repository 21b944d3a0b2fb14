package api

import "github.com/ethereum/go-ethereum/common/hexutil"

// TroubleAgent is the kind of trouble of a chain's agent. It costs only time.
const TroubleAgent TroubleKind = "agent"

// AgentStatus describes a chain's agent, as one validator sees it.
type AgentStatus struct {
	// Name is the agent's host and port.
	Name    string `json:"name"`
	Reached bool   `json:"reached"`
	// HeldBlocks counts the newest blocks, which the agent keeps from the batcher.
	HeldBlocks hexutil.Uint64 `json:"heldBlocks"`
	// Problems says what is wrong, in words for an operator. It is empty if all is well.
	Problems []string `json:"problems,omitempty"`
	AgentParts
}

// AgentParts describes the parts of an agent that act for a stock sequencer. A part that is off is nil.
// The counts begin at the agent's start.
type AgentParts struct {
	Obey   *AgentObey   `json:"obey,omitempty"`
	Filter *AgentFilter `json:"filter,omitempty"`
	Engine *AgentEngine `json:"engine,omitempty"`
}

// AgentObey describes an agent that replaces invalid blocks.
type AgentObey struct {
	DryRun bool `json:"dryRun"`
	// Rebuilds counts those that it made, or in a dry run would have.
	Rebuilds hexutil.Uint64 `json:"rebuilds"`
}

// AgentFilter describes an agent that is a pool's filter.
type AgentFilter struct {
	// Admitted and Refused count the pool's checks, by Belay's answer.
	Admitted hexutil.Uint64 `json:"admitted"`
	Refused  hexutil.Uint64 `json:"refused"`
	// Failsafe is what the pool was last told.
	Failsafe bool `json:"failsafe"`
	// Beside is set if the pool gets another filter's answers. Stricter then counts the checks that only Belay
	// refused, and Looser those that only Belay admitted.
	Beside   bool           `json:"beside"`
	Stricter hexutil.Uint64 `json:"stricter"`
	Looser   hexutil.Uint64 `json:"looser"`
}

// AgentEngine describes an agent that stands on the Engine API.
type AgentEngine struct {
	// Passed counts the blocks that were sealed with their messages, and Emptied those that lost them.
	Passed  hexutil.Uint64 `json:"passed"`
	Emptied hexutil.Uint64 `json:"emptied"`
	// Declared counts the blocks whose links it declared.
	Declared hexutil.Uint64 `json:"declared"`
}
