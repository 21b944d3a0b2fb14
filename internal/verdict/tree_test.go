package verdict

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const (
	tick           = 10 * time.Millisecond
	modelBlockTime = 2 * time.Second
	// quickBlockTime is the longest for which a wait for the next block fits in a cascade.
	quickBlockTime = 7 * time.Second
	// forEver is longer than any wait that has an end.
	forEver = 2 * time.Minute
)

var epoch = time.Unix(1_700_000_000, 0)

type treeBlock struct {
	ethrpc.Header
	parent *treeBlock
	facts
}

// at returns the ancestor with a number, or b itself if that is higher.
func (b *treeBlock) at(number uint64) *treeBlock {
	for b.Number > number {
		b = b.parent
	}
	return b
}

func (b *treeBlock) holds(other api.Block) bool { return b.at(other.Number).Block() == other }

// replaces reports whether b's branch has another block at a block's height.
func (b *treeBlock) replaces(other api.Block) bool {
	return b.Number >= other.Number && !b.holds(other)
}

func (b *treeBlock) below(blocks int) *treeBlock {
	for ; blocks > 0 && b.parent != nil; blocks-- {
		b = b.parent
	}
	return b
}

// tree makes blocks with distinct hashes. It rounds their timestamps up, so a block is no older than it says.
type tree struct {
	made uint64
	// ahead is how far they are ahead of the validator's clock.
	ahead time.Duration
}

func (t *tree) child(parent *treeBlock, at time.Time) *treeBlock {
	t.made++
	b := &treeBlock{parent: parent, Header: ethrpc.Header{Time: uint64(at.Add(t.ahead + time.Second - 1).Unix())}}
	binary.BigEndian.PutUint64(b.Hash[:], t.made)
	if parent != nil {
		b.Number, b.Parent, b.Time = parent.Number+1, parent.Hash, max(b.Time, parent.Time)
	}
	return b
}

func found(t *testing.T, genesis *treeBlock) *safety.State {
	state, err := new(safety.State).Apply(&safety.Network{
		Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: api.Block{Hash: common.Hash{31: 1}}},
		Chains:     []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: genesis.Block(), AnchorTime: genesis.Time}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// read gives the reading after a node answers, at once, with a head.
func read(last *Reading, head *treeBlock, agreed Agreed, at time.Time) *Reading {
	return last.Next(replyOf(last, head, agreed, at, at), agreed)
}

func replyOf(last *Reading, head *treeBlock, agreed Agreed, asked, answered time.Time) Reply {
	reply := Reply{Tip: head.Block(), TipTime: head.Time, Asked: asked, Answered: answered}
	for b, fresh, ok := head, []ethrpc.Header(nil), false; !ok; b = b.parent {
		fresh = append(fresh, b.Header)
		reply.Branch, ok = last.Graft(fresh, len(fresh)-1, agreed)
	}
	return reply
}

// alive returns a reading that has every sign of life, whatever its node has shown. A test can then withhold other
// evidence alone.
func alive(r *Reading) *Reading {
	next := *r
	built := r.Asked.Add(slowBeyondLag)
	next.stay.moved, next.stay.shown, next.stay.built, next.stay.newest = r.Asked, r.Asked, built, built
	next.leastGap = forEver
	return &next
}

func readAlive(last *Reading, head *treeBlock, agreed Agreed, at time.Time) *Reading {
	return alive(read(last, head, agreed, at))
}

// readLate is how long after its source's nodes a refutation by an unposted block asks settlement's.
const readLate = maxWholeGap + MaxLag

// quietSettlement has one node, which has just shown the agreed head, and is alive.
func quietSettlement(state *safety.State, now time.Time) Settlement {
	agreed := AgreedSettlement(state)
	reading := new(Reading).Next(Reply{Branch: agreed.upTo(agreed.Top), Tip: agreed.At(agreed.Top), Asked: now, Answered: now}, agreed)
	return Settlement{Nodes: &Nodes{Agree: 1, Readings: []*Reading{alive(reading)}}, Agreed: agreed}
}
