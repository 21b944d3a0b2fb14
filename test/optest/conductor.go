package optest

import (
	"errors"
	"slices"
	"sync"
	"testing"
)

// Conductor stands in for op-conductor.
//
// Its record of the head only rises. Unless it is paused, it gives up on a sequencer that is stopped, or below that.
// So it starts none after a rebuild. It stops one that it does not lead for. Only the leader can pass the lead on.
type Conductor struct {
	*Server
	node *Node
	// all has its own node, and those of the other conductors.
	all []*Node

	mu             sync.Mutex
	paused, gaveUp bool
	highest        uint64
}

// NewConductor starts a conductor of a sequencer, given the chain's others. See [Node.SetLeader].
func NewConductor(t testing.TB, node *Node, others ...*Node) *Conductor {
	c := &Conductor{node: node, all: append(others, node)}
	c.Server = Serve(t, c.handle)
	return c
}

// Look makes one health check. It reports whether the conductor is paused, and whether it has ever given up.
func (c *Conductor) Look() (paused, gaveUp bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.look()
	return c.paused, c.gaveUp
}

func (c *Conductor) look() {
	c.node.mu.Lock()
	defer c.node.mu.Unlock()
	c.highest = max(c.highest, c.node.unsafe.Number)
	healthy := c.node.active && c.node.unsafe.Number == c.highest
	if !c.paused && !healthy {
		c.gaveUp, c.node.active = c.gaveUp || !c.node.deposed, false
	}
}

func (c *Conductor) handle(call Call) (any, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.look() // A health check may come at the worst moments.
	defer c.look()
	switch call.Method {
	case "conductor_paused":
		return c.paused, nil
	case "conductor_pause", "conductor_resume":
		c.paused = call.Method == "conductor_pause"
		return nil, nil
	case "conductor_leaderWithID":
		if i := slices.IndexFunc(c.all, (*Node).Leads); i >= 0 {
			return map[string]any{"id": c.all[i].URL, "addr": raftAddress, "suffrage": 0}, nil
		}
		return map[string]any{"id": "", "addr": ""}, nil
	case "conductor_transferLeaderToServer":
		return nil, c.transfer(Param[string](call, 0), Param[string](call, 1))
	}
	return nil, ErrNoMethod
}

const raftAddress = "raft:50050"

func (c *Conductor) transfer(id, address string) error {
	i := slices.IndexFunc(c.all, func(n *Node) bool { return n.URL == id })
	if !c.node.Leads() || i < 0 || address != raftAddress {
		return errors.New("node is not the leader, or knows no such server")
	}
	c.node.SetLeader(false)
	c.all[i].SetLeader(true)
	return nil
}
