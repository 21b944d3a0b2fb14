package record

import (
	"fmt"
	"time"
)

// Node is one of a chain's nodes. The first is the sequencer's own, and the others are replicas.
type Node struct {
	Chain ChainID
	Index int
}

// String names the node for a reader of findings.
func (n Node) String() string { return fmt.Sprintf("node %d of %d", n.Index, n.Chain) }

// Setup is what the validators are told of a chain's nodes.
type Setup struct {
	Nodes     int
	Marked    bool          // the first node is marked as the sequencer's own
	BlockTime time.Duration // zero for none, so that no node counts as frozen
}

// Setups gives each chain another arrangement, so that every scene tries them all.
// The block time is far above the true one, so that a busy machine freezes no node.
var Setups = map[ChainID]Setup{
	Settlement: {Nodes: 3, BlockTime: 2 * time.Second},
	901:        {Nodes: 3, Marked: true, BlockTime: 2 * time.Second},
	902:        {Nodes: 3},
	903:        {Nodes: 1, Marked: true},
	904:        {Nodes: 1},
}

// Nodes lists the chain's nodes.
func (c ChainID) Nodes() (all []Node) {
	for i := range Setups[c].Nodes {
		all = append(all, Node{c, i})
	}
	return all
}

// Agree is how many of the chain's nodes must concur.
func (c ChainID) Agree() int { return Setups[c].Nodes/2 + 1 }

// AllNodes lists the nodes of settlement and of every rollup.
func AllNodes() (all []Node) {
	for id := Settlement; id <= LastChain; id++ {
		all = append(all, id.Nodes()...)
	}
	return all
}
