package logindex

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/test/eventually"
)

// hasItsShare reports whether the disk has every block whose segment the validator is to hold.
func (n node) hasItsShare(blocks []sample) bool {
	return !slices.ContainsFunc(blocks, func(s sample) bool {
		_, r := n.index.disk.find(s.id())
		return r == nil && !n.index.format.othersHold(s.id().segment(), n.index.listVoters())
	})
}

func (n node) removeSegmentOf(t *testing.T, s sample) {
	t.Helper()
	if err := n.index.inWriter(t.Context(), n.index.flush); err != nil {
		t.Fatal(err)
	}
	if err := n.index.inWriter(t.Context(), func() error { return n.index.disk.remove(s.id().segment()) }); err != nil {
		t.Fatal(err)
	}
}

// Every new voter has been a reader, whose disk fills with the newest segments.
func TestAReaderWithAFullDiskFetchesItsShareOnceItVotes(t *testing.T) {
	t.Parallel()
	blocks := slowPast(16)
	var firstVoter atomic.Int64
	firstVoter.Store(1)
	o := Options{BudgetBytes: (shareOf(0, 16) + 2) * slowSegmentBytes, MemoryBytes: 1 << 16}
	o.Voters = func() []Voter { return among(3, 0)[firstVoter.Load():] }
	n := startNode(t, t.TempDir(), o, new(fakeChain), startHolder(t, blocks).addr)
	n.beginAgainIfDue()
	n.index.horizon.Store(blocks[8*segmentHeights].Time)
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
	o := Options{MemoryBytes: 1 << 16, Voters: func() []Voter { return among(int(voters.Load()), 0) }}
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
	n.removeSegmentOf(t, blocks[3*segmentHeights])
	if voters.Store(2); n.Progress()[0].Done {
		t.Fatal("the operator is told to replace the next disk")
	}
	close(answers)
	eventually.Holds(t, "it is done again", func() bool { return n.Progress()[0].Done && n.hasItsShare(blocks) })
}

// The nodes have pruned the lowest segment, so the backfill never ends.
func TestABackfillThatCannotEndStillFetchesWhatAChangeOfVotersGives(t *testing.T) {
	t.Parallel()
	blocks := slowPast(5)[segmentHeights:]
	var voters atomic.Int64
	voters.Store(3)
	o := Options{MemoryBytes: 1 << 16, Voters: func() []Voter { return among(int(voters.Load()), 0) }}
	dir := t.TempDir()
	finalizeIn(t, dir, blocks...)
	n := startNode(t, t.TempDir(), o, new(fakeChain), startNode(t, dir, Options{}, new(fakeChain)).addr)
	n.setFinal(blocks[len(blocks)-2])
	eventually.Holds(t, "it has all that there is", func() bool { return n.Progress()[0].Number == segmentHeights })
	n.removeSegmentOf(t, blocks[3*segmentHeights])
	voters.Store(2)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it has its share", func() bool { return n.hasItsShare(blocks) })
}

// One holder of each spare copy is dead. The other is new, and has yet to fetch the lowest segments.
func TestACopyDoesNotMakeRoomAsSpareWhileNoHolderHasTheSegment(t *testing.T) {
	t.Parallel()
	blocks, dir, holdersDir := slowPast(16), t.TempDir(), t.TempDir()
	lower, upper := blocks[:4*segmentHeights], blocks[4*segmentHeights:] // Each has a spare copy.
	sealedIn(t, dir, blocks)
	sealAndClose(finalizeIn(t, holdersDir, upper...))
	holder := startNode(t, holdersDir, Options{}, new(fakeChain))
	eventually.Holds(t, "the holder has listed its files", holder.index.disk.catalog.complete.Load)
	o := Options{BudgetBytes: folderBytes(t, dir) + slowSegmentBytes/2}
	o.Voters = func() []Voter {
		voters := among(3, 0)
		voters[1].Peer = holder.addr
		return voters
	}
	n := startNode(t, dir, o, new(fakeChain), holder.addr)
	n.setFinal(blocks[len(blocks)-1])
	eventually.Holds(t, "it has asked the holder", func() bool {
		return n.Progress()[0].Done && n.index.disk.catalog.complete.Load() && n.index.sealedElsewhere.Load() != nil
	})
	err := n.index.inWriter(t.Context(), func() error {
		n.index.makeRoom(slowSegmentBytes, func() worth { return mayFall })
		return nil
	})
	if firsts := n.index.disk.catalog.firsts(chainA); err != nil || len(firsts) != 16 {
		t.Fatalf("it has %v: %v", firsts, err)
	}
	expectOnDisk(t, n.index, true, lower...)
	expectShareOnDisk(t, n.index, upper)
}
