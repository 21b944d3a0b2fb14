package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
)

func TestEachSegmentHasOneWriterUntilTheArchiveStandsStill(t *testing.T) {
	c := coverage{floor: 256, end: 2048, held: map[uint64]bool{0: true, 1024: true}}
	rank := func(first uint64) int { return int(first / logindex.SegmentHeights % 3) }
	for _, step := range []struct {
		stalled time.Duration
		limit   int
		want    []uint64
	}{
		{stepInAfter - 1, 9, []uint64{1536, 768}},
		{stepInAfter, 9, []uint64{1792, 1536, 768, 256}},
		{2 * stepInAfter, 9, []uint64{1792, 1536, 1280, 768, 512, 256}},
		{2 * stepInAfter, 2, []uint64{1792, 1536}},
	} {
		if got := c.due(rank, step.stalled, step.limit); !slices.Equal(got, step.want) {
			t.Errorf("after %v: %v are due, want %v", step.stalled, got, step.want)
		}
	}
	if missing := c.missing(); missing != 6 {
		t.Errorf("%d are missing", missing)
	}
}

func TestOnlyWholeSegmentsAreArchived(t *testing.T) {
	for final, want := range map[uint64]uint64{0: 0, 254: 0, 255: 256, 510: 256, 511: 512} {
		if got := logindex.ArchivedBelow(final); got != want {
			t.Errorf("with block %d final, those below %d, want %d", final, got, want)
		}
	}
}

func TestHistoryEndsAtTheFirstGap(t *testing.T) {
	c := coverage{held: map[uint64]bool{0: true, 512: true, 768: true}}
	if lowest, highest, _ := c.newestRun(); lowest != 512 || highest != 768 {
		t.Errorf("from %d to %d", lowest, highest)
	}
}
