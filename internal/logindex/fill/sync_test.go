package fill

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

// An earlier process wrote the first blocks, and was killed. The peer's disk may go as soon as this one is ready.
func TestANewDiskIsReadyOnlyOnceItsCopiesWouldOutlastALossOfPower(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, logindex.SegmentHeights+5, 3)
	for name, o := range onlyCopyCases(blocks) {
		t.Run(name, func(t *testing.T) {
			peer, disk := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain)), newPlatter(t)
			for _, s := range blocks {
				s.Put(peer.index)
			}
			store(t, manual(t, disk.Index(), logindex.Options{}), blocks[:logindex.SegmentHeights]...)
			disk.Failing.Store(true)
			o.SyncPath = disk.Sync
			fresh := startNode(t, disk.Index(), o, new(fakeChain), peer.addr)
			if o.Unserved != nil {
				fresh.setFinal(blocks[len(blocks)-1])
			}
			if time.Sleep(4 * copyPause); !fresh.Copying(chainA) || !fresh.Lacking(chainA) {
				t.Fatal("no sync has worked, and the copying has ended")
			}
			disk.Failing.Store(false)
			eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
			left := manual(t, disk.AfterPowerLoss(t), logindex.Options{})
			for _, s := range blocks {
				s.Expect(t, left, logindex.Matches)
			}
		})
	}
}

// The power failed while a new disk was copying. The file had grown, and the record was written, but the pages were not.
func TestARecordWhosePagesWereLostDoesNotPassForACopy(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 0, 0, 2*logindex.PageEntries)
	peer, dir := startNode(t, damagedDisk(t, block), deadA, new(fakeChain)), damagedDisk(t, block)
	overwrite(t, logindex.NewIndex(dir, deadA).Disk.Path(block.ID().Segment())+logindex.PagesSuffix, make([]byte, 2*logindex.PageBytes))
	n := startNode(t, dir, deadA, new(fakeChain), peer.addr)
	n.setFinal(block)
	eventually.Holds(t, "the copying ends", func() bool { return !n.Copying(chainA) })
	if !block.WholeIn(dir) {
		t.Error("the copying has ended without the block's pages")
	}
}
