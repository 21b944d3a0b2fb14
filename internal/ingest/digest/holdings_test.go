package digest

import (
	"log/slog"
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// crowd has a chain 0 with one block, and a chain 1 with many of the same timestamp. None has a digest.
type crowd struct {
	*world
	*Digester
	// right is a message of chain 0's block.
	right ethrpc.Consumed
}

func newCrowd(t *testing.T, blocks uint64) crowd {
	w := newWorld(t, 1, 2)
	w.publish(0, 1)
	head := &safety.Head{Chain: 1, Base: blockOf(1, 0)}
	for n := range blocks {
		head.Headers = append(head.Headers, safety.Header{Hash: blockOf(1, n+1).Hash, Time: 1})
	}
	w.apply(head)
	index, filler := filltest.Start(t, fill.Options{})
	replica := cluster.NewReplica(nil, slog.New(slog.DiscardHandler), nil)
	replica.Store(&cluster.Snapshot{State: w.state})
	logs := match.Logs{Index: index, Filler: filler}
	d := New(Options{Replica: replica, Logs: logs, Chains: func() []Chain { return nil }}, http.NewServeMux())
	d.planner.queues = w.validators[0].queues
	at, logHash := message.Position{ChainID: w.state.Chain(0).ID(), BlockNumber: 1, Timestamp: 1}, common.Hash{7}
	_ = filler.Share(logindex.Block{Chain: at.ChainID, Number: 1, Hash: blockOf(0, 1).Hash, Time: 1}, &ethrpc.Logs{Hashes: []common.Hash{logHash}})
	return crowd{w, d, ethrpc.Consumed{Claim: message.Claim{Position: at, Checksum: at.Checksum(logHash)}}}
}

func (c crowd) matchingOf(number uint64, consumed ...ethrpc.Consumed) (*task, *matching) {
	t := &task{chain: 1, block: blockOf(1, number)}
	header := ethrpc.Header{Number: number, Hash: t.block.Hash, Parent: blockOf(1, number-1).Hash, Time: 1}
	return t, c.newMatching(t, header, &ethrpc.Logs{Consumed: consumed})
}

func TestBlocksWithOneWaitingMessageKeepABoundedNumberOfTheOthers(t *testing.T) {
	const blocks, each = 24, maxHeldClaims / 8
	c, kept := newCrowd(t, blocks), 0
	early := c.right
	early.BlockNumber++
	for n := range uint64(blocks) {
		task, m := c.matchingOf(n+1, append(slices.Repeat([]ethrpc.Consumed{c.right}, each), early)...)
		if m.advance(c.state); c.hold(task, m, c.state, nil) || len(m.unmatched) != 1 {
			t.Fatalf("block %d does not keep just one message waiting", n+1)
		}
		kept += len(m.consumed)
	}
	if kept > maxHeldClaims {
		t.Errorf("the blocks keep %d messages", kept)
	}
}

// The second block of chain 1 is digested once its first has taken all the room for edges.
func TestAMessageWithNoRoomForItsEdgeGivesItsLinkAndWaits(t *testing.T) {
	c := newCrowd(t, 2)
	first := &safety.Digest{Chain: 1, Block: blockOf(1, 1), Parent: blockOf(1, 0).Hash, Time: 1, Links: []safety.Link{{Block: blockOf(0, 1)}}}
	for log := range uint32(1 << 20) {
		first.Edges = append(first.Edges, safety.Edge{Log: log})
	}
	c.apply(first)
	_, m := c.matchingOf(2, c.right)
	record, decisive := m.advance(c.state)
	if decisive || len(record.(*safety.Digest).Edges) > 0 {
		t.Fatalf("the message does not wait for room: %+v", record)
	}
	if !slices.Equal(record.(*safety.Digest).Links, first.Links) {
		t.Errorf("the block would not fall with its source: %+v", record)
	}
	c.apply(record)
	c.apply(&safety.Digest{Block: blockOf(0, 1), Parent: blockOf(0, 0).Hash, Time: 1})
	record, _ = m.advance(c.state)
	if c.apply(record); c.state.Chain(1).At(2).Level != api.CrossUnsafe {
		t.Errorf("it is %v", c.state.Chain(1).At(2).Level)
	}
}

func TestBlocksThatAwaitTheirFirstLookHoldUpReadingsAndDisplaceNothing(t *testing.T) {
	c := newCrowd(t, 3)
	q, fresh := c.planner.queues[1], &task{chain: 1, block: blockOf(1, 3)}
	q.noteFresh(fresh, maxHeldClaims)
	waiting, m := c.matchingOf(2, c.right)
	if c.hold(waiting, m, c.state, nil) {
		t.Error("a block lets go of its one message")
	}
	if q.hasMemoryFor(waiting, c.state) {
		t.Error("more blocks are read meanwhile")
	}
	if q.noteEnd(fresh, nil, c.now); !q.hasMemoryFor(waiting, c.state) {
		t.Error("no block is read afterwards")
	}
}

func TestABlockThatLetsGoIsNotReadAgainAtOnce(t *testing.T) {
	const blocks = 5
	c := newCrowd(t, blocks)
	q, idle := c.planner.queues[1], 0
	for n := range uint64(blocks) {
		task, m := c.matchingOf(n+1, make([]ethrpc.Consumed, 2*maxHeldClaims/5)...)
		if task.digested = true; !c.hold(task, m, c.state, nil) {
			continue
		}
		idle++
		if q.noteEnd(task, nil, c.now); q.hasMemoryFor(task, c.state) {
			t.Errorf("block %d is read again", n+1)
		}
	}
	if idle == 0 {
		t.Error("no block lets go")
	}
}
