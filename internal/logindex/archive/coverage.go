package archive

import (
	"time"

	"github.com/meridian-network/belay/internal/logindex"
)

const (
	// stepInAfter is how long each validator in the queue for a segment lets the one before it make no progress.
	stepInAfter = 15 * time.Second
	// maxLookBack bounds the missing segments considered at once. Until the expiry
	// window's end has been found, all those back to genesis count as missing.
	maxLookBack = 4096
)

// coverage is what the bucket holds of one chain, and what it should. Segments go by their first number.
type coverage struct {
	held map[uint64]bool
	// The segments from floor up to end are final, and not known to have expired.
	floor, end uint64
}

// missing counts the segments that should be held, and are not.
func (c coverage) missing() uint64 {
	count := (c.end - min(c.floor, c.end)) / logindex.SegmentHeights
	for first := range c.held {
		if c.floor <= first && first < c.end {
			count--
		}
	}
	return count
}

// due returns up to limit missing segments that this validator should write now, the newest first.
// It is first in the queue for some of them. It takes others only once the archive has stood still.
func (c coverage) due(rank func(first uint64) int, stalled time.Duration, limit int) (firsts []uint64) {
	for top, looked := c.end, 0; top > c.floor && looked < maxLookBack && len(firsts) < limit; top -= logindex.SegmentHeights {
		if first := top - logindex.SegmentHeights; !c.held[first] {
			looked++
			if stalled >= time.Duration(rank(first))*stepInAfter {
				firsts = append(firsts, first)
			}
		}
	}
	return firsts
}

// newestRun returns the ends of the newest run of segments that has no gap.
func (c coverage) newestRun() (lowest, highest uint64, found bool) {
	for first := range c.held {
		highest, found = max(highest, first), true
	}
	for lowest = highest; lowest > 0 && c.held[lowest-logindex.SegmentHeights]; {
		lowest -= logindex.SegmentHeights
	}
	return lowest, highest, found
}
