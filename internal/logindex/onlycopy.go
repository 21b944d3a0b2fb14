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
func (x *Index) onlyCopy(id segmentID) bool { return x.isUnserved(id.chain) && !x.archived(id) }

func (x *Index) archived(id segmentID) bool {
	s, archiving := x.shelves.Load(id.chain)
	return archiving && s.(*shelf).holds(id.first) && x.archive.vouchedFor(id)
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
	var walk copyWalk
	for ok := true; ok; ok = sleep.For(f.ctx, copyPause) {
		if final, started := c.backfill.finalHead(); started && !walk.underWay && final.Number >= walk.end {
			walk = copyWalk{underWay: true, next: final, lowest: walk.end, end: final.Number + 1}
		}
		for walk.underWay && f.index.isUnserved(c.id) && f.copyNext(c, &walk) {
		}
		if !f.index.isUnserved(c.id) || walk.end > 0 && !walk.underWay {
			c.copied.Store(true)
		}
	}
}

// copyWalk goes down through the final blocks that are below end, as far as lowest.
type copyWalk struct {
	underWay    bool
	lowest, end uint64
	// next has no hash if the block above it was not to be had. missed counts such blocks in a row.
	next   api.Block
	missed int
}

// copyNext takes one step, and reports false if that must be tried again later.
func (f *Filler) copyNext(c *chainFiller, w *copyWalk) bool {
	id, expired := blockID{height{c.id, w.next.Number}, w.next.Hash}, false
	if f.index.archived(id.segment()) {
		w.next = api.Block{Number: id.segment().first}
	} else if b, err := f.copyOne(c, id); errors.Is(err, errNotHeld) {
		w.next.Hash, w.missed = common.Hash{}, w.missed+1
	} else if err != nil {
		return false
	} else {
		w.next.Hash, w.missed, expired = b.Parent, 0, f.index.expiry.passed(c.id, b.Time)
	}
	w.underWay = w.next.Number > w.lowest && w.missed < maxHole && !expired
	w.next.Number--
	return true
}

// copyOne sees to it that a final block is held and marked. Its error is errNotHeld only if every peer has said so.
func (f *Filler) copyOne(c *chainFiller, id blockID) (Block, error) {
	for f.index.memory.congested() && sleep.For(f.ctx, congestionPause) {
	}
	id = f.index.resolve(id)
	b, held := f.index.header(id)
	if held {
		f.copyPace.pay(f.ctx, lookupCost)
	} else {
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
