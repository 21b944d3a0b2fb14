package logindex

import (
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// A node may delete a block that its chain has dropped, however healthy it is. Only that block's logs show that a late
// consumer must fall, if the chain builds nothing in its place. So every validator copies them from its peers, and keeps them.

const fallenPause = time.Second

// lacksFallen reports whether this index has just been opened, and has yet to ask its peers for some fallen block.
// A chain chooses how many there are and how large, so that has a bound. The copying goes on afterwards.
func (f *Filler) lacksFallen(c *chainFiller) bool {
	return f.index.fallen != nil && !c.fallenCopied.Load() && time.Now().Before(c.fallenDue)
}

// fallenWalk is what is known after a look at each of a chain's fallen blocks.
type fallenWalk struct {
	// settled has those that are held, or that the peers have denied.
	settled map[api.Block]bool
	denials
}

func (f *Filler) keepCopyingFallen(c *chainFiller) {
	var walk fallenWalk
	for pause := time.Duration(0); sleep.For(f.ctx, pause); {
		if f.copyFallen(c, &walk) {
			c.fallenCopied.Store(true)
		}
		if pause = fallenPause; f.lacksFallen(c) {
			pause = copyPause
		}
	}
}

// copyFallen asks for each block that is not settled, and reports whether all that the peers have is now held.
func (f *Filler) copyFallen(c *chainFiller, w *fallenWalk) bool {
	if w.overlooked(f.peers()) {
		*w = fallenWalk{}
	}
	settled, failed := make(map[api.Block]bool, len(w.settled)), false
	for b := range f.index.fallen(c.id) {
		if f.ctx.Err() != nil {
			return false
		}
		if !w.settled[b] {
			if _, err := f.copyOne(&w.denials, blockID{height{c.id, b.Number}, b.Hash}); err != nil && !errors.Is(err, errNotHeld) {
				failed = true
				continue
			}
		}
		settled[b] = true
	}
	w.settled = settled
	return !failed && w.conclusive(f.peers())
}

// keepsFallen reports whether a chain's lowest segment must stay for a fallen block's sake. A chain
// that takes an even share of the disk or more is not spared, or it could push all the others off the disk.
func (x *Index) keepsFallen(id segmentID) bool {
	all := &x.disk.catalog
	if x.fallen == nil || all.bytesOf(id.chain)*int64(len(all.chains())) >= all.totalBytes.Load() {
		return false
	}
	for b := range x.fallen(id.chain) {
		if (height{id.chain, b.Number}).segment() == id {
			return true
		}
	}
	return false
}
