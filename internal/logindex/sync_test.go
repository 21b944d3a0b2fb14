package logindex_test

import (
	"testing"

	"github.com/meridian-network/belay/test/eventually"
)

func TestOnlyCopiesAreSyncedUnaskedAndOtherBlocksAreNot(t *testing.T) {
	t.Parallel()
	a, b := newSample(chainA, 5, 0, 3), newSample(chainB, 5, 0, 3)
	for name, o := range onlyCopyCases([]sample{a}) {
		t.Run(name, func(t *testing.T) {
			disk := newPlatter(t)
			o.SyncPath = disk.Sync
			x, _ := open(t, disk.Index(), o)
			b.Put(x)
			a.Put(x)
			eventually.Holds(t, "the block is synced", func() bool { return a.WholeIn(disk.AfterPowerLoss(t)) })
			if b.WholeIn(disk.AfterPowerLoss(t)) {
				t.Error("a block that its nodes serve was synced")
			}
		})
	}
}
