package logindex_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
)

func TestABlockFromTheFutureExpiresNothing(t *testing.T) {
	for _, finalized := range []bool{false, true} {
		dir, blocks := t.TempDir(), endingNow(run(chainA, 0, 3*logindex.SegmentHeights, 1))
		future := inMilliseconds(newSample(chainA, 3*logindex.SegmentHeights, 0, 1))
		x := manual(t, dir, logindex.Options{})
		store(t, x, append(blocks, future)...)
		x.Expiry.SetFinal(chainA, blocks[len(blocks)-1].Time)
		if finalized {
			x.Expiry.SetFinal(chainA, future.Time)
		}
		x.Prune()
		x = manual(t, dir, logindex.Options{})
		for _, s := range blocks {
			s.Expect(t, x, logindex.Matches)
		}
	}
}

func TestARolledBackBlockFromTheFutureKeepsNothingForEver(t *testing.T) {
	dir, blocks := t.TempDir(), run(chainA, 0, 3*logindex.SegmentHeights, 1)
	x := manual(t, dir, logindex.Options{ExpiryWindow: time.Minute})
	x.MarkFinal(chainA, 255, blocks[255].Hash)
	store(t, x, inMilliseconds(newSample(chainA, 255, 1, 1)))
	store(t, x, blocks...)
	x.Expiry.SetFinal(chainA, blocks[len(blocks)-1].Time)
	x.Prune()
	blocks[511].Expect(t, manual(t, dir, logindex.Options{}), logindex.Missing)
}

func TestAnOldRollbackExpiresNoNewLog(t *testing.T) {
	x, final := manual(t, t.TempDir(), logindex.Options{ExpiryWindow: time.Minute}), newSample(chainA, 5, 0, 1)
	final.Time += 3600
	store(t, x, newSample(chainA, 12, 1, 1), final)
	x.Expiry.SetFinal(chainA, final.Time)
	x.Prune()
	expectOnDisk(t, x, true, final)
}
