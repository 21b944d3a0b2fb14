package api

import "github.com/ethereum/go-ethereum/common/hexutil"

// Source says how well one validator can follow a chain, or settlement.
type Source struct {
	// Silent is set if fewer than Agree of the nodes are heard.
	Silent bool           `json:"silent"`
	Agree  hexutil.Uint64 `json:"agree"`
	Nodes  []NodeStatus   `json:"nodes,omitempty"`
	// Agent is nil if the chain has none.
	Agent *AgentStatus `json:"agent,omitempty"`
	// Problems lists whatever keeps Belay from following it. It is empty only if all is well.
	Problems []Problem `json:"problems,omitempty"`
}

// Healthy counts the nodes that are.
func (s Source) Healthy() (n int) {
	for _, node := range s.Nodes {
		if node.State == NodeHealthy {
			n++
		}
	}
	return n
}

// NodeStatus describes one of a chain's nodes, as one validator sees it.
type NodeStatus struct {
	// Name is the node's host and port. The rest of its URL may hold a secret.
	Name      string    `json:"name"`
	Sequencer bool      `json:"sequencer,omitempty"`
	State     NodeState `json:"state"`
	// Cause, if set, says more closely why it is unreachable or dissenting.
	Cause NodeCause `json:"cause,omitempty"`
	// Head is the last that it showed, or nil.
	Head *Block `json:"head"`
	// LagBlocks is how far that is below the chain's agreed head.
	LagBlocks hexutil.Uint64 `json:"lagBlocks"`
	// Replacement is set while the chain owes a rebuild, if the node has another block in the place of its first.
	// A node that has a rival of the block to rebuild on has none.
	Replacement *Block `json:"replacement,omitempty"`
}

// NodeState sums up a node.
type NodeState string

// The states of a node.
const (
	NodeHealthy NodeState = "healthy"
	// NodeBehind: it lacks a block that the others showed over a second ago.
	NodeBehind NodeState = "behind"
	// NodeFrozen: it answers, but its head has not changed for four block times.
	NodeFrozen      NodeState = "frozen"
	NodeUnreachable NodeState = "unreachable"
	// NodeDissenting: for over a second it has shown another branch than the agreed one, or it has served false data.
	NodeDissenting NodeState = "dissenting"
)

// NodeStates lists the states of a node.
var NodeStates = [...]NodeState{NodeHealthy, NodeBehind, NodeFrozen, NodeUnreachable, NodeDissenting}

// Problem is something that keeps Belay from following a chain.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// Detail says what is wrong, in a sentence for an operator.
	Detail string `json:"detail"`
	// Block is the block at fault, if one is.
	Block *Block `json:"block,omitempty"`
	// Denied says that every node has answered that it lacks Block. Only the validator's own diagnosis has it.
	Denied bool `json:"-"`
}

// ProblemKind is a short, fixed name for a problem. It is also a label of the metric belay_chain_problem.
type ProblemKind string

// The kinds of problem.
const (
	// ProblemSilent: too few of its nodes are heard.
	ProblemSilent ProblemKind = "silent"
	// ProblemNoAgreement: enough nodes are heard, but too few of them hold the agreed head.
	ProblemNoAgreement ProblemKind = "no-agreement"
	// ProblemUnrecordable: the nodes agree on blocks that Belay cannot record.
	ProblemUnrecordable ProblemKind = "unrecordable"
	// ProblemUnreadable: no node serves a block's receipts.
	ProblemUnreadable ProblemKind = "unreadable"
	// ProblemOversize: a block has more logs than the configured limit, and stays local-unsafe.
	ProblemOversize ProblemKind = "oversize"
	// ProblemBacklog: the chain has posted so many blocks that cannot be read that its later batches must wait.
	ProblemBacklog ProblemKind = "backlog"
	// ProblemUnknownSource: a block from before a restore consumes from a chain that the cluster may have lost.
	ProblemUnknownSource ProblemKind = "unknown-source"
	// ProblemAwaitsHashing: a block is not finalized, as no second validator has been able to hash it alike.
	ProblemAwaitsHashing ProblemKind = "awaits-hashing"
	// ProblemAwaitsDisk: a block is not finalized, as neither a validator's disk nor the archive has its logs.
	ProblemAwaitsDisk ProblemKind = "awaits-disk"
	// ProblemAwaitsSettlement: settlement has yet to show whether a block is posted, or displaced.
	ProblemAwaitsSettlement ProblemKind = "awaits-settlement"
	// ProblemAwaitsNextBlock: a notice waits for a new block, as a sign that nodes have not frozen.
	ProblemAwaitsNextBlock ProblemKind = "awaits-next-block"
	// ProblemInDoubt: the nodes show something that may be a rollback, and is no proof of one.
	ProblemInDoubt ProblemKind = "in-doubt"
	// ProblemUnreadRival: a batch differs from the published blocks, and no node serves the header that would prove it.
	ProblemUnreadRival ProblemKind = "unread-rival"
	// ProblemNoSafeHead: too few of a derived chain's nodes say which of its blocks are safe.
	ProblemNoSafeHead ProblemKind = "no-safe-head"
	// ProblemNoActivation: a derived chain's nodes do not bear out the time from which its logs are messages.
	ProblemNoActivation ProblemKind = "no-activation"
	// ProblemSafeInvalid: a derived chain's nodes call a block safe that is invalid.
	ProblemSafeInvalid ProblemKind = "safe-invalid"
)

// ProblemKinds lists the kinds of problem.
var ProblemKinds = [...]ProblemKind{
	ProblemSilent, ProblemNoAgreement, ProblemUnrecordable, ProblemUnreadable, ProblemOversize, ProblemBacklog,
	ProblemAwaitsSettlement, ProblemInDoubt, ProblemUnreadRival, ProblemNoSafeHead, ProblemSafeInvalid,
	ProblemNoActivation,
	ProblemAwaitsNextBlock,
	ProblemUnknownSource,
	ProblemAwaitsHashing,
	ProblemAwaitsDisk,
}

// NodeCause is why a node is not healthy, where its state does not say.
type NodeCause string

// The causes.
const (
	// NodeServedFalseData: it has served data that does not match its hash.
	NodeServedFalseData NodeCause = "false-data"
	// NodeHasUnknownField: it answers, but its headers cannot be verified, as after a fork.
	NodeHasUnknownField NodeCause = "unknown-header-field"
)
