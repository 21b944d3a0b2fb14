package logindex_test

import (
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
)

// Each process begins at the last one's finalized head.
func TestOneAgreedBlockProvesTheMarksOfAllEarlierProcesses(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 700, 1), t.TempDir()
	for _, part := range [][]sample{blocks[:300], blocks[299:310], blocks[309:310], blocks[309:]} {
		finalizeIn(t, dir, part...)
	}
	expectFinal(t, manual(t, dir, logindex.Options{}), false, blocks...)
	expectFinal(t, finalizeIn(t, dir, blocks[699]), true, blocks...)
}

// The drill began on a copy of the real index, followed the real chain for a while, and then finalized a fork.
func TestADrillsMarksCountOnlyAsFarAsTheyAreLinkedToTheAgreedHead(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 12, 1)
	for head, proved := range map[int]int{11: 0, 8: 0, 5: 6} {
		fork, dir := forkOf(blocks[6:10]), t.TempDir()
		finalizeIn(t, dir, blocks[:4]...)
		finalizeIn(t, dir, slices.Concat(blocks[3:6], fork)...)
		x := finalizeIn(t, dir, blocks[head])
		expectFinal(t, x, false, fork...)
		expectFinal(t, x, true, blocks[:proved]...)
	}
}

// No block of a dead chain passes through memory, but a week of its marks may be written again at once.
func TestADeadChainsOldMarksPushNoNewBlockOutOfMemory(t *testing.T) {
	t.Parallel()
	x := manual(t, t.TempDir(), logindex.Options{MemoryBytes: 200 * logindex.OverheadBytes})
	fresh := newSample(chainB, 5, 0, 1).Put(x)
	for _, s := range slices.Backward(run(chainA, 0, 1000, 0)) {
		x.Link(s.ID())
	}
	fresh.Expect(t, x, logindex.Matches)
}

func TestASegmentWhoseMarksDoNotCountIsNotOpenedAgainUntilTheyDo(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 300, 1), t.TempDir()
	finalizeIn(t, dir, blocks...)
	x, first := manual(t, dir, logindex.Options{}), blocks[:logindex.SegmentHeights]
	expectFinal(t, x, false, first...)
	x.Disk.SweepOut(first[0].ID().Segment())
	if expectFinal(t, x, false, first...); x.Disk.OpenCount() != 0 {
		t.Error("it was opened again")
	}
	x.Link(blocks[299].ID())
	expectFinal(t, x, true, first...)
}
