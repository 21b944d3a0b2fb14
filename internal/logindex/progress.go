package logindex

import (
	"bytes"
	"slices"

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
	// Done is set once the filling has reached expiry or genesis, or with no archive the disk's budget.
	Done bool
	// ArchiveError is what failed when the chain's archive was last attended to. Anyone may be shown it.
	ArchiveError error
}

// Progress reports on each chain, in the order of their IDs.
func (f *Filler) Progress() []Progress {
	var all []Progress
	for _, held := range f.chains.Range {
		p := f.progress(held.(*chainFiller))
		if now := f.index.expiry.now(p.Chain); now > p.Since {
			p.Share = min(1, float64(now-p.Since)/float64(f.index.expiry.windowSeconds))
		}
		all = append(all, p)
	}
	slices.SortFunc(all, func(a, b Progress) int { return bytes.Compare(a.Chain[:], b.Chain[:]) })
	return all
}

func (f *Filler) progress(c *chainFiller) Progress {
	p := c.backfill.report()
	p.Chain, p.Since = c.id, max(p.Time, f.index.horizon.Load())
	if f.index.archive != nil {
		archived := c.shelf.status.Load()
		// Only whole segments are archived. The final blocks above them are at hand once the backfill has passed them.
		final, _ := c.backfill.finalHead()
		joined := p.Done || p.Number <= archivedBelow(final.Number)
		p.Done, p.ArchiveError = joined && archived.complete, archived.err
		if joined && (archived.current || archived.newestTime > p.Since) {
			p.Since = min(p.Since, archived.oldestTime)
			p.Number, p.Time = min(p.Number, archived.lowest), min(p.Time, archived.oldestTime)
		}
	}
	return p
}

// Lowest returns the number and timestamp of the lowest final block that a chain's history has been filled to.
func (f *Filler) Lowest(chain message.ChainID) (number, time uint64) {
	var p Progress
	if c := f.chain(chain); c != nil {
		p = f.progress(c)
	}
	return p.Number, p.Time
}
