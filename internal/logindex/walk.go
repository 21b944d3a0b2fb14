package logindex

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	backfillRetry    = time.Second
	maxBackfillRetry = time.Minute // a node that has pruned its history never will answer
	congestionPause  = 20 * time.Millisecond
	// Blocks already held are paid for in lots, or each would queue behind other chains' fetches.
	backfillLot = 100 * lookupCost
	// The backfill takes backfillCores. It takes urgentCores for the final blocks of the
	// last urgentSpan, as so many messages name those that checks would be slow without them.
	backfillCores, urgentCores, urgentSpan = 0.25, 2, 10 * time.Minute
)

// walk is the backfill's way down through one chain's final blocks. It fetches and marks those that this validator is to hold.
type walk struct {
	*Filler
	chain *chainFiller
	// owed is what it has yet to pay for.
	owed cost
	// objectRead is the segment whose object it read last. A second reading would give no more.
	objectRead *segmentID
	// The last run brought the blocks from ranTo to just below ranFrom. Any that the disk has not kept are fetched singly.
	ranTo, ranFrom uint64
}

func (f *Filler) fillBack(c *chainFiller) {
	w := &walk{Filler: f, chain: c}
	for retry := backfillRetry; f.ctx.Err() == nil; {
		f.beginAgainIfDue()
		g, at := c.backfill.newestGap()
		switch copying := f.lacksUnserved(c) && !c.copied.Load() && len(f.peers()) > 0; {
		case g == nil:
			sleep.Unless(f.ctx, maxBackfillRetry, c.backfill.wake)
		case copying || f.index.memory.congested():
			sleep.For(f.ctx, congestionPause)
		case w.step(g, at):
			retry = backfillRetry
		case w.awaitsArchive(at):
			w.meetHole(at)
			sleep.For(f.ctx, backfillRetry)
		default:
			w.meetHole(at)
			sleep.Unless(f.ctx, retry, c.backfill.wake)
			if retry = min(2*retry, maxBackfillRetry); retry == maxBackfillRetry {
				w.objectRead = nil
			}
		}
	}
}

// step moves a gap on from where it is, and reports whether it could.
func (w *walk) step(g *gap, at gap) bool {
	b, passed := w.pass(at)
	if !passed && at.time > 0 && w.index.expiry.passed(w.chain.id, at.time) { // Nobody need have kept it.
		b = Block{Number: at.next.Number, Time: at.time}
	} else if !passed {
		return false
	}
	if hole := w.chain.hole.Load(); hole != nil && hole.blockID == at.nextID(w.chain.id) {
		w.chain.hole.Store(nil)
	}
	w.chain.backfill.passed(g, b, w.endsWalk(w.chain, b.Number, b.Time))
	return true
}

// meetHole is called when a gap cannot be moved on. What lies below is filled once, and again if other peers are heard.
func (w *walk) meetHole(at gap) {
	id, peers := at.nextID(w.chain.id), w.peers()
	last := w.chain.hole.Load()
	isNew := last == nil || last.blockID != id || last.overlooked(peers)
	if isNew && !w.index.isUnserved(id.chain) && w.fillBelowHole(id) {
		w.chain.hole.Store(&deniedBlock{id, denials{lacked: true, deniers: peers}})
	}
}

// pass sees to a gap's next block, or to its whole segment, and returns the lowest block that it has passed.
func (w *walk) pass(at gap) (b Block, passed bool) {
	id, pace := at.nextID(w.chain.id), w.backfillPace
	if !w.index.expiry.isOlder(id.chain, at.time, urgentSpan) {
		pace = w.urgentPace
	} else if w.Copying(id.chain) {
		pace = w.copyPace
	}
	b, passed = w.passSegment(id, at)
	if !passed {
		b, passed = w.passBlock(id, at, pace)
	}
	if w.owed += lookupCost; w.owed >= backfillLot {
		pace.pay(w.ctx, w.owed)
		w.owed = 0
	}
	return b, passed
}

// passSegment returns the lowest block in a block's segment, if the segment is sealed, or is for others to hold.
func (w *walk) passSegment(id blockID, at gap) (lowest Block, passed bool) {
	in := id.segment()
	if at.lowest > in.first {
		return lowest, false
	}
	if lowest, passed = w.index.disk.sealedBelow(id); passed {
		w.owed += backfillLot
		return lowest, true
	}
	if id.number != in.top() || !w.index.isSpare(in, at.time) || !w.index.nearlyFull() {
		return lowest, false
	}
	if _, held := w.index.header(id); held { // It may as well be marked, and be of use until it makes room.
		return lowest, false
	}
	w.owed += backfillLot
	return w.finalHeader(height{in.chain, in.first})
}

// finalHeader asks the holders, and then the nodes, which block is final at a height.
func (w *walk) finalHeader(at height) (b Block, known bool) {
	id := blockID{height: at}
	if p, _, err := w.readPeersPage(pageID{blockID: id}, digests); err == nil {
		return p.Block, true
	}
	ctx, cancel := context.WithTimeout(w.ctx, fetchTimeout)
	defer cancel()
	header, err := w.chain.header(ctx, id)
	return w.chain.blockOf(header), err == nil && header.Number == at.number && !header.Spoiled()
}

// passBlock sees to it that a block is held and marked. It fetches some of the missing ones below with it.
func (w *walk) passBlock(id blockID, at gap, pace *pace) (b Block, held bool) {
	if b, held = w.index.header(id); !held {
		w.fetchRun(id, at, pace)
		b, held = w.index.header(id)
	}
	if !held {
		return b, false
	}
	if _, r := w.index.disk.find(id); r == nil { // Memory may outlast a segment that was dropped, or a write that was refused.
		// If there is still no room, the walk is made again once there is.
		if errors.Is(w.index.save(w.ctx, id), errWriteFailed) {
			w.chain.unsaved.Store(true)
		}
	}
	w.index.link(id)
	return b, true
}

// fetchRun fetches a block and its run: from the peers, the archive, or else the nodes.
func (w *walk) fetchRun(id blockID, at gap, pace *pace) {
	lowest := id.number
	keep := func(p *packed, spent cost) bool {
		w.ranTo, w.ranFrom = p.Number, id.number+1
		w.keepFetched(p)
		pace.pay(w.ctx, spent)
		return !w.endsWalk(w.chain, p.Number, p.Time)
	}
	if id.number < w.ranTo || id.number >= w.ranFrom {
		lowest = w.index.disk.lacksDownTo(id.height, at.lowest)
		if w.runFromCopies(id, lowest, keep) {
			lowest = id.number
		} else if w.awaitsArchive(at) {
			return
		}
	}
	spent, err := w.obtain(w.ctx, w.chain, "backfill", id)
	w.owed += spent
	if p := w.index.memory.block(id); err == nil && p != nil && lowest < id.number && p.logs <= maxRunLogs/runReads {
		w.runFromChain(w.chain, p, lowest, keep)
	}
}

// runFromCopies reports whether the peers or the archive gave a run.
func (w *walk) runFromCopies(top blockID, lowest uint64, keep keeper) bool {
	if lowest < top.number && w.runFromPeers(top, lowest, keep) {
		return true
	}
	in := top.segment()
	if (w.objectRead != nil && *w.objectRead == in) || !w.chain.shelf.holds(in.first) {
		return false
	}
	w.objectRead = &in
	return w.runFromArchive(w.chain, top, lowest, keep)
}

// keepFetched adds a block once memory has room for it.
func (w *walk) keepFetched(p *packed) {
	for w.index.memory.congested() && sleep.For(w.ctx, congestionPause) {
	}
	if _, held := w.index.header(p.id()); !held {
		w.index.keep(p)
	}
}

// awaitsArchive reports whether the archive is being filled, and has yet to reach an old block. One
// validator reads each block from the nodes for that, and the others had better take it from there.
func (w *walk) awaitsArchive(at gap) bool {
	next, shelf := height{w.chain.id, at.next.Number}, &w.chain.shelf
	status := shelf.status.Load()
	filling := w.archiving(next) != nil && !status.complete && status.err == nil
	return filling && !shelf.holds(next.segment().first) && w.index.expiry.isOlder(next.chain, at.time, everywhereSpan)
}

// endsWalk reports whether a block is the last that is worth keeping.
func (f *Filler) endsWalk(c *chainFiller, number, timestamp uint64) bool {
	// The budget does not end the walk above the last whole segment, as the archive will not have those blocks.
	final, _ := c.backfill.finalHead()
	inTail := f.index.archive != nil && number > archivedBelow(final.Number)
	return f.index.expiry.passed(c.id, timestamp) || (timestamp < f.index.horizon.Load() && !inTail)
}

// lacksDownTo returns the number down to which the disk has no block below a height, within its segment and a bound.
func (d *disk) lacksDownTo(from height, bound uint64) uint64 {
	s, lowest := d.existing(from.segment()), from.number
	for lowest > max(bound, from.segment().first) && (s == nil || len(s.slot(lowest-1).blocks) == 0) {
		lowest--
	}
	return lowest
}
