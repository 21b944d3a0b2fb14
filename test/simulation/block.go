package main

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// block is one of a chain or of settlement. Its first log is a plain one, and each of the others consumes a message.
type block struct {
	ethrpc.Header
	rlp      []byte
	chain    *chain
	parent   *block
	children []*block
	// takeover is the data of a restored cluster's own, if a block of settlement has that.
	takeover []byte
	// index is its place among the truth's blocks.
	index int
	// born is when it was made, and publishedAt when it last joined its sequencer's branch.
	born, firstPublishedAt, publishedAt time.Duration
	// outgrownAt, unless zero, is when it last ceased to be the head because a block was built on it.
	outgrownAt time.Duration
	// headerReadAt is when a node last gave a validator its header.
	headerReadAt time.Duration
	// firstPostedAt is when a batch first had it, and settledAt when it last joined its chain's settled branch.
	firstPostedAt, settledAt time.Duration

	logs     ethrpc.Logs
	consumed []*consumption
	// twins, unless nil, has all the blocks with the same first log at the same place.
	twins *[]*block
	// declared has the blocks that its sequencer said it consumes from, but that it does not.
	declared []*block
	// nextNotice, unless zero, is the first notice that its sequencer said it had not seen.
	nextNotice uint64
	// batches are those of a settlement block. recorded is set once a status has shown the block.
	batches  [][]*block
	recorded bool
	// recordedAsOf is the latest notice that this status had.
	recordedAsOf uint64

	// madeUp: only a lying node has it. forged: it consumes a log that never was, or rests on a block that does, or on a circle.
	madeUp, forged bool
	// circular: it is on such a circle itself.
	circular bool
	// misplaced: it is no block, but a place in a batch, with the hash of a block that belongs elsewhere.
	misplaced bool
	// backdated: its timestamp is below its parent's, or it is built on such a block.
	backdated bool
	// unserved: no node serves it unless it is on the node's branch.
	// lost: its sequencer does not have it either, and cannot build on it.
	unserved, lost bool
	// everPublished and everPosted stay set whatever follows.
	everPublished, everPosted bool
	// sent: the batcher has had it. calledUnsent: its chain has announced that it had not, truly or not.
	// batchServed: a node has given a validator a batch with it.
	sent, calledUnsent, batchServed bool
	// endsBatch is set once it has been the last of a batch.
	endsBatch bool
	// shownTo has the validators to which the sequencer's node has shown it. witnesses leaves out those that stopped before any had reported it.
	shownTo, witnesses []*machine
	// disownedSince and disownedAt are when its chain first and last gave what counts as proof that it had dropped it, true or not.
	disownedSince, disownedAt time.Duration
	// dipEndedAt is when its chain last went on from a low head that had dropped it.
	dipEndedAt time.Duration
	// announcedUntil is never from when its chain announces that it has dropped it, until it is built upon. announcedSince is when it first did.
	announcedSince, announcedUntil time.Duration
	// announcedAt is when it last did.
	announcedAt time.Duration

	doubt
	history
	said
	posting
}

// consumption is one message that a block consumes.
type consumption struct {
	// source is the block that the sequencer drew on, and log the index of the log there.
	source *block
	log    int
	// forged: the claim is not of that log, nor of any other. farAhead: it names a block far above that one.
	forged, farAhead bool
	// circled: its log has reappeared in a place that rests on this very message.
	circled bool
	// spared has those of the source's twins that a notice had undone by then.
	spared []*block
	// bound, unless nil, is the block against which Belay has been seen to match it, at boundAt.
	bound   *block
	boundAt time.Duration
}

func (b *block) String() string { return fmt.Sprintf("%s/%d:%x", b.chain.name, b.Number, b.Hash[:2]) }

// at returns the block's ancestor with a number, or the block itself if it is no higher.
func (b *block) at(number uint64) *block {
	for b.Number > number {
		b = b.parent
	}
	return b
}

func (b *block) below(depth int) *block { return b.at(b.Number - min(b.Number, uint64(depth))) }

func (b *block) holds(other *block) bool { return b.at(other.Number) == other }

// fork returns the highest block that two branches share.
func (b *block) fork(other *block) *block {
	for b, other = b.at(other.Number), other.at(b.Number); b != other; {
		b, other = b.parent, other.parent
	}
	return b
}

// above returns the blocks from the one after base up to b.
func (b *block) above(base *block) []*block {
	blocks := make([]*block, b.Number-base.Number)
	for ; b != base; b = b.parent {
		blocks[b.Number-base.Number-1] = b
	}
	return blocks
}

// carriers returns the blocks that have one of the block's logs.
func (b *block) carriers(log int) []*block {
	if log == 0 && b.twins != nil {
		return *b.twins
	}
	return []*block{b}
}

func (u *consumption) carriers() []*block { return u.source.carriers(u.log) }

func (b *block) claim(log int) message.Claim {
	at := message.Position{ChainID: b.chain.id, BlockNumber: b.Number, Timestamp: b.Time, LogIndex: uint32(log)}
	return message.Claim{Position: at, Checksum: at.Checksum(b.logs.Hashes[log])}
}

// timeOf returns a block's timestamp. That follows from its number, so the blocks of a quick chain share theirs.
func (c *chain) timeOf(number uint64) uint64 {
	return uint64(sched.Epoch.Add(time.Duration(number) * c.blockTime).Unix())
}

// newBlock makes a block with one log.
func (w *world) newBlock(c *chain, parent *block) *block { return w.newBlockAt(c.timeOf, c, parent) }

func (w *world) newBlockAt(timeOf func(number uint64) uint64, c *chain, parent *block) *block {
	b := &block{chain: c, parent: parent, born: now(), history: newHistory}
	if parent != nil {
		b.Number, b.Parent = parent.Number+1, parent.Hash
		b.madeUp, b.forged, b.backdated = parent.madeUp, parent.forged, parent.backdated
		parent.children = append(parent.children, b)
	}
	b.Time = timeOf(b.Number)
	header := types.Header{ParentHash: b.Parent, Number: new(big.Int).SetUint64(b.Number), Time: b.Time, Root: w.newHash()}
	b.rlp, _ = rlp.EncodeToBytes(&header) // Every header has an encoding.
	b.Hash = header.Hash()
	b.logs.Hashes = []common.Hash{w.newHash()}
	if w.byHash[b.Hash], w.byName[b.Block()] = b, b; c != w.settlement {
		b.index, w.blocks = len(w.blocks), append(w.blocks, b)
	}
	return b
}

// misplace returns the place after a parent in a batch, filled with another block's hash.
func (w *world) misplace(parent, other *block) *block {
	b := w.newBlock(parent.chain, parent)
	b.Hash, b.misplaced = other.Hash, true
	if w.byName[b.Block()] = b; !parent.misplaced {
		w.misplaced = append(w.misplaced, b)
	}
	return b
}

// named returns the block that Belay names, or ends the run if there never was one.
func (w *world) named(name api.Block) *block {
	b := w.byName[name]
	if b == nil {
		w.violate("containment", "a block is named that never was", "%v", name)
		return w.chains[0].anchor
	}
	return b
}

func (w *world) newHash() (hash common.Hash) {
	binary.BigEndian.PutUint64(hash[:], w.random.Uint64())
	return hash
}

// emitAgain gives a new block the first log of the one that it replaces.
func (b *block) emitAgain(old *block) {
	if old.twins == nil {
		old.twins = &[]*block{old}
	}
	*old.twins = append(*old.twins, b)
	b.twins, b.logs.Hashes[0] = old.twins, old.logs.Hashes[0]
	b.noteCircles(b, 0, map[*block]int{})
}

// noteCircles marks the messages of the block's first log on which some log rests. seen counts each block's logs so far.
func (b *block) noteCircles(from *block, log int, seen map[*block]int) {
	if from == nil || from.Time != b.Time || seen[from] > log {
		return
	}
	seen[from] = log + 1
	for _, u := range from.consumed[:log] {
		u.circled = u.circled || slices.Contains(u.carriers(), b)
		for _, carrier := range u.carriers() {
			b.noteCircles(carrier, u.log, seen)
		}
	}
	if from.parent != nil {
		b.noteCircles(from.parent, len(from.parent.consumed), seen)
	}
}

func (w *world) consumeFrom(b, source *block, log int) {
	u := &consumption{source: source, log: log}
	u.spared = slices.DeleteFunc(slices.Clone(u.carriers()), func(twin *block) bool { return twin == source || !twin.undone() })
	b.consumed, b.forged = append(b.consumed, u), b.forged || source.forged && len(u.carriers()) == 1
	b.logs.Consumed = append(b.logs.Consumed, ethrpc.Consumed{LogIndex: uint32(len(b.logs.Hashes)), Claim: source.claim(log)})
	b.logs.Hashes = append(b.logs.Hashes, w.newHash())
}

// forge has a new block consume a log that a real block lacks, and returns the claim.
func (w *world) forge(b, source *block) *message.Claim {
	w.note("%v forges a message from %v", b, source)
	w.consumeFrom(b, source, 0)
	claim := &b.logs.Consumed[len(b.logs.Consumed)-1].Claim
	claim.Checksum[31]++
	b.forged, b.consumed[len(b.consumed)-1].forged = true, true
	return claim
}

func (b *block) sources() (sources []*block) {
	for _, u := range b.consumed {
		sources = append(sources, u.source)
	}
	return sources
}
