package fill

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

// countingRequests counts what a filler asks its peers.
type countingRequests struct {
	http.RoundTripper
	count *atomic.Int64
}

func (c countingRequests) RoundTrip(r *http.Request) (*http.Response, error) {
	c.count.Add(1)
	return c.RoundTripper.RoundTrip(r)
}

// The peer has 40 segments below a hole, and can tell of no block in them that it is final. It can of some lower ones.
func TestANewDiskPassesQuicklyOverWhatNoPeerKnowsToBeFinal(t *testing.T) {
	t.Parallel()
	const end = 41 * logindex.SegmentHeights
	low, head, dir := run(chainA, 0, 20, 1), newSample(chainA, end, 0, 1), t.TempDir()
	x := finalizeIn(t, dir, append(low, head)...)
	for first := uint64(logindex.SegmentHeights); first < end; first += logindex.SegmentHeights {
		store(t, x, newSample(chainA, first+7, 0, 1))
	}
	holder := startNode(t, dir, logindex.Options{}, new(fakeChain), startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)).addr)
	holder.setFinal(head)
	eventually.Holds(t, "the holder has met the hole", func() bool { return holder.chain(chainA).hole.Load() != nil })
	var requests atomic.Int64
	n := startNodeWith(t, t.TempDir(), logindex.Options{}, new(fakeChain), func(f *Filler) {
		f.transport.Client.Transport = countingRequests{f.transport.Client.Transport, &requests}
	}, holder.addr)
	n.setFinal(head)
	eventually.Holds(t, "it has looked below the hole", func() bool { return n.chain(chainA).hole.Load() != nil })
	expectOnDisk(t, n.index, true, low...)
	if got := requests.Load(); got > logindex.SegmentHeights {
		t.Errorf("that took %d requests", got)
	}
}

// The holder has restarted, and a paused peer keeps its backfill from the blocks that it had.
func TestADiskDeniesNoFinalBlockThatItsBackfillHasYetToReach(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 30, 1), t.TempDir()
	finalizeIn(t, dir, blocks[:20]...)
	holder := startNode(t, dir, logindex.Options{}, new(fakeChain), pausedPeer(t))
	holder.setFinal(blocks[29])
	eventually.Holds(t, "it has listed its files", holder.index.Disk.Catalog.IsComplete)
	n, peers := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), []string{holder.addr}
	if _, err := n.fromAny(peers, logindex.FinalAt(chainA, 19)); errors.Is(err, logindex.ErrNotHeld) {
		t.Error("it denies a block that it has")
	}
	if ends, err := n.peersEndsBelow(peers, logindex.Height{Chain: chainA, Number: 29}); err != nil || ends.served != 20 {
		t.Errorf("what it may serve ends at %d: %v", ends.served, err)
	}
}

func TestAPeerThatGivesOneEndMayServeAllThatItHolds(t *testing.T) {
	for reply, want := range map[string]endsBelow{"512\n": {512, 512}, "512 0\n": {512, 0}} {
		if got, err := decodeEnds(strings.NewReader(reply)); err != nil || got != want {
			t.Errorf("%q gives %v, %v", reply, got, err)
		}
	}
}
