package fill

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

// hasItsShare reports whether the disk has every block whose segment the validator is to hold.
func (n node) hasItsShare(blocks []sample) bool {
	return !slices.ContainsFunc(blocks, func(s sample) bool {
		return !n.index.Disk.Has(s.ID()) && !n.index.Format.OthersHold(s.ID().Segment(), n.index.ListVoters())
	})
}

func (n node) removeSegmentOf(t *testing.T, s sample) {
	t.Helper()
	_ = n.index.InWriter(t.Context(), n.index.Flush) // The disk may be full.
	if err := n.index.InWriter(t.Context(), func() error { return n.index.Disk.Remove(s.ID().Segment()) }); err != nil {
		t.Fatal(err)
	}
}

// Every new voter has been a reader, whose disk fills with the newest segments.
func TestAReaderWithAFullDiskFetchesItsShareOnceItVotes(t *testing.T) {
	t.Parallel()
	blocks := slowPast(16)
	var firstVoter atomic.Int64
	firstVoter.Store(1)
	o := logindex.Options{BudgetBytes: (shareOf(0, 16) + 2) * slowSegmentBytes, MemoryBytes: 1 << 16}
	o.Voters = func() []logindex.Voter { return among(3, 0)[firstVoter.Load():] }
	n := startNode(t, t.TempDir(), o, new(fakeChain), startHolder(t, blocks).addr)
	n.beginAgainIfDue()
	n.index.RaiseHorizon(blocks[8*logindex.SegmentHeights].Time)
	n.setFinal(blocks[len(blocks)-2])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	firstVoter.Store(0)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it has its share", func() bool { return n.hasItsShare(blocks) })
}

func TestHistoryIsNotDoneWhileAVoterLacksWhatAChangeOfVotersHasGivenIt(t *testing.T) {
	t.Parallel()
	blocks := slowPast(4)
	var voters atomic.Int64
	voters.Store(3)
	o := logindex.Options{MemoryBytes: 1 << 16, Voters: func() []logindex.Voter { return among(int(voters.Load()), 0) }}
	answers := make(chan struct{})
	slow := passing(func(r *http.Request) {
		if voters.Load() == 2 {
			select {
			case <-answers:
			case <-r.Context().Done():
			}
		}
	})
	n := startNodeWith(t, t.TempDir(), o, new(fakeChain), slow, startHolder(t, blocks).addr)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "the backfill ends", func() bool { return n.Progress()[0].Done })
	n.removeSegmentOf(t, blocks[3*logindex.SegmentHeights])
	if voters.Store(2); n.Progress()[0].Done {
		t.Fatal("the operator is told to replace the next disk")
	}
	close(answers)
	eventually.Holds(t, "it is done again", func() bool { return n.Progress()[0].Done && n.hasItsShare(blocks) })
}

// The nodes have pruned the lowest segment, so the backfill never ends.
func TestABackfillThatCannotEndStillFetchesWhatAChangeOfVotersGives(t *testing.T) {
	t.Parallel()
	blocks := slowPast(5)[logindex.SegmentHeights:]
	var voters atomic.Int64
	voters.Store(3)
	o := logindex.Options{MemoryBytes: 1 << 16, Voters: func() []logindex.Voter { return among(int(voters.Load()), 0) }}
	dir := t.TempDir()
	finalizeIn(t, dir, blocks...)
	n := startNode(t, t.TempDir(), o, new(fakeChain), startNode(t, dir, logindex.Options{}, new(fakeChain)).addr)
	n.setFinal(blocks[len(blocks)-2])
	eventually.Holds(t, "it has all that there is", func() bool { return n.Progress()[0].Number == logindex.SegmentHeights })
	n.removeSegmentOf(t, blocks[3*logindex.SegmentHeights])
	voters.Store(2)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it has its share", func() bool { return n.hasItsShare(blocks) })
}

// Memory still has the marks that went with the segment.
func TestASegmentThatIsFetchedAgainIsMarkedAgain(t *testing.T) {
	t.Parallel()
	blocks := slowPast(2)
	n := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain), startHolder(t, blocks).addr)
	n.setFinal(blocks[len(blocks)-1])
	isMarked := func() bool {
		return !slices.ContainsFunc(blocks, func(s sample) bool {
			_, marked := n.index.Disk.Final(s.ID().Height)
			return !marked
		})
	}
	eventually.Holds(t, "the disk has the marks", isMarked)
	n.removeSegmentOf(t, blocks[0])
	n.chain(chainA).walkAgain()
	eventually.Holds(t, "it has them again", isMarked)
}
