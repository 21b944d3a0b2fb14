package check

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

var epoch = time.Unix(1_700_000_000, 0)

type testBlock struct {
	ethrpc.Header
	parent *testBlock
}

// scene is an agreed state, and one node for each chain and for settlement.
type scene struct {
	testing.TB
	now   time.Time
	state *safety.State
	nodes readings
	// heads has each chain's agreed head, and made counts all blocks.
	heads []*testBlock
	made  uint64
}

type readings map[int]*verdict.Nodes

func (r readings) Nodes(chain int) *verdict.Nodes { return r[chain] }

func chainID(i int) message.ChainID { return message.ChainIDFromUint64(uint64(901 + i)) }

func newScene(t testing.TB, chains int) *scene {
	s := &scene{TB: t, now: epoch, state: new(safety.State), nodes: readings{}}
	network := &safety.Network{
		Settlement:          safety.ChainSpec{ID: chainID(verdict.OfSettlement), Anchor: s.child(nil).Block()},
		ExpiryWindowSeconds: 3600,
	}
	for i := range chains {
		b := s.child(nil)
		s.heads = append(s.heads, b)
		network.Chains = append(network.Chains, safety.ChainSpec{ID: chainID(i), Anchor: b.Block(), AnchorTime: b.Time})
	}
	for i := verdict.OfSettlement; i < chains; i++ {
		s.nodes[i] = &verdict.Nodes{Agree: 1, Readings: []*verdict.Reading{{}}}
	}
	s.apply(network)
	return s
}

func (s *scene) apply(record safety.Record) {
	s.Helper()
	var err error
	if s.state, err = s.state.Apply(record); err != nil {
		s.Fatal(err)
	}
}

func (s *scene) child(parent *testBlock) *testBlock {
	s.made++
	b := &testBlock{parent: parent, Header: ethrpc.Header{Time: uint64(s.now.Unix())}}
	binary.BigEndian.PutUint64(b.Hash[:], s.made)
	if parent != nil {
		b.Number, b.Parent = parent.Number+1, parent.Hash
	}
	return b
}

// publish adds a block to a chain's agreed branch.
func (s *scene) publish(i int) *testBlock {
	b := s.child(s.heads[i])
	s.apply(&safety.Head{
		Chain: uint32(i), Revision: s.state.Chain(i).Revision(), Base: b.parent.Block(),
		Headers: []safety.Header{{Hash: b.Hash, Time: b.Time}},
	})
	s.heads[i] = b
	return b
}

func digestOf(i int, b *testBlock) *safety.Digest {
	return &safety.Digest{Chain: uint32(i), Block: b.Block(), Parent: b.Parent, Time: b.Time}
}

// shows has a chain's node answer now, with a head.
func (s *scene) shows(i int, head *testBlock) {
	agreed := verdict.AgreedChain(s.state.Chain(i))
	s.reads(i, head, agreed)
}

// settlementShowsHead has settlement's node answer now, with the agreed head.
func (s *scene) settlementShowsHead() {
	head, _, _ := s.state.SettlementHeads()
	b := &testBlock{Header: ethrpc.Header{Number: head.Number, Hash: head.Hash}}
	s.reads(verdict.OfSettlement, b, verdict.AgreedSettlement(s.state))
}

func (s *scene) reads(source int, head *testBlock, agreed verdict.Agreed) {
	nodes := *s.nodes[source]
	last, reply := nodes.Readings[0], verdict.Reply{Tip: head.Block(), Asked: s.now, Answered: s.now}
	for b, fresh, ok := head, []ethrpc.Header(nil), false; !ok; b = b.parent {
		fresh = append(fresh, b.Header)
		reply.Branch, ok = last.Graft(fresh, len(fresh)-1, agreed)
	}
	nodes.Readings = []*verdict.Reading{last.Next(reply, agreed)}
	s.nodes[source] = &nodes
}

func (s *scene) evidence(shared *Supports) *Evidence {
	return &Evidence{State: s.state, Readings: s.nodes, Arrived: s.now, Supports: shared}
}
