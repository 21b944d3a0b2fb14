package workload

import (
	"fmt"
	"slices"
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
	RoleReplica    Role = "replica"
	// RoleAgent runs beside a chain's own node. In a run without agents, its events are skipped.
	RoleAgent Role = "agent"
)

// replicaMark joins a primary's name to its replica's number, as in "chain-3-replica-0".
const replicaMark = "-replica-"

// Node returns the name of the role's node with that index.
func (r Role) Node(index int) Node {
	return Node(fmt.Sprintf("%s-%d", r, index))
}

// Replica returns the name of one of the node's replicas.
func (n Node) Replica(index int) Node { return Node(fmt.Sprint(n, replicaMark, index)) }

// Primary returns the node that a replica follows. Any other node is its own primary.
func (n Node) Primary() Node {
	primary, _, _ := strings.Cut(string(n), replicaMark)
	return Node(primary)
}

// ServesBlocks reports whether the node is one of a chain's, or of settlement's.
func (n Node) ServesBlocks() bool {
	return n.Primary().Role() == RoleChain || n.Primary() == SettlementNode
}

// Role returns the kind of the node.
func (n Node) Role() Role {
	if n != n.Primary() {
		return RoleReplica
	}
	role, _, _ := strings.Cut(string(n), "-")
	return Role(role)
}

// Index returns the node's number among those of its role, or among its primary's replicas. It is 0 if there is none.
func (n Node) Index() int {
	index, _ := strconv.Atoi(string(n[strings.LastIndexByte(string(n), '-')+1:]))
	return index
}

// Regions is how many there are.
const Regions = 3

// Region returns where the node runs. Each role's nodes take the regions in turn, so a chain, its agent, and the
// validator that it asks first share one. A chain's replicas take the regions after its own.
func (n Node) Region() int {
	if n.Role() == RoleReplica {
		return (n.Primary().Region() + 1 + n.Index()) % Regions
	}
	return n.Index() % Regions
}

// IsValidator reports whether the node is a voter or a reader, or stands for one.
func (n Node) IsValidator() bool {
	return n.Role() == RoleVoter || n.Role() == RoleReader || n == Leader || n == Follower
}

// IsAgent reports whether the node is a chain's agent.
func (n Node) IsAgent() bool { return n.Role() == RoleAgent }

// Nodes returns every node: settlement, the chains, the validators, the entry points, the replicas, then the agents.
func (w *Workload) Nodes() []Node {
	return slices.Concat([]Node{SettlementNode}, w.ChainNodes(), w.Validators(), w.EntryNodes(), w.Replicas(), w.Agents())
}

// Replicas returns the chains' replicas, then settlement's.
func (w *Workload) Replicas() (replicas []Node) {
	for _, primary := range append(w.ChainNodes(), SettlementNode) {
		replicas = append(replicas, w.ReplicasOf(primary)...)
	}
	return replicas
}

// ReplicasOf returns the replicas of a chain's own node, or of settlement's.
func (w *Workload) ReplicasOf(primary Node) (replicas []Node) {
	nodes := w.Network.Nodes.PerChain
	if primary == SettlementNode {
		nodes = w.Network.Nodes.Settlement
	}
	for i := range nodes - 1 {
		replicas = append(replicas, primary.Replica(i))
	}
	return replicas
}

// Validators returns the voters, then the readers.
func (w *Workload) Validators() []Node {
	return append(RoleVoter.first(w.Cluster.Voters), RoleReader.first(w.Cluster.Readers)...)
}

// ChainNodes returns the sequencers' own nodes, in order.
func (w *Workload) ChainNodes() []Node { return RoleChain.first(w.Network.Chains) }

// Agents returns each chain's agent, or none.
func (w *Workload) Agents() []Node {
	if !w.Cluster.Agents {
		return nil
	}
	return RoleAgent.first(w.Network.Chains)
}

// EntryNodes returns the entry points in order.
func (w *Workload) EntryNodes() []Node { return RoleEntry.first(w.Cluster.EntryPoints) }

func (r Role) first(count int) []Node {
	var nodes []Node
	for i := range count {
		nodes = append(nodes, r.Node(i))
	}
	return nodes
}
