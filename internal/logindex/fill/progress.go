package fill

import (
	"bytes"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// Progress says how far a chain's history has been filled.
type Progress struct {
	Chain message.ChainID
	// Number and Time are those of the lowest final block reached, on disk or in the archive.
	Number, Time uint64
	// Since is the timestamp from which every final block is at hand. An older block is fetched when it is asked about.
	Since uint64
	// Share is the part of the expiry window that lies after Since, from 0 to 1.
	Share float64
	// Done is set once the filling has reached expiry or genesis, or what is left to the archive, and any archive is complete.
	// It is not set while the disk may lack some of its share above that.
	Done bool
	// ArchiveError is what failed when the chain's archive was last attended to. Anyone may be shown it.
	ArchiveError error
}

// Progress reports on each chain, in the order of their IDs.
func (f *Filler) Progress() []Progress {
	short := f.index.Shortage.LacksShare() // This comes first, as the end of a shortage makes a refill due.
	f.beginAgainIfDue()
	var all []Progress
	for _, held := range f.chains.Range {
		p := f.progress(held.(*chainFiller))
		p.Done = p.Done && !short && !f.mayLackShare(held.(*chainFiller))
		_, final := held.(*chainFiller).backfill.finalBlock()
		if now := max(f.index.Expiry.Now(p.Chain), min(final, uint64(time.Now().Unix()))); now > p.Since {
			p.Share = min(1, float64(now-p.Since)/float64(f.index.Expiry.WindowSeconds))
		}
		all = append(all, p)
	}
	slices.SortFunc(all, func(a, b Progress) int { return bytes.Compare(a.Chain[:], b.Chain[:]) })
	return all
}

// mayLackShare reports whether the disk may lack blocks that it is to hold, wherever the backfill stands.
func (f *Filler) mayLackShare(c *chainFiller) bool {
	return c.unasked.Load() || c.unsaved.Load() || (f.lacksUnserved(c) && len(f.peers()) > 0)
}

func (f *Filler) progress(c *chainFiller) Progress {
	p := c.backfill.report()
	p.Chain, p.Since = c.id, max(p.Time, f.index.LeftUntil())
	if f.archive == nil {
		return p
	}
	// The archive takes only whole segments, and counts only if every final block above those that it has is held.
	archived := c.shelf.LastStatus()
	final, finalTime := c.backfill.finalBlock()
	end := logindex.ArchivedBelow(final.Number)
	since, joined := f.tailSince(logindex.BlockAt(c.id, final.Number, final.Hash), finalTime)
	joined = joined && !c.backfill.skips(archived.Top, end)
	walked, reached := p.Done || f.index.Expiry.Passed(c.id, p.Time), p.Number
	p.Done, p.ArchiveError = joined && archived.Complete && archived.End == end, archived.Err
	if !joined {
		p.Since = max(p.Since, since)
	} else if archived.Top > 0 && (archived.Top == end || archived.NewestTime > p.Since) {
		p.Since = min(p.Since, archived.OldestTime)
		p.Number, p.Time = min(p.Number, archived.Lowest), min(p.Time, archived.OldestTime)
	}
	if p.Done && !walked { // All can be checked, but this disk still lacks some of its share.
		p.Done, p.Number = false, reached
	}
	return p
}

// tailSince looks for the blocks from a finalized head down to the last whole segment. It
// returns the timestamp of the lowest that it came to, and whether all are held or have expired.
func (f *Filler) tailSince(final logindex.BlockID, finalTime uint64) (since uint64, whole bool) {
	id, since := final, finalTime
	for range final.Number + 1 - logindex.ArchivedBelow(final.Number) {
		if f.index.Expiry.Passed(id.Chain, since) {
			break
		}
		b, held := f.index.Header(id)
		if !held {
			return since, false
		}
		id, since = b.ParentID(), b.Time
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
	archived, end := c.shelf.LastStatus(), logindex.ArchivedBelow(final.Number)
	if archived.Top > 0 && archived.Lowest < p.Number && (p.Done || p.Number <= end) {
		return archived.Lowest, archived.OldestTime
	}
	return p.Number, p.Time
}

// Outlook says whether the disk will fill, and when. An archive that fails counts as none.
func (f *Filler) Outlook() logindex.Outlook {
	archiveWorks := f.archive != nil
	for _, c := range f.chains.Range {
		archiveWorks = archiveWorks && c.(*chainFiller).shelf.LastStatus().Err == nil
	}
	return f.index.Outlook(archiveWorks)
}
