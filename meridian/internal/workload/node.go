package workload

import (
	"fmt"
	"strconv"
	"strings"
)

// Node names a process of a run, such as "chain-3", or stands for one until an event fires.
type Node string

// The names that carry no number.
const (
	SettlementNode Node = "settlement"
	// Leader and Follower are voters, resolved when an event fires.
	Leader   Node = "leader"
	Follower Node = "follower"
	// Others is every node on no other side of a partition.
	Others Node = "others"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleVoter      Role = "validator"
	RoleReader     Role = "reader"
	RoleChain      Role = "chain"
	RoleEntry      Role = "entry"
	RoleSettlement Role = "settlement"
)

// Node returns the name of the role's node with that index.
func (r Role) Node(index int) Node {
	return Node(fmt.Sprintf("%s-%d", r, index))
}

// Role returns the part of the name before its number.
func (n Node) Role() Role {
	role, _, _ := strings.Cut(string(n), "-")
	return Role(role)
}

// Index returns the node's number among those of its role, or 0 if it has none.
func (n Node) Index() int {
	_, digits, _ := strings.Cut(string(n), "-")
	index, _ := strconv.Atoi(digits)
	return index
}

// IsValidator reports whether the node is a voter or a reader, or stands for one.
func (n Node) IsValidator() bool {
	return n.Role() == RoleVoter || n.Role() == RoleReader || n == Leader || n == Follower
}

// Nodes returns every node: settlement, the chains, the validators, then the entry points.
func (w *Workload) Nodes() []Node {
	nodes := append([]Node{SettlementNode}, w.ChainNodes()...)
	return append(append(nodes, w.Validators()...), w.EntryNodes()...)
}

// Validators returns the voters, then the readers.
func (w *Workload) Validators() []Node {
	return append(RoleVoter.first(w.Cluster.Voters), RoleReader.first(w.Cluster.Readers)...)
}

// ChainNodes returns the chains' nodes in order.
func (w *Workload) ChainNodes() []Node { return RoleChain.first(w.Network.Chains) }

// EntryNodes returns the entry points in order.
func (w *Workload) EntryNodes() []Node { return RoleEntry.first(w.Cluster.EntryPoints) }

func (r Role) first(count int) []Node {
	var nodes []Node
	for i := range count {
		nodes = append(nodes, r.Node(i))
	}
	return nodes
}
