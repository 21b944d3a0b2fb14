package check

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

var epoch = time.Unix(1_700_000_000, 0)

// idleBlockTime lets a scene's chains stand still. It outlasts the years from epoch to the present.
const idleBlockTime = 20 * 365 * 24 * time.Hour

type testBlock struct {
	ethrpc.Header
	parent *testBlock
}

// scene is an agreed state, a log index, and at first one node for each chain and for settlement.
type scene struct {
	testing.TB
	now   time.Time
	state *safety.State
	nodes readings
	// heads has each chain's agreed head, and made counts all blocks.
	heads      []*testBlock
	settlement *testBlock
	made       uint64
	logs       match.Logs
}

type readings map[int]*verdict.Nodes

func (r readings) Nodes(chain int) *verdict.Nodes { return r[chain] }

func chainID(i int) message.ChainID { return message.ChainIDFromUint64(uint64(901 + i)) }

func newScene(t testing.TB, chains int) *scene {
	s := &scene{TB: t, now: epoch, state: new(safety.State), nodes: readings{}}
	index, filler := filltest.Start(t, fill.Options{})
	s.logs = match.Logs{Index: index, Filler: filler, Yield: func() {}}
	s.settlement = s.child(nil)
	network := &safety.Network{
		Settlement:          safety.ChainSpec{ID: chainID(verdict.OfSettlement), Anchor: s.settlement.Block()},
		ExpiryWindowSeconds: 3600,
	}
	for i := range chains {
		b := s.child(nil)
		s.heads = append(s.heads, b)
		network.Chains = append(network.Chains, safety.ChainSpec{ID: chainID(i), Anchor: b.Block(), AnchorTime: b.Time})
	}
	for i := verdict.OfSettlement; i < chains; i++ {
		s.nodes[i] = &verdict.Nodes{Agree: 1, BlockTime: idleBlockTime, Readings: []*verdict.Reading{{MovedBefore: epoch}}}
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
	b.Hash = sha256.Sum256(binary.BigEndian.AppendUint64(nil, s.made))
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

// shows has each node of a chain answer now, with a head.
func (s *scene) shows(i int, head *testBlock) {
	for node := range s.nodes[i].Readings {
		s.reads(i, node, head)
	}
}

func (s *scene) settlementShowsHead() { s.shows(verdict.OfSettlement, s.settlement) }

// withThreeNodes gives each chain, and settlement, three nodes that have never answered.
func (s *scene) withThreeNodes() *scene {
	for source := range s.nodes {
		s.nodes[source] = &verdict.Nodes{Agree: 2, Readings: []*verdict.Reading{{Node: 0}, {Node: 1}, {Node: 2}}}
		s.nodes[source].Witnessed.After = s.now
		if s.nodes[source].BlockTime = idleBlockTime; source != verdict.OfSettlement {
			s.nodes[source].BlockTime, s.nodes[source].Sequencer = 2*time.Second, source%2 == 0
		}
	}
	return s
}

// allShowHeads has every node answer now, with the agreed head.
func (s *scene) allShowHeads() {
	s.settlementShowsHead()
	for i, head := range s.heads {
		s.shows(i, head)
	}
}

func logHash(b *testBlock, log int) common.Hash {
	hash := b.Hash
	binary.BigEndian.PutUint32(hash[:], uint32(log))
	return hash
}

// index puts a block of chain i in the log index.
func (s *scene) index(i int, b *testBlock, logs int) {
	hashes := make([]common.Hash, logs)
	for log := range hashes {
		hashes[log] = logHash(b, log)
	}
	_ = s.logs.Filler.Share(logindex.Block{Chain: chainID(i), Number: b.Number, Hash: b.Hash, Parent: b.Parent, Time: b.Time}, &ethrpc.Logs{Hashes: hashes})
}

func claimOf(i int, b *testBlock, log int) message.Claim {
	at := message.Position{ChainID: chainID(i), BlockNumber: b.Number, Timestamp: b.Time, LogIndex: uint32(log)}
	return message.Claim{Position: at, Checksum: at.Checksum(logHash(b, log))}
}

// post has settlement build a block, with a batch of all the live blocks of some chains. It finalizes the block before it, if asked to.
func (s *scene) post(finalize bool, chains ...int) {
	head, _, revision := s.state.SettlementHeads()
	s.settlement = s.child(s.settlement)
	record := &safety.Settlement{Revision: revision, Base: head, Blocks: []safety.SettlementBlock{{Hash: s.settlement.Hash}}}
	for _, i := range chains {
		c := s.state.Chain(i)
		batch := safety.Batch{Chain: uint32(i), First: c.Posted() + 1, Parent: c.At(c.Posted()).Hash}
		for n := batch.First; n <= c.Height(api.LocalUnsafe); n++ {
			batch.Hashes = append(batch.Hashes, c.At(n).Hash)
		}
		if len(batch.Hashes) > 0 {
			record.Blocks[0].Batches = append(record.Blocks[0].Batches, batch)
		}
	}
	if finalize {
		record.Finalized = head
	}
	s.apply(record)
	for _, final := range s.state.Forgotten() {
		s.logs.Index.MarkFinal(final.ChainID, final.Block.Number, final.Block.Hash)
	}
}

func (s *scene) reads(source, node int, head *testBlock) {
	nodes, agreed := *s.nodes[source], verdict.AgreedSettlement(s.state)
	if source != verdict.OfSettlement {
		agreed = verdict.AgreedChain(s.state.Chain(source))
	}
	last, reply := nodes.Readings[node], verdict.Reply{Tip: head.Block(), TipTime: head.Time, Asked: s.now, Answered: s.now}
	for b, fresh, ok := head, []ethrpc.Header(nil), false; !ok; b = b.parent {
		fresh = append(fresh, b.Header)
		reply.Branch, ok = last.Graft(fresh, len(fresh)-1, agreed)
	}
	nodes.Readings = slices.Clone(nodes.Readings)
	nodes.Readings[node] = last.Next(reply, agreed)
	s.nodes[source] = &nodes
}

func (s *scene) evidence(shared *Supports) *Evidence {
	return &Evidence{State: s.state, Logs: s.logs, Readings: s.nodes, Arrived: s.now, Supports: shared}
}
