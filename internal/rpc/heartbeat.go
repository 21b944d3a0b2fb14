package rpc

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
)

// heartbeatLife is how long one description of the validator answers heartbeats.
const heartbeatLife = 100 * time.Millisecond

type heartbeat struct {
	node api.Node
	at   time.Time
}

// node serves belay_node. On a stream that is the client's heartbeat, which every sequencer sends
// several times a second. So there it leaves out the lists, which grow with the network.
func (s *Server) node(ctx context.Context) (api.Node, error) {
	if !exchangeOf(ctx).streams() {
		return s.backend.Node(), nil
	}
	return s.recentNode(), nil
}

// recentNode describes the validator for a heartbeat.
func (s *Server) recentNode() api.Node {
	last := s.heartbeat.Load()
	// One caller renews it, and the others have the old one meanwhile.
	if last == nil || time.Since(last.at) >= heartbeatLife && s.heartbeat.CompareAndSwap(last, &heartbeat{last.node, time.Now()}) {
		last = &heartbeat{s.backend.Node(), time.Now()}
		last.node.Members, last.node.Backfill, last.node.History = []api.Member{}, nil, nil
		s.heartbeat.Store(last)
	}
	return last.node
}
