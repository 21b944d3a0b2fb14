package fill

import (
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/pace"
)

// Damage that nobody reads would spread until every copy had it. So only copies are read through when their chain's
// nodes go, after each start, and then regularly. Package archive does the same for its objects.

const (
	scrubInterval = 24 * time.Hour
	// scrubCores lets the regular readings, of the disk and the archive together, take 20 MB a second.
	scrubCores = 0.02
)

func (f *Filler) keepScrubbing(c *chainFiller) {
	for sleep.For(f.ctx, f.scrubInterval) {
		for _, first := range f.index.OnlyCopies(c.id) {
			f.index.Scrub(f.ctx, logindex.SegmentOf(c.id, first), f.payer(f.scrubPace))
		}
		// New walks fetch, or mend, whatever is no longer whole.
		if f.index.Fallen != nil {
			f.copyFallen(c, new(fallenWalk))
		}
		var walk copyWalk
		for f.beginWalk(c, &walk); walk.underWay && f.index.IsUnserved(c.id); {
			if !f.copyNext(c, &walk) && !sleep.For(f.ctx, copyPause) {
				return
			}
		}
	}
}

// payer charges a pace for reading the disk.
func (f *Filler) payer(p *pace.Pace) func(readBytes int64) {
	return func(readBytes int64) { p.Pay(f.ctx, pace.Verify(readBytes)) }
}
