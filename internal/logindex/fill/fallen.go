package fill

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
)

// A node may delete a block that its chain has dropped, however healthy it is. Only that block's logs show that a late
// consumer must fall, if the chain builds nothing in its place. So every validator copies them from its peers, and keeps them.

const (
	fallenPause = time.Second
	// fallenAskWait is how long a peer's question waits for a look at the fallen blocks.
	fallenAskWait = time.Second
)

// lacksFallen reports whether this index has just been opened, and has yet to ask its peers for some fallen block.
// A chain chooses how many there are and how large, so that has a bound. The copying goes on afterwards.
func (f *Filler) lacksFallen(c *chainFiller) bool {
	return f.index.Fallen != nil && !c.fallenCopied.Load() && time.Now().Before(c.fallenDue)
}

// lacksFallenNow is lacksFallen for the blocks that have fallen by now, however long ago the index was opened.
// It has the same bound, counted from when the copying fell behind.
func (f *Filler) lacksFallenNow(c *chainFiller) bool {
	if f.index.Fallen == nil {
		return false
	}
	for range f.index.Fallen(c.id) {
		if f.awaitFallen(c) {
			return false
		}
		since := c.fallenBehind.Load()
		return since == nil || time.Since(*since) < f.copyWait
	}
	return false
}

// awaitFallen reports whether a look at the fallen blocks, begun after the call, soon leaves none to copy.
func (f *Filler) awaitFallen(c *chainFiller) bool {
	ctx, cancel := context.WithTimeout(f.ctx, fallenAskWait)
	defer cancel()
	reply := make(chan bool, 1)
	select {
	case c.fallenAsks <- reply:
	case <-ctx.Done():
		return false
	}
	select {
	case copied := <-reply:
		return copied
	case <-ctx.Done():
		return false
	}
}

// fallenWalk is what is known after a look at each of a chain's fallen blocks.
type fallenWalk struct {
	// settled has those that are on the disk, or that the peers have denied.
	settled map[api.Block]bool
	// unsynced is set if some of those may not outlast a loss of power.
	unsynced bool
	denials
}

func (f *Filler) keepCopyingFallen(c *chainFiller) {
	var walk fallenWalk
	for pause := time.Duration(0); ; {
		reply, awaited := make(chan bool, 1), !c.fallenCopied.Load()
		select {
		case reply = <-c.fallenAsks:
			awaited = true
		case <-time.After(pause):
		case <-f.ctx.Done():
			return
		}
		began := time.Now()
		c.fallenBehind.CompareAndSwap(nil, &began)
		copied := f.copyFallen(c, &walk)
		if copied && awaited && walk.unsynced {
			copied = f.index.SyncNow(f.ctx, c.id)
			walk.unsynced = !copied
		}
		if copied {
			c.fallenCopied.Store(true)
		}
		if copied || len(f.peers()) == 0 { // Time without a peer does not count towards the bound.
			c.fallenBehind.Store(nil)
		}
		reply <- copied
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
	for b := range f.index.Fallen(c.id) {
		if f.ctx.Err() != nil {
			return false
		}
		if !w.settled[b] {
			if _, err := f.copyOne(&w.denials, logindex.BlockAt(c.id, b.Number, b.Hash)); err != nil && !errors.Is(err, logindex.ErrNotHeld) {
				failed = true
				continue
			}
			w.unsynced = true
		}
		settled[b] = true
	}
	w.settled = settled
	return !failed && w.conclusive(f.peers())
}
