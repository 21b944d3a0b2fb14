package optest

import (
	"sync"
	"testing"
)

// Conductor stands in for op-conductor.
//
// Its record of the head only rises. Unless it is paused, it gives up on a sequencer that is stopped, or below that.
// So it starts none after a rebuild. It stops one that it does not lead for.
type Conductor struct {
	*Server
	node *Node

	mu             sync.Mutex
	paused, gaveUp bool
	highest        uint64
}

// NewConductor starts a conductor of a sequencer. See [Node.SetLeader].
func NewConductor(t testing.TB, node *Node) *Conductor {
	c := &Conductor{node: node}
	c.Server = Serve(t, c.handle)
	return c
}

// Restart has the conductor forget its pause.
func (c *Conductor) Restart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.paused = false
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
	}
	return nil, ErrNoMethod
}

// Conduct does what a conductor that is not paused does next: it stops a sequencer that it does not lead for, and
// starts one that it does, if that may start.
func (c *Conductor) Conduct(mayStart bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.look(); !c.paused {
		c.node.SetActive(c.node.Leads() && (mayStart || c.node.Active()))
	}
}
