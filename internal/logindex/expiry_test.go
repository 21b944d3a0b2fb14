package logindex

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
)

// endingNow restamps a run of blocks, one a second, so that the last was made just now.
func endingNow(blocks []sample) []sample {
	for i := range blocks {
		blocks[i].Time = uint64(time.Now().Unix()) - uint64(len(blocks)-1-i)
	}
	return blocks
}

func inMilliseconds(s sample) sample {
	s.Time = uint64(time.Now().UnixMilli())
	return s
}

func TestABlockFromTheFutureExpiresNothing(t *testing.T) {
	for _, finalized := range []bool{false, true} {
		dir, blocks := t.TempDir(), endingNow(run(chainA, 0, 3*segmentHeights, 1))
		future := inMilliseconds(newSample(chainA, 3*segmentHeights, 0, 1))
		x := manual(t, dir, Options{})
		store(t, x, append(blocks, future)...)
		x.expiry.setFinal(chainA, blocks[len(blocks)-1].Time)
		if finalized {
			x.expiry.setFinal(chainA, future.Time)
		}
		x.prune()
		x = manual(t, dir, Options{})
		for _, s := range blocks {
			s.expect(t, x, Matches)
		}
	}
}

func TestARolledBackBlockFromTheFutureKeepsNothingForEver(t *testing.T) {
	dir, blocks := t.TempDir(), run(chainA, 0, 3*segmentHeights, 1)
	x := manual(t, dir, Options{ExpiryWindow: time.Minute})
	x.MarkFinal(chainA, 255, blocks[255].Hash)
	store(t, x, inMilliseconds(newSample(chainA, 255, 1, 1)))
	store(t, x, blocks...)
	x.expiry.setFinal(chainA, blocks[len(blocks)-1].Time)
	x.prune()
	blocks[511].expect(t, manual(t, dir, Options{}), Missing)
}

func TestAChainFromTheFuturePushesNoOtherOffTheDisk(t *testing.T) {
	dir, o := t.TempDir(), Options{BudgetBytes: 3 * segmentHeights * (recordBytes + pageBytes)}
	x := manual(t, dir, o)
	for _, s := range run(chainB, 0, 3*segmentHeights, pageEntries) {
		store(t, x, inMilliseconds(s))
	}
	for _, first := range x.disk.catalog.firsts(chainB) {
		if err := os.Chtimes(x.disk.path(segmentID{chainB, first})+pagesSuffix, time.Time{}, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	honest := endingNow(run(chainA, 0, 2*segmentHeights, pageEntries))
	store(t, x, honest...)
	if horizon := x.horizon.Load(); horizon > uint64(time.Now().Unix()) {
		t.Errorf("every backfill stops at %d", horizon)
	}
	x = manual(t, dir, o)
	for _, s := range honest {
		s.expect(t, x, Matches)
	}
}

func TestBackfillGoesOnBelowAFinalBlockFromTheFuture(t *testing.T) {
	blocks := endingNow(run(chainA, 0, 20, 1))
	blocks[19] = inMilliseconds(blocks[19])
	n := startNode(t, t.TempDir(), Options{}, &fakeChain{blocks: blocks})
	n.setFinal(blocks[19])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	blocks[0].expect(t, n.index, Matches)
}

func TestBackfillKeepsEveryBlockOfTheOldestTimestamp(t *testing.T) {
	blocks := run(chainA, 0, 60, 1)
	for i := range blocks {
		blocks[i].Time = 1000 + uint64(i/10)
	}
	n := startNode(t, t.TempDir(), Options{ExpiryWindow: 3 * time.Second}, &fakeChain{blocks: blocks})
	n.setFinal(blocks[59])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	for _, s := range blocks[20:] {
		s.expect(t, n.index, Matches)
	}
}
