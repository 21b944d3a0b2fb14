package fill

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

const (
	backfillRetry    = time.Second
	maxBackfillRetry = time.Minute // a node that has pruned its history never will answer
	maxSavePause     = time.Hour
	congestionPause  = 20 * time.Millisecond
	// Blocks already held are paid for in lots, or each would queue behind other chains' fetches.
	backfillLot = 100 * pace.Lookup
	// The backfill takes backfillCores. It takes urgentCores for the final blocks of the
	// last urgentSpan, as so many messages name those that checks would be slow without them.
	backfillCores, urgentCores, urgentSpan = 0.25, 2, 10 * time.Minute
)

// walk is the backfill's way down through one chain's final blocks. It fetches and marks those that this validator is to hold.
type walk struct {
	*Filler
	chain *chainFiller
	// owed is what it has yet to pay for.
	owed pace.Cost
	// objectRead is the segment whose object it read last. A second reading would give no more.
	objectRead *logindex.SegmentID
	// The last run brought the blocks from ranTo to just below ranFrom. Any that the disk has not kept are fetched singly.
	ranTo, ranFrom uint64
	// unsavedIn is the last round in which a write failed. It last began again for that at savedAgain, and next does after savePause.
	unsavedIn  uint64
	savedAgain time.Time
	savePause  time.Duration
}

func (f *Filler) fillBack(c *chainFiller) {
	w := &walk{Filler: f, chain: c}
	for retry := backfillRetry; f.ctx.Err() == nil; {
		f.beginAgainIfDue()
		round := c.backfill.rounds.Load()
		g, at := c.backfill.newestGap()
		switch copying := f.lacksUnserved(c) && !c.copied.Load() && len(f.peers()) > 0; {
		case g == nil:
			w.saveAgainIfDue(round)
			sleep.Unless(f.ctx, maxBackfillRetry, c.backfill.wake)
		case copying || f.index.Memory.Congested():
			sleep.For(f.ctx, congestionPause)
		case w.step(g, at):
			retry = backfillRetry
		case w.awaitsArchive(at):
			w.meetHole(at)
			sleep.For(f.ctx, backfillRetry)
		default:
			w.meetHole(at)
			w.saveAgainIfDue(round)
			sleep.Unless(f.ctx, retry, c.backfill.wake)
			if retry = min(2*retry, maxBackfillRetry); retry == maxBackfillRetry {
				w.objectRead = nil
			}
		}
	}
}

// saveAgainIfDue is called when a round of the walk can go no further. It begins another if this one has passed a block
// that the disk failed to write, as the nodes may prune that. The pause doubles while the failure lasts.
func (w *walk) saveAgainIfDue(round uint64) {
	switch {
	case !w.chain.unsaved.Load() || w.unsavedIn < round:
		w.chain.unsaved.Store(false)
		w.savePause = 0
	case time.Since(w.savedAgain) >= w.savePause:
		w.savedAgain, w.savePause = time.Now(), min(2*w.savePause+backfillRetry, maxSavePause)
		w.chain.walkAgain()
	}
}

// step moves a gap on from where it is, and reports whether it could.
func (w *walk) step(g *gap, at gap) bool {
	b, passed := w.pass(at)
	if !passed && at.time > 0 && w.index.Expiry.Passed(w.chain.id, at.time) { // Nobody need have kept it.
		b = logindex.Block{Number: at.next.Number, Time: at.time}
	} else if !passed {
		return false
	}
	if hole := w.chain.hole.Load(); hole != nil && hole.BlockID == at.nextID(w.chain.id) {
		w.chain.hole.Store(nil)
	}
	if w.index.Expiry.Passed(w.chain.id, b.Time) {
		w.index.Expiry.NotePassed(w.chain.id, b.Number+1)
	}
	w.chain.backfill.passed(g, b, w.endsWalk(w.chain, b.Number, b.Time))
	return true
}

// meetHole is called when a gap cannot be moved on. What lies below is filled once, and again if other peers are heard.
func (w *walk) meetHole(at gap) {
	id, peers := at.nextID(w.chain.id), w.peers()
	last := w.chain.hole.Load()
	isNew := last == nil || last.BlockID != id || last.overlooked(peers)
	if isNew && !w.index.IsUnserved(id.Chain) && w.fillBelowHole(id) {
		w.chain.hole.Store(&deniedBlock{id, denials{lacked: true, deniers: peers}})
	}
}

// pass sees to a gap's next block, or to its whole segment, and returns the lowest block that it has passed.
func (w *walk) pass(at gap) (b logindex.Block, passed bool) {
	id, share := at.nextID(w.chain.id), w.backfillPace
	if !w.index.Expiry.IsOlder(id.Chain, at.time, urgentSpan) {
		share = w.urgentPace
	} else if w.Copying(id.Chain) {
		share = w.copyPace
	}
	b, passed = w.passSegment(id, at)
	if !passed {
		b, passed = w.passBlock(id, at, share)
	}
	if w.owed += pace.Lookup; w.owed >= backfillLot {
		share.Pay(w.ctx, w.owed)
		w.owed = 0
	}
	return b, passed
}

// passSegment returns the lowest block in a block's segment, if the segment is sealed, or is for others to hold.
func (w *walk) passSegment(id logindex.BlockID, at gap) (lowest logindex.Block, passed bool) {
	in := id.Segment()
	if at.lowest > in.First {
		return lowest, false
	}
	if lowest, passed = w.index.Disk.SealedBelow(id); passed {
		w.owed += backfillLot
		return lowest, true
	}
	if id.Number != in.Top() || !w.leavesToOthers(in, at.time) {
		return lowest, false
	}
	if _, held := w.index.Header(id); held { // It may as well be marked, and be of use until it makes room.
		return lowest, false
	}
	w.owed += backfillLot
	return w.finalHeader(logindex.Height{Chain: in.Chain, Number: in.First})
}

// leavesToOthers reports whether the disk would soon evict a segment, given the timestamp of a block in it.
func (w *walk) leavesToOthers(id logindex.SegmentID, timestamp uint64) bool {
	x := w.index
	isSpare := x.IsSpare(id, timestamp) && x.NearlyFull()
	isYielded := x.Shortage.HasYielded() && !x.IsUnserved(id.Chain) && len(w.listedAbove(id)) > 0
	return isSpare || isYielded || (timestamp < x.LeftUntil() && x.Archived(id))
}

// finalHeader asks the holders, and then the nodes, which block is final at a height.
func (w *walk) finalHeader(at logindex.Height) (b logindex.Block, known bool) {
	id := logindex.BlockID{Height: at}
	if p, _, err := w.readPeersPage(logindex.PageID{BlockID: id}, digests); err == nil {
		return p.Block, true
	}
	ctx, cancel := context.WithTimeout(w.ctx, fetchTimeout)
	defer cancel()
	header, err := w.chain.header(ctx, id)
	return w.chain.blockOf(header), err == nil && header.Number == at.Number && !header.Spoiled()
}

// passBlock sees to it that a block is held and marked. It fetches some of the missing ones below with it.
func (w *walk) passBlock(id logindex.BlockID, at gap, share *pace.Pace) (b logindex.Block, held bool) {
	if b, held = w.index.Header(id); !held {
		w.fetchRun(id, at, share)
		b, held = w.index.Header(id)
	}
	if !held {
		return b, false
	}
	if !w.index.Disk.Has(id) { // Memory may outlast a segment that was dropped, or a write that was refused.
		// If there is still no room, the walk is made again once there is.
		if errors.Is(w.index.Save(w.ctx, id), logindex.ErrWriteFailed) {
			w.unsavedIn = w.chain.backfill.rounds.Load()
			w.chain.unsaved.Store(true)
		}
	}
	w.index.Link(id)
	return b, true
}

// fetchRun fetches a block and its run: from the peers, the archive, or else the nodes.
func (w *walk) fetchRun(id logindex.BlockID, at gap, share *pace.Pace) {
	lowest := id.Number
	keep := func(p *logindex.Packed, spent pace.Cost) bool {
		w.ranTo, w.ranFrom = p.Number, id.Number+1
		w.keepFetched(p)
		share.Pay(w.ctx, spent)
		return !w.endsWalk(w.chain, p.Number, p.Time)
	}
	if id.Number < w.ranTo || id.Number >= w.ranFrom {
		lowest = w.index.Disk.LacksDownTo(id.Height, at.lowest)
		if w.runFromCopies(id, lowest, keep) {
			lowest = id.Number
		} else if w.awaitsArchive(at) {
			return
		}
	}
	spent, err := w.obtain(w.ctx, w.chain, "backfill", id)
	w.owed += spent
	if p := w.index.Memory.Block(id); err == nil && p != nil && lowest < id.Number && p.Logs <= maxRunLogs/runReads {
		w.runFromChain(w.chain, p, lowest, keep)
	}
}

// runFromCopies reports whether the peers or the archive gave a run.
func (w *walk) runFromCopies(top logindex.BlockID, lowest uint64, keep keeper) bool {
	if lowest < top.Number && w.runFromPeers(top, lowest, keep) {
		return true
	}
	in := top.Segment()
	if (w.objectRead != nil && *w.objectRead == in) || !w.chain.shelf.Holds(in.First) {
		return false
	}
	w.objectRead = &in
	return w.runFromArchive(w.chain, top, lowest, keep)
}

// keepFetched adds a block once memory has room for it.
func (w *walk) keepFetched(p *logindex.Packed) {
	for w.index.Memory.Congested() && sleep.For(w.ctx, congestionPause) {
	}
	if _, held := w.index.Header(p.ID()); !held {
		w.index.Keep(p)
	}
}

// awaitsArchive reports whether the archive is being filled, and has yet to reach an old block. One
// validator reads each block from the nodes for that, and the others had better take it from there.
func (w *walk) awaitsArchive(at gap) bool {
	next, shelf := logindex.Height{Chain: w.chain.id, Number: at.next.Number}, w.chain.shelf
	status := shelf.LastStatus()
	filling := w.archiving(next) != nil && !status.Complete && status.Err == nil
	return filling && !shelf.Holds(next.Segment().First) && w.index.Expiry.IsOlder(next.Chain, at.time, logindex.EverywhereSpan)
}

// endsWalk reports whether a block is the last that is worth keeping: it has expired, or all below it are left to the archive.
func (f *Filler) endsWalk(c *chainFiller, number, timestamp uint64) bool {
	archived := c.shelf.LastStatus()
	restIsArchived := archived.Complete && number <= archived.End
	return f.index.Expiry.Passed(c.id, timestamp) || (restIsArchived && timestamp < f.index.LeftUntil())
}
