package fill

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/base/background"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/indextest"
	"github.com/meridian-network/belay/internal/logindex/pace"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/test/fakeclock"
)

// directLink gives each request to a handler.
type directLink struct{ http.Handler }

func (l directLink) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	l.ServeHTTP(reply, r.Clone(r.Context()))
	return reply.Result(), nil
}

// idleFiller returns a filler that is not run, and whose requests all go to one handler.
func idleFiller(t *testing.T, x *logindex.Index, peers http.Handler, head sample) *Filler {
	transport := &peer.Transport{Client: &http.Client{Transport: directLink{peers}}}
	f := New(Options{Index: x, Transport: transport, Peers: func() []string { return []string{"peer"} }})
	t.Cleanup(f.cancel)
	f.copyPace = pace.New(pace.Unpaced)
	f.AddChain(chainA, new(fakeChain), nil)
	f.SetFinal(chainA, head.Header().Block(), head.Time)
	x.Link(head.ID())
	return f
}

// A new disk would be ready without the block, and this voter could leave with it.
func TestADiskDeniesNoBlockOfASegmentThatItCannotRead(t *testing.T) {
	t.Parallel()
	dir, blocks, mux := t.TempDir(), run(chainA, 0, logindex.SegmentHeights+1, 1), http.NewServeMux()
	indextest.Hide(t, segmentPath(finalizeIn(t, dir, blocks...))+logindex.RecordsSuffix)
	f := idleFiller(t, manual(t, dir, logindex.Options{}), mux, blocks[logindex.SegmentHeights])
	f.chain(chainA).backfill.noteStuck(blocks[logindex.SegmentHeights].ID())
	f.Register(mux)
	for _, id := range []logindex.BlockID{blocks[5].ID(), logindex.FinalAt(chainA, 5)} {
		if _, err := f.fromAny(f.peers(), id); err == nil || errors.Is(err, logindex.ErrNotHeld) {
			t.Errorf("asked for %v, it gives %v", id, err)
		}
	}
	if end := f.servedBelow(blocks[200].ID().Height); end != 200 {
		t.Errorf("it would deny all from block %d on", end)
	}
	holdings, err := f.Holdings()
	others := Holdings{chainA: {Held: []span{{logindex.SegmentHeights, logindex.SegmentHeights + 1}}}}
	if err != nil || others.Lacked(holdings) == "" {
		t.Errorf("it may leave: %v", err)
	}
}

// The voter that ranks first has just been a reader, and has yet to hear that it votes. Both disks are low.
func TestTwoValidatorsNeverEvictASegmentOnEachOthersWord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		blocks, voters := slowPast(1), among(2, -1)
		voters[0].Peer, voters[1].Peer = "peer", "peer"
		logindex.NewFormat([32]byte{}).RankFor(blocks[0].ID().Segment(), voters)
		lists := [][]logindex.Voter{{voters[1]}, {voters[0], {Name: voters[1].Name, Self: true}}}
		var fillers []*Filler
		muxes := []*http.ServeMux{http.NewServeMux(), http.NewServeMux()}
		for k, list := range lists {
			dir := t.TempDir()
			sealedIn(t, dir, blocks)
			x := manual(t, dir, logindex.Options{CapacityBytes: 1, Voters: func() []logindex.Voter { return slices.Clone(list) }})
			defer background.Start(x.WriteBehind)()
			fillers = append(fillers, idleFiller(t, x, muxes[1-k], blocks[len(blocks)-1]))
			fillers[k].Register(muxes[k])
		}
		first, second := fillers[0], fillers[1]
		first.askWhatIsSealed()
		second.askWhatIsSealed()
		grounds := first.evictions()
		last := &grounds[len(grounds)-1]
		prove := last.prove
		last.prove = func(id logindex.SegmentID) error {
			defer second.makeRoom(second.evictions())
			return prove(id)
		}
		first.makeRoom(grounds)
		expectOnDisk(t, first.index, false, blocks[0])
		expectOnDisk(t, second.index, true, blocks...)
	})
}

// The disk has room, but its writes fail while the blocks become final. The nodes may prune them later.
func TestFinalBlocksThatTheDiskFailedToWriteAreWrittenOnceItCan(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		dir, blocks := t.TempDir(), run(chainA, 0, 10, 1)
		path := segmentPath(finalizeIn(t, dir, blocks[0])) + logindex.RecordsSuffix
		x, _ := open(t, dir, logindex.Options{})
		blocks[0].Expect(t, x, logindex.Matches)
		place := indextest.Hide(t, path)
		f := New(Options{Index: x})
		f.AddChain(chainA, &fakeChain{blocks: blocks}, nil)
		defer background.Start(f.Run)()
		f.SetFinal(chainA, blocks[9].Header().Block(), blocks[9].Time)
		time.Sleep(12 * time.Second)
		if synctest.Wait(); f.Progress()[0].Done {
			t.Error("its history passes for filled")
		}
		indextest.Unhide(t, path, place)
		time.Sleep(maxBackfillRetry)
		synctest.Wait()
		if expectOnDisk(t, x, true, blocks...); !f.Progress()[0].Done {
			t.Error("its history is not filled")
		}
	})
}
