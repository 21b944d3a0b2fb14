package logindex_test

import (
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// inMemoryAndOnDisk runs check on the index that fill filled, and again after a restart.
func inMemoryAndOnDisk(t *testing.T, fill func(*logindex.Index), check func(*testing.T, *logindex.Index)) {
	dir := t.TempDir()
	x, stop := open(t, dir, logindex.Options{})
	fill(x)
	t.Run("memory", func(t *testing.T) { check(t, x) })
	stop()
	x, _ = open(t, dir, logindex.Options{})
	t.Run("disk", func(t *testing.T) { check(t, x) })
}

func TestMatch(t *testing.T) {
	block, rival, empty := newSample(chainA, 7, 0, 70), newSample(chainA, 7, 1, 64), newSample(chainA, 8, 0, 0)
	inMemoryAndOnDisk(t, func(x *logindex.Index) { block.Put(x); rival.Put(x); empty.Put(x) }, func(t *testing.T, x *logindex.Index) {
		block.Expect(t, x, logindex.Matches)
		rival.Expect(t, x, logindex.Matches)
		for name, c := range map[string]struct {
			edit func(*message.Claim)
			want logindex.Result
		}{
			"first byte of checksum": {func(c *message.Claim) { c.Checksum[0]++ }, logindex.Differs},
			"last byte of checksum":  {func(c *message.Claim) { c.Checksum[31]++ }, logindex.Differs},
			"another log's place":    {func(c *message.Claim) { c.LogIndex++ }, logindex.Differs},
			"the rival's log":        {func(c *message.Claim) { *c = rival.Claim(3) }, logindex.Differs},
			"beyond the last log":    {func(c *message.Claim) { *c = block.Claim(70) }, logindex.Differs},
			"far beyond":             {func(c *message.Claim) { c.LogIndex = 1<<32 - 1 }, logindex.Differs},
			"timestamp alone":        {func(c *message.Claim) { c.Timestamp++ }, logindex.Differs},
			"timestamp and checksum": {func(c *message.Claim) { c.Timestamp++; c.Checksum = c.Position.Checksum(block.LogHash(3)) }, logindex.Differs},
			"another number":         {func(c *message.Claim) { c.BlockNumber++ }, logindex.Missing},
			"same slot":              {func(c *message.Claim) { c.BlockNumber += logindex.SegmentHeights }, logindex.Missing},
			"another chain":          {func(c *message.Claim) { c.ChainID = chainB }, logindex.Missing},
		} {
			claim := block.Claim(3)
			c.edit(&claim)
			if got := x.Match(block.Hash, claim); got != c.want {
				t.Errorf("%s: %v, want %v", name, got, c.want)
			}
		}
		if got := x.Match(empty.Hash, empty.Claim(0)); got != logindex.Differs || !empty.In(x) {
			t.Errorf("empty block: %v, held %v", got, empty.In(x))
		}
		newSample(chainA, 7, 2, 1).Expect(t, x, logindex.Missing)
	})
}

func TestFinalMayPrecedeItsBlock(t *testing.T) {
	block, head := newSample(chainB, 300, 0, 1), newSample(chainB, 302, 0, 1)
	inMemoryAndOnDisk(t, func(x *logindex.Index) {
		x.MarkFinal(chainB, 300, block.Hash)
		x.MarkFinal(chainB, 302, head.Hash)
	}, func(t *testing.T, x *logindex.Index) {
		x.Link(head.ID())
		if hash, ok := x.Final(chainB, 300); !ok || hash != block.Hash || block.In(x) {
			t.Errorf("final %v %v, held %v", hash, ok, block.In(x))
		}
		if _, ok := x.Final(chainB, 301); ok {
			t.Error("an unmarked number is final")
		}
	})
}

func TestChangedClosesAtTheNextPut(t *testing.T) {
	x := manual(t, t.TempDir(), logindex.Options{})
	before := x.Changed()
	newSample(chainA, 1, 0, 1).Put(x)
	select {
	case <-x.Changed():
		t.Error("closed without a change")
	default:
		<-before
	}
}

func TestAnotherKeyNeitherReadsNorDeletesTheFiles(t *testing.T) {
	dir, block := t.TempDir(), newSample(chainA, 1, 0, 5)
	store(t, manual(t, dir, logindex.Options{Key: [32]byte{1}}), block)
	block.Expect(t, manual(t, dir, logindex.Options{Key: [32]byte{2}}), logindex.Missing)
	block.Expect(t, manual(t, dir, logindex.Options{Key: [32]byte{1}}), logindex.Matches)
}

func TestExpiryFollowsTheEarliestFinalTime(t *testing.T) {
	dir, o := t.TempDir(), logindex.Options{ExpiryWindow: 600 * time.Second}
	x := manual(t, dir, o)
	a, stopped := run(chainA, 0, 812, 1), run(chainB, 0, 10, 1)
	store(t, x, append(stopped, a...)...)
	x.Expiry.SetFinal(chainA, a[811].Time)
	x.Expiry.SetFinal(chainB, stopped[9].Time)
	x.Prune()

	x = manual(t, dir, o)
	a[0].Expect(t, x, logindex.Matches) // The chain that has stopped may yet show a block that consumed it.
	stopped[0].Expect(t, x, logindex.Matches)
	x.Expiry.SetFinal(chainA, a[811].Time)
	x.Expiry.SetFinal(chainB, a[811].Time)
	x.Prune()

	x = manual(t, dir, o)
	a[255].Expect(t, x, logindex.Missing)
	a[511].Expect(t, x, logindex.Matches) // exactly as old as the window
	store(t, x, newSample(chainA, 812, 0, 1))
	x.Expiry.SetFinal(chainA, newSample(chainA, 812, 0, 1).Time)
	x.Prune()
	a[511].Expect(t, x, logindex.Missing)
	a[512].Expect(t, x, logindex.Matches)
}

func TestStalledDiskKeepsTheNewestInBoundedMemory(t *testing.T) {
	const limit = 1 << 20
	x := manual(t, t.TempDir(), logindex.Options{MemoryBytes: limit})
	blocks := run(chainA, 0, 2000, 200)
	for _, s := range blocks[1000:] {
		s.Put(x)
	}
	for _, s := range blocks[:900] { // a flood of old blocks
		s.Put(x)
	}
	var heldBytes int
	for _, s := range blocks {
		if s.In(x) {
			heldBytes += s.Logs * logindex.EntryBytes
		}
	}
	if heldBytes > limit {
		t.Errorf("%d bytes held", heldBytes)
	}
	for _, s := range blocks[1950:] {
		s.Expect(t, x, logindex.Matches)
	}
}

func TestOpenSegmentsAreBounded(t *testing.T) {
	x := manual(t, t.TempDir(), logindex.Options{MemoryBytes: 1})
	var blocks []sample
	for i := range uint64(2*logindex.OpenSegmentsLimit + 50) {
		blocks = append(blocks, newSample(chainA, i*logindex.SegmentHeights, 0, 1))
	}
	store(t, x, blocks...)
	for _, s := range blocks {
		s.Expect(t, x, logindex.Matches)
		x.Disk.Sweep()
	}
	for n := range uint64(5000) {
		x.Final(chainB, n*logindex.SegmentHeights)
	}
	if count := x.Disk.OpenCount(); count > logindex.OpenSegmentsLimit {
		t.Errorf("%d segments open", count)
	}
}

func TestReadsBesideWritingAndPruningNeverDiffer(t *testing.T) {
	x, _ := open(t, t.TempDir(), logindex.Options{MemoryBytes: 200_000, BudgetBytes: 400_000})
	blocks := run(chainA, 0, 3000, 40)
	var group sync.WaitGroup
	for start := range 4 {
		group.Go(func() {
			for n := start; n < len(blocks); n += 4 {
				blocks[n].Put(x)
				for _, s := range []sample{blocks[n], blocks[n/2], blocks[n*9/10]} {
					if x.Match(s.Hash, s.Claim(n%s.Logs)) == logindex.Differs {
						t.Errorf("block %d differs", s.Number)
					}
				}
			}
		})
	}
	group.Wait()
	newSample(chainA, 3000, 0, 40).Put(x).Expect(t, x, logindex.Matches)
}

func TestABlockPackedOnSeveralCores(t *testing.T) {
	block := newSample(chainA, 1, 0, 3*logindex.PagesPerJob*logindex.PageEntries+5)
	inMemoryAndOnDisk(t, func(x *logindex.Index) { block.Put(x) }, func(t *testing.T, x *logindex.Index) { block.Expect(t, x, logindex.Matches) })
}

// The race detector moves a read's buffer to the heap, so BenchmarkMatch counts for the disk.
func TestMatchInMemoryDoesNotAllocate(t *testing.T) {
	x := manual(t, t.TempDir(), logindex.Options{})
	block := newSample(chainA, 1, 0, 40).Put(x)
	claim := block.Claim(39)
	if count := testing.AllocsPerRun(1000, func() { x.Match(block.Hash, claim) }); count != 0 {
		t.Errorf("%v allocations", count)
	}
}
