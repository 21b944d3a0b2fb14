package fill

import (
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/test/eventually"
)

func TestHistoryCountsOnlyIfEveryFinalBlockAboveTheArchiveIsHeld(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 600, 1)
	for name, c := range map[string]struct {
		// The archive has the first segment. The backfill began at first, and has passed all down to walked, which ended it.
		first, walked, final, unread uint64
	}{
		"the budget ended the backfill":         {299, 295, 299, 290},
		"the head is the first of its segment":  {256, 257, 256, 256},
		"finality has just passed a segment":    {299, 291, 520, 290},
		"a block that was finalized later":      {280, 0, 299, 290},
		"the same, in a segment that is due":    {280, 0, 520, 290},
		"none is unread, so the archive counts": {299, 256, 299, 0},
	} {
		x := manual(t, t.TempDir(), logindex.Options{})
		f := New(Options{Index: x}) // It is not run.
		f.AddChain(chainA, new(fakeChain), nil)
		f.archive = new(archive.Archive)
		chain := f.chain(chainA)
		chain.shelf.SetStatus(archive.Status{Top: 256, End: 256, Complete: true, OldestTime: blocks[0].Time, NewestTime: blocks[255].Time})
		store(t, x, blocks[max(c.unread+1, 256):]...)
		f.SetFinal(chainA, blocks[c.first].Header().Block(), blocks[c.first].Time)
		if g, _ := chain.backfill.newestGap(); c.walked <= c.first {
			chain.backfill.passed(g, blocks[c.walked].Block, true)
		}
		f.SetFinal(chainA, blocks[c.final].Header().Block(), blocks[c.final].Time)
		if g, _ := chain.backfill.newestGap(); g != nil && c.first > c.unread && c.final > c.first { // It has walked those since.
			chain.backfill.passed(g, blocks[g.lowest].Block, false)
		}
		if p := f.Progress()[0]; p.Done != (c.unread == 0) || p.Since < blocks[c.unread].Time || p.Done && p.Since != blocks[0].Time {
			t.Errorf("%s: %+v", name, p)
		}
	}
}

// Other chains have filled the budget.
func TestTheBackfillReadsWhatTheArchiveCannotTakeWhateverTheBudget(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 300, 1)
	n := startArchiving(t, archived(t, logindex.Options{}, blocks).Archive, logindex.Options{}, &fakeChain{blocks: blocks}, blocks[256], always(0))
	n.awaitArchive(t)
	n.index.RaiseHorizon(blocks[299].Time + 1)
	n.setFinal(blocks[299])
	eventually.Holds(t, "they are all read", func() bool { return n.Progress()[0].Done })
}
