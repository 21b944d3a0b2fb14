package logindex_test

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
)

// withFullDisk returns an index with room in memory for about 100 blocks, and none on its disk.
func withFullDisk(t *testing.T) *logindex.Index {
	o := logindex.Options{CapacityBytes: 1, MemoryBytes: 100 * (logindex.PageBytes + logindex.OverheadBytes)}
	x := manual(t, t.TempDir(), o)
	x.SetFinalHead(chainA, api.Block{})
	return x
}

func TestNoBlockThatCameWhileThereWasRoomLeavesMemoryUnsaved(t *testing.T) {
	t.Parallel()
	x, blocks := withFullDisk(t), run(chainA, 1, 400, logindex.PageEntries)
	var withRoom []sample
	for _, s := range blocks {
		if !x.IsOutOfRoom() {
			withRoom = append(withRoom, s)
		}
		offerAll(x, s)
	}
	if len(withRoom) < 20 || len(withRoom) > 50 {
		t.Fatalf("it was out of room after %d blocks", len(withRoom))
	}
	for _, s := range withRoom {
		s.Expect(t, x, logindex.Matches)
	}
	blocks[200].Expect(t, x, logindex.Missing)
	blocks[len(blocks)-1].Expect(t, x, logindex.Matches)

	x.ReleaseUnsaved(func(id logindex.BlockID) bool { return id == blocks[1].ID() })
	if x.IsOutOfRoom() {
		t.Error("it is still out of room, though another disk has the blocks")
	}
	blocks[0].Expect(t, x, logindex.Missing)
	blocks[1].Expect(t, x, logindex.Matches)
}

func TestAWrongReadingThatNoDiskTookDoesNotOutlastItsCorrection(t *testing.T) {
	t.Parallel()
	x, blocks := withFullDisk(t), run(chainA, 1, 400, logindex.PageEntries)
	first := blocks[0]
	x.Add(x.Format.Pack(first.Block, first.Misread()))
	_ = x.Flush() // The disk is full.
	x.Replace(x.Format.Pack(first.Block, first.LogHashes()).AsCorrection())
	offerAll(x, blocks[1:]...)
	first.Expect(t, x, logindex.Matches)
}
