package fill

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

func TestAChainFromTheFuturePushesNoOtherOffTheDisk(t *testing.T) {
	dir, o := t.TempDir(), withObjects(4, logindex.Options{BudgetBytes: 3 * fullSegmentBytes})
	x := manual(t, dir, o)
	listAll(x, chainA)
	listAll(x, chainB)
	for _, s := range run(chainB, 0, 3*logindex.SegmentHeights, logindex.PageEntries) {
		store(t, x, inMilliseconds(s))
	}
	for _, first := range x.Disk.Catalog.Firsts(chainB) {
		if err := os.Chtimes(x.Disk.Path(logindex.SegmentOf(chainB, first))+logindex.PagesSuffix, time.Time{}, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	honest := endingNow(run(chainA, 0, 2*logindex.SegmentHeights, logindex.PageEntries))
	store(t, x, honest...)
	makeRoom(t, x, nil)
	if horizon := x.LeftUntil(); horizon > uint64(time.Now().Unix()) {
		t.Errorf("every backfill stops at %d", horizon)
	}
	x = manual(t, dir, o)
	for _, s := range honest {
		s.Expect(t, x, logindex.Matches)
	}
}

func TestBackfillGoesOnBelowAFinalBlockFromTheFuture(t *testing.T) {
	blocks := endingNow(run(chainA, 0, 20, 1))
	blocks[19] = inMilliseconds(blocks[19])
	n := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{blocks: blocks})
	n.setFinal(blocks[19])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	blocks[0].Expect(t, n.index, logindex.Matches)
}

func TestBackfillKeepsEveryBlockOfTheOldestTimestamp(t *testing.T) {
	blocks := run(chainA, 0, 60, 1)
	for i := range blocks {
		blocks[i].Time = 1000 + uint64(i/10)
	}
	n := startNode(t, t.TempDir(), logindex.Options{ExpiryWindow: 3 * time.Second}, &fakeChain{blocks: blocks})
	n.setFinal(blocks[59])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	for _, s := range blocks[20:] {
		s.Expect(t, n.index, logindex.Matches)
	}
}
