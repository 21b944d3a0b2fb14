package logindex

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// Once a chain's nodes are gone, the validators' disks have the only copies of what is not in the archive. A message
// may name those logs until they expire. So they make room for nothing, and a new disk copies all that the peers have.

const (
	copyPause = 250 * time.Millisecond
	// maxHole is how many blocks in a row no peer may hold, before their history is taken to end there.
	maxHole = segmentHeights
)

func (x *Index) isUnserved(chain message.ChainID) bool { return x.unserved != nil && x.unserved(chain) }

// onlyCopy reports whether a segment could be had from nowhere but the validators' disks.
func (x *Index) onlyCopy(id segmentID) bool {
	if !x.isUnserved(id.chain) {
		return false
	}
	s, archiving := x.shelves.Load(id.chain)
	return !archiving || !s.(*shelf).holds(id.first) || !x.archive.vouchedFor(id)
}

// holds reports whether the bucket had a segment when it was last listed, and that has not been found damaged.
func (s *shelf) holds(first uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[first] && !s.damaged[first]
}

// Copying reports whether this index has just been opened, and may still lack final blocks of a chain that only its peers have.
func (f *Filler) Copying(chain message.ChainID) bool {
	c := f.chain(chain)
	return c != nil && !c.copied.Load() && f.index.isUnserved(chain) && len(f.peers()) > 0
}

// keepCopying copies a chain's final blocks from the peers whenever its nodes are gone. The backfill
// is not enough: it ends at the first block that nobody has, and where other chains have filled the budget.
func (f *Filler) keepCopying(c *chainFiller) {
	for lowest := uint64(0); ; {
		switch final, started := c.backfill.finalHead(); {
		case !f.index.isUnserved(c.id):
			c.copied.Store(true)
		case started && final.Number >= lowest && f.copyDown(c, final, lowest):
			lowest = final.Number + 1
			c.copied.Store(true)
		}
		if !sleep.For(f.ctx, copyPause) {
			return
		}
	}
}

// copyDown reports whether it has got all that the peers have, from a final block down to a number.
func (f *Filler) copyDown(c *chainFiller, next api.Block, lowest uint64) (done bool) {
	for missed := 0; missed < maxHole; next.Number-- {
		id := blockID{height{c.id, next.Number}, next.Hash}
		if next.Hash = (common.Hash{}); !f.index.onlyCopy(id.segment()) {
			next.Number = id.segment().first
		} else if b, err := f.copyOne(c, id); errors.Is(err, errNotHeld) {
			missed++
		} else if err != nil {
			return false
		} else if missed, next.Hash = 0, b.Parent; f.index.expiry.passed(c.id, b.Time) {
			break
		}
		if !f.index.isUnserved(c.id) {
			return false
		} else if next.Number <= lowest {
			break
		}
	}
	return true
}

// copyOne sees to it that a final block is held and marked. Its error is errNotHeld only if every peer has said so.
func (f *Filler) copyOne(c *chainFiller, id blockID) (Block, error) {
	for f.index.memory.congested() && sleep.For(f.ctx, congestionPause) {
	}
	id = f.index.resolve(id)
	b, held := f.index.header(id)
	if !held {
		got, err := f.fromAnyPeer(id)
		if f.copyPace.pay(f.ctx, max(got.cost, peerCost(0))); err != nil {
			return b, err
		}
		f.index.keep(got.packed)
		b = got.Block
	}
	if marked, _ := f.index.Final(c.id, b.Number); marked != b.Hash {
		f.index.keep(finalMark(b.id()))
	}
	return b, f.ctx.Err()
}

var errNoPeers = errors.New("no peer is alive")

func (f *Filler) fromAnyPeer(id blockID) (_ fetched, failure error) {
	failure = errNoPeers
	for k, addr := range f.peersToAsk() {
		got, err := f.fromPeer(f.ctx, addr, id, func() {})
		if err == nil && got.answers(id) {
			return got, nil
		} else if err == nil {
			err = errOtherBlock
		}
		if k == 0 || errors.Is(failure, errNotHeld) {
			failure = err
		}
	}
	return fetched{}, failure
}
