package main

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// truth is the chains' and settlement's own record. It shares no logic with Belay, and keeps whole
// blocks and each single message. No log is emitted twice and no chain goes back to a branch that it
// has left, so a block that has fallen has fallen for ever.
type truth struct {
	chains     []*chain
	settlement *chain
	blocks     []*block // of the chains, oldest first
	byHash     map[common.Hash]*block
	// reorganized is when settlement last did so, or zero.
	reorganized time.Duration
}

type block struct {
	ethrpc.Header
	chain  *chain
	parent *block
	logs   ethrpc.Logs
	// sources has the blocks that it consumes from. dependents has its children and its consumers.
	sources, dependents []*block
	// batches are those of a settlement block.
	batches [][]*block
	born    time.Duration

	// madeUp: only a lying node has it. forged: it consumes a log that never was, or rests on a block that does, or on a circle.
	madeUp, forged bool
	// fell is when it was rolled back or became invalid, or never. rolledBack says that a rollback was the first cause.
	fell       time.Duration
	rolledBack bool
	// everPosted stays set if settlement reorganizes.
	everPosted bool
	// safeUntil is never while it is cross-safe, and otherwise when it last was, or -never.
	safeUntil time.Duration
	final     bool

	said
}

func (b *block) String() string { return fmt.Sprintf("%s/%d:%x", b.chain.name, b.Number, b.Hash[:2]) }

func (b *block) fallen() bool { return b.fell != never }

// at returns the block's ancestor with a number, or the block itself if it is no higher.
func (b *block) at(number uint64) *block {
	for b.Number > number {
		b = b.parent
	}
	return b
}

func (b *block) below(depth int) *block { return b.at(b.Number - min(b.Number, uint64(depth))) }

func (b *block) holds(other *block) bool { return b.at(other.Number) == other }

// above returns the blocks from the one after base up to b.
func (b *block) above(base *block) []*block {
	blocks := make([]*block, b.Number-base.Number)
	for ; b != base; b = b.parent {
		blocks[b.Number-base.Number-1] = b
	}
	return blocks
}

func (b *block) claim(log int) message.Claim {
	at := message.Position{ChainID: b.chain.id, BlockNumber: b.Number, Timestamp: b.Time, LogIndex: uint32(log)}
	return message.Claim{Position: at, Checksum: at.Checksum(b.logs.Hashes[log])}
}

// newBlock makes a block with one log. A chain's timestamps follow from its block numbers.
func (w *world) newBlock(c *chain, parent *block) *block {
	b := &block{chain: c, parent: parent, born: now(), fell: never, safeUntil: -never}
	b.Hash, b.Time = w.newHash(), uint64(sched.Epoch.Unix())
	if parent != nil {
		b.Number, b.Parent, b.Time, b.madeUp = parent.Number+1, parent.Hash, parent.Time+uint64(c.blockTime/time.Second), parent.madeUp
		b.restOn(parent)
	}
	b.logs.Hashes = []common.Hash{w.newHash()}
	if w.byHash[b.Hash] = b; c != w.settlement {
		w.blocks = append(w.blocks, b)
	}
	return b
}

func (w *world) newHash() (hash common.Hash) {
	binary.BigEndian.PutUint64(hash[:], w.random.Uint64())
	return hash
}

func (b *block) restOn(other *block) {
	other.dependents, b.forged = append(other.dependents, b), b.forged || other.forged
	if other.fallen() {
		b.fall(other.rolledBack)
	}
}

// consume adds a log that consumes a message.
func (w *world) consume(b *block, claim message.Claim) {
	b.logs.Consumed = append(b.logs.Consumed, ethrpc.Consumed{LogIndex: uint32(len(b.logs.Hashes)), Claim: claim})
	b.logs.Hashes = append(b.logs.Hashes, w.newHash())
}

func (w *world) consumeFrom(b, source *block, log int) {
	w.consume(b, source.claim(log))
	b.sources = append(b.sources, source)
	b.restOn(source)
}

// forge has a new block consume a log that a real block lacks.
func (w *world) forge(b, source *block) {
	w.note("%v forges a message from %v", b, source)
	claim := source.claim(0)
	claim.Checksum[31]++
	w.consume(b, claim)
	b.forged = true
	b.fall(false)
}

func (b *block) fall(rolledBack bool) {
	if !b.fallen() {
		b.fell, b.rolledBack = now(), rolledBack
		for _, dependent := range b.dependents {
			dependent.fall(rolledBack)
		}
	}
}

// settle works out afresh, from all of settlement, which blocks are settled, cross-safe and final.
func (w *world) settle() {
	for b := range w.supported(w.settlement.head.at(w.settlement.finalized)) {
		b.final = true
	}
	safe := w.supported(w.settlement.head)
	for _, b := range w.blocks {
		if safe[b] {
			b.safeUntil = never
		} else {
			b.safeUntil = min(b.safeUntil, now())
		}
	}
}

// supported takes the batches up to a settlement block, and returns the settled blocks that rest only on settled ones.
func (w *world) supported(upTo *block) map[*block]bool {
	settled := map[*block]bool{}
	for _, c := range w.chains {
		c.settled, settled[c.head.at(0)] = c.head.at(0), true
	}
	for _, s := range upTo.above(upTo.at(0)) {
		for _, batch := range s.batches {
			for _, b := range batch {
				if b.parent != b.chain.settled || b.fallen() {
					break
				}
				b.chain.settled, settled[b] = b, true
			}
		}
	}
	for changed := true; changed; {
		changed = false
		for _, b := range w.blocks {
			lacking := settled[b] && b.parent != nil && !settled[b.parent]
			for _, source := range b.sources {
				lacking = lacking || settled[b] && !settled[source]
			}
			if lacking {
				delete(settled, b)
				changed = true
			}
		}
	}
	return settled
}
