package optest

import (
	"sync"
	"testing"
)

// Conductor stands in for op-conductor.
//
// Its record of the head only rises. Unless it is paused, it gives up on a sequencer that is stopped, or below that.
type Conductor struct {
	*Server
	node *Node

	mu             sync.Mutex
	paused, gaveUp bool
	highest        uint64
}

// NewConductor starts a conductor of an active sequencer.
func NewConductor(t testing.TB, node *Node) *Conductor {
	c := &Conductor{node: node}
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
		c.gaveUp, c.node.active = true, false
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
	}
	return nil, ErrNoMethod
}
