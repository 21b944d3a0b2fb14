package fill

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/message"
)

// Once a chain's nodes are gone, the validators' disks may have the only copies of its logs, and a message may name those
// until they expire. So a new disk copies all that the peers have, and keeps them.
//
// What is archived is copied too, if it fits. An object may be damaged at any time, and only the disks could then mend it.

const (
	copyPause = 250 * time.Millisecond
	// maxHole is how many blocks in a row no peer may hold, before the peers are asked where the hole ends.
	maxHole = logindex.SegmentHeights
	// maxCopyWait is how long a validator stays unready for fallen blocks.
	maxCopyWait = 2 * time.Minute
)

// Copying reports whether this index has just been opened, and may still lack blocks of a chain that only its peers have.
func (f *Filler) Copying(chain message.ChainID) bool {
	return f.Uncopied(chain) && len(f.peers()) > 0
}

// Uncopied is [Filler.Copying], whether or not a peer is heard at this moment.
func (f *Filler) Uncopied(chain message.ChainID) bool {
	c := f.chain(chain)
	return c != nil && (f.lacksFallen(c) || !c.copied.Load())
}

// Lacking is [Filler.Copying], however long ago the index was opened. The chain may have died since, or dropped blocks.
// It is for a peer that asks. So there is one, though none may be heard at this moment. It may take a second.
func (f *Filler) Lacking(chain message.ChainID) bool {
	c := f.chain(chain)
	return c != nil && (f.lacksUnserved(c) || f.lacksFallenNow(c))
}

func (f *Filler) lacksUnserved(c *chainFiller) bool {
	return f.index.IsUnserved(c.id) && (!c.holdsAll.Load() || f.copyingTrails(c))
}

// copyingTrails reports whether finality has passed the last walk of an unserved chain. It leaps after a restore.
func (f *Filler) copyingTrails(c *chainFiller) bool {
	final, _ := c.backfill.finalHead()
	return c.markedBelow.Load() <= final.Number
}

// keepCopying copies a chain's blocks from the peers whenever its nodes are gone. The backfill is not enough:
// it has only final blocks, and ends at the first that nobody has.
func (f *Filler) keepCopying(c *chainFiller) {
	var walk copyWalk
	for ok := true; ok; ok = sleep.For(f.ctx, sleep.Aligned(copyPause)) {
		if !f.index.IsUnserved(c.id) {
			c.holdsAll.Store(false)
			c.unasked.Store(false)
			c.missed.Store(nil)
			if !c.copied.Load() && f.hasPeersShare(c) {
				f.noteCopied(c)
			}
			walk = copyWalk{} // What it has passed may now make room.
			continue
		}
		if !walk.underWay && walk.unwritten != nil && f.refusalHasChanged(&walk) {
			walk = copyWalk{}
		}
		if !walk.underWay && f.beginWalk(c, &walk) {
			c.holdsAll.Store(false)
		}
		for walk.underWay && f.index.IsUnserved(c.id) && f.copyNext(c, &walk) {
		}
		if walk.end == 0 || walk.underWay {
			continue
		}
		// With no peer alive, it has only marked what this disk has.
		c.markedBelow.Store(walk.end)
		c.unasked.Store(walk.lacked && f.omitsAVoter(walk.deniers))
		c.missed.Store(&denials{walk.lacked, slices.Clone(walk.deniers)})
		if walk.owed || !walk.conclusive(f.peers()) {
			continue
		}
		if !c.holdsAll.Load() && !f.index.SyncNow(f.ctx, c.id) {
			walk = copyWalk{}
			continue
		}
		if c.holdsAll.Store(true); !f.index.WasNew || !c.unasked.Load() {
			f.noteCopied(c)
		}
	}
}

// refusalHasChanged reports whether the refused block has since been written, here or elsewhere, or is gone.
func (f *Filler) refusalHasChanged(w *copyWalk) bool {
	id := *w.unwritten
	if _, err := f.copyOne(new(denials), id); err == nil || errors.Is(err, logindex.ErrNotHeld) {
		return true
	}
	return f.index.Archived(id.Segment()) || f.mayBeOnADisk(id, f.peersToAsk()) != w.owed
}

// mayBeOnADisk is false only if there are peers, and each says that its disk lacks a block.
func (f *Filler) mayBeOnADisk(id logindex.BlockID, peers []string) bool {
	return len(peers) == 0 || slices.ContainsFunc(peers, func(addr string) bool {
		_, err := f.pullFromDisk(f.ctx, addr, id)
		return !errors.Is(err, logindex.ErrNotHeld)
	})
}

// copyWalk goes through the blocks that are not yet final, and then down through the final ones that are below end, as far as lowest.
type copyWalk struct {
	underWay bool
	// unfinalized is what is left of listed. A validator that was behind may learn of more while finality stands still.
	listed, unfinalized []api.Block
	lowest, end         uint64
	// next has no hash if the block above it was not to be had. missed counts such blocks in a row,
	// and missedArchived those among them that have been archived.
	next                   api.Block
	missed, missedArchived int
	// unwritten, unless nil, is a block that is not archived, and that the disk did not take.
	// Once either has it, the walk is made again.
	unwritten *logindex.BlockID
	// owed is set if that block may be on a peer's disk, which must then not be replaced.
	owed bool
	// denials are those of this walk, and of any that it continues.
	denials
}

// denials says who was asked for the blocks that were not to be had.
type denials struct {
	// lacked is set if there was such a block. deniers are the peers that were asked for every one.
	lacked  bool
	deniers []string
}

// beginWalk begins a walk if there may be something to copy, and reports whether it has.
func (f *Filler) beginWalk(c *chainFiller, w *copyWalk) bool {
	final, started := c.backfill.finalHead()
	if w.overlooked(f.peers()) {
		*w = copyWalk{}
	}
	var listed []api.Block
	if f.index.Unfinalized != nil {
		listed = f.index.Unfinalized(c.id)
	}
	if !started || final.Number < w.end && slices.Equal(listed, w.listed) && (c.holdsAll.Load() || len(f.peers()) == 0) {
		return false
	}
	if w.listed, w.unfinalized = listed, listed; len(w.unfinalized) > 0 {
		final = w.unfinalized[0] // The filler may have yet to be told of it.
	}
	w.underWay, w.next, w.lowest, w.end = true, final, w.end, final.Number+1
	w.missed, w.missedArchived = 0, 0
	return true
}

// overlooked reports whether some peer was not asked for a block that the others lack, as it was down.
func (w *denials) overlooked(peers []string) bool {
	return w.lacked && slices.ContainsFunc(peers, func(peer string) bool { return !slices.Contains(w.deniers, peer) })
}

// conclusive reports whether none of the peers can have a block that was missed. To hear no peer proves nothing.
func (w *denials) conclusive(peers []string) bool {
	return !w.lacked || len(w.deniers) > 0 && !w.overlooked(peers)
}

func (w *denials) noteDenial(by []string) {
	if !w.lacked {
		w.lacked, w.deniers = true, slices.Clone(by)
	}
	w.deniers = slices.DeleteFunc(w.deniers, func(peer string) bool { return !slices.Contains(by, peer) })
}

// copyNext takes one step, and reports false if that must be tried again later.
func (f *Filler) copyNext(c *chainFiller, w *copyWalk) bool {
	if len(w.unfinalized) > 0 {
		next := w.unfinalized[0]
		if _, err := f.copyStep(w, logindex.BlockAt(c.id, next.Number, next.Hash)); err != nil && !errors.Is(err, logindex.ErrNotHeld) {
			return false
		}
		w.unfinalized = w.unfinalized[1:]
		return true
	}
	if w.missed-w.missedArchived >= maxHole {
		return f.passHole(c, w)
	}
	id, expired := f.index.Resolve(logindex.BlockAt(c.id, w.next.Number, w.next.Hash)), false
	id = f.resolveByDigest(id)
	c.reach(id)
	b, err := f.copyStep(w, id)
	switch {
	case errors.Is(err, logindex.ErrNotHeld):
		w.miss(id.Segment(), f.index.VouchedFor(id.Segment()))
	case err != nil: // However long that lasts, the peer may have the only copy. An object may be damaged, or never have been written.
		return false
	default:
		f.index.Link(b.ID())
		w.next.Hash, w.missed, w.missedArchived, expired = b.Parent, 0, 0, f.index.Expiry.Passed(c.id, b.Time)
	}
	w.underWay = w.next.Number > w.lowest && !expired
	w.next.Number--
	return true
}

// passHole is copyNext after a long hole. The walk goes on where any disk has a segment, or ends.
func (f *Filler) passHole(c *chainFiller, w *copyWalk) bool {
	peers := f.peersToAsk()
	end, err := f.anyHeldBelow(peers, logindex.Height{Chain: c.id, Number: w.next.Number + 1})
	if err != nil {
		return false
	}
	w.noteDenial(peers)
	w.underWay, w.next.Number, w.missed, w.missedArchived = end > w.lowest, end-1, 0, 0
	return true
}

// miss notes that no peer has the next block. Disks drop what is archived, so a hole there does not end the walk.
// But once the hole is long, only each archived segment's highest block is asked for.
func (w *copyWalk) miss(in logindex.SegmentID, archived bool) {
	if w.next.Hash, w.missed = (common.Hash{}), w.missed+1; archived {
		if w.missedArchived++; w.missed >= maxHole {
			w.next.Number = in.First
		}
	}
}

// copyStep is copyOne for a walk, which goes on past a block that the disk does not take.
func (f *Filler) copyStep(w *copyWalk, id logindex.BlockID) (logindex.Block, error) {
	b, err := f.copyOne(&w.denials, id)
	if !errors.Is(err, logindex.ErrUnwritten) {
		return b, err
	}
	id = b.ID()
	if w.owed || f.index.Archived(id.Segment()) {
		return b, nil
	}
	peers := f.peersToAsk()
	w.noteDenial(peers)
	w.owed = f.mayBeOnADisk(id, peers)
	if w.owed || w.unwritten == nil {
		w.unwritten = &id
		f.index.Logger.Warn("log index cannot write what may be the only copy of a block; "+
			"free space, or see that the archive works", "chain", id.Chain, "number", id.Number)
	}
	return b, nil
}

// copyOne sees to it that a block is on the disk, or as much of it as any disk has.
// Its error is errNotHeld only if every live peer has said so. With errUnwritten, the block is in memory.
func (f *Filler) copyOne(w *denials, id logindex.BlockID) (logindex.Block, error) {
	for f.index.Memory.Congested() && sleep.For(f.ctx, congestionPause) {
	}
	if r := f.index.Verified(id, f.payer(f.copyPace)); r != nil {
		f.copyPace.Pay(f.ctx, pace.Lookup)
		return r.Block, f.ctx.Err()
	}
	if p := f.index.Memory.Block(id); p != nil {
		f.copyPace.Pay(f.ctx, pace.Lookup)
		return p.Block, f.index.Save(f.ctx, id)
	}
	peers := f.peersToAsk()
	got, err := f.fromAny(peers, id)
	if f.copyPace.Pay(f.ctx, max(got.cost, pace.FromPeer(0))); errors.Is(err, logindex.ErrNotHeld) {
		w.noteDenial(peers)
		if f.index.Disk.HasAny(id) || errors.Is(err, errNotHeldWhole) {
			return f.mend(f.ctx, id, peers)
		}
	}
	if err != nil {
		return logindex.Block{}, err
	}
	f.index.Keep(got.Packed)
	return got.Block, f.index.Save(f.ctx, got.ID())
}

func (f *Filler) fromAny(peers []string, id logindex.BlockID) (_ fetched, failure error) {
	denial := logindex.ErrNotHeld
	for _, addr := range peers {
		got, err := f.fromPeer(f.ctx, f.link.Begin(), addr, id, func() {})
		switch {
		case err == nil && got.Answers(id):
			return got, nil
		case errors.Is(err, errNotHeldWhole):
			denial = err
		case !errors.Is(err, logindex.ErrNotHeld):
			failure = cmp.Or(err, errOtherBlock)
		}
	}
	return fetched{}, cmp.Or(failure, denial)
}
