package logindex

import (
	"bytes"
	"slices"
	"time"

	"github.com/meridian-network/belay/message"
)

// Progress says how far a chain's history has been filled.
type Progress struct {
	Chain message.ChainID
	// Number and Time are those of the lowest final block reached, on disk or in the archive.
	Number, Time uint64
	// Since is the timestamp from which every final block is at hand. It is above Time once the disk
	// has dropped blocks that no archive holds. An older block is fetched when it is asked about.
	Since uint64
	// Share is the part of the expiry window that lies after Since, from 0 to 1.
	Share float64
	// Done is set once the filling has reached expiry or genesis, or the disk's budget, and any archive is complete.
	// It is not set while the disk may lack some of its share above that.
	Done bool
	// ArchiveError is what failed when the chain's archive was last attended to. Anyone may be shown it.
	ArchiveError error
}

// Progress reports on each chain, in the order of their IDs.
func (f *Filler) Progress() []Progress {
	squeezed := f.index.shortage.squeezed.Load() // This comes first, as the end of a squeeze makes a refill due.
	f.beginAgainIfDue()
	var all []Progress
	for _, held := range f.chains.Range {
		p := f.progress(held.(*chainFiller))
		p.Done = p.Done && !squeezed && !f.mayLackShare(held.(*chainFiller))
		_, final := held.(*chainFiller).backfill.finalBlock()
		if now := max(f.index.expiry.now(p.Chain), min(final, uint64(time.Now().Unix()))); now > p.Since {
			p.Share = min(1, float64(now-p.Since)/float64(f.index.expiry.windowSeconds))
		}
		all = append(all, p)
	}
	slices.SortFunc(all, func(a, b Progress) int { return bytes.Compare(a.Chain[:], b.Chain[:]) })
	return all
}

// mayLackShare reports whether the disk may lack blocks that it is to hold, wherever the backfill stands.
func (f *Filler) mayLackShare(c *chainFiller) bool {
	return f.index.yielded.Load() || c.unasked.Load() || (f.lacksUnserved(c) && len(f.peers()) > 0)
}

func (f *Filler) progress(c *chainFiller) Progress {
	p := c.backfill.report()
	p.Chain, p.Since = c.id, max(p.Time, f.index.horizon.Load())
	if f.index.archive == nil {
		return p
	}
	// The archive takes only whole segments, and counts only if every final block above those that it has is held.
	archived := c.shelf.status.Load()
	final, finalTime := c.backfill.finalBlock()
	end := archivedBelow(final.Number)
	since, joined := f.tailSince(blockID{height{c.id, final.Number}, final.Hash}, finalTime)
	joined = joined && !c.backfill.skips(archived.top, end)
	walked, reached := p.Done || f.index.expiry.passed(c.id, p.Time), p.Number
	p.Done, p.ArchiveError = joined && archived.complete && archived.end == end, archived.err
	if !joined {
		p.Since = max(p.Since, since)
	} else if archived.top > 0 && (archived.top == end || archived.newestTime > p.Since) {
		p.Since = min(p.Since, archived.oldestTime)
		p.Number, p.Time = min(p.Number, archived.lowest), min(p.Time, archived.oldestTime)
	}
	if p.Done && !walked { // All can be checked, but this disk still lacks some of its share.
		p.Done, p.Number = false, reached
	}
	return p
}

// tailSince looks for the blocks from a finalized head down to the last whole segment. It
// returns the timestamp of the lowest that it came to, and whether all are held or have expired.
func (f *Filler) tailSince(final blockID, finalTime uint64) (since uint64, whole bool) {
	id, since := final, finalTime
	for range final.number + 1 - archivedBelow(final.number) {
		if f.index.expiry.passed(id.chain, since) {
			break
		}
		b, held := f.index.header(id)
		if !held {
			return since, false
		}
		id, since = b.parentID(), b.Time
	}
	return since, true
}

// Lowest returns the number and timestamp of the lowest final block that a chain's history has been filled to. Blocks above it may be missing.
func (f *Filler) Lowest(chain message.ChainID) (number, time uint64) {
	c := f.chain(chain)
	if c == nil {
		return 0, 0
	}
	p := c.backfill.report()
	final, _ := c.backfill.finalHead()
	archived, end := c.shelf.status.Load(), archivedBelow(final.Number)
	if archived.top > 0 && archived.lowest < p.Number && (p.Done || p.Number <= end) {
		return archived.lowest, archived.oldestTime
	}
	return p.Number, p.Time
}
