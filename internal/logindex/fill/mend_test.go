package fill

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

// flipBitOf changes a file in place, as the index may have it open.
func flipBitOf(t *testing.T, path string, offset int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte{contentOf(t, path)[offset] ^ 1}, offset); err != nil {
		t.Fatal(err)
	}
}

func damagePages(t *testing.T, x *logindex.Index, s sample, pages ...int64) {
	t.Helper()
	_, r := x.Disk.Find(s.ID())
	for _, page := range pages {
		flipBitOf(t, x.Disk.Path(s.ID().Segment())+logindex.PagesSuffix, r.Offset+page*logindex.PageBytes)
	}
}

// damagedDisk returns a folder with one block, some of whose pages are damaged.
func damagedDisk(t *testing.T, s sample, pages ...int64) (dir string) {
	dir = t.TempDir()
	x := manual(t, dir, deadA)
	store(t, x, s)
	damagePages(t, x, s, pages...)
	return dir
}

func TestADeadChainsBlockOutlastsDamageToADifferentPageOnEachDisk(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 0, 0, 3*logindex.PageEntries)
	peer, dir := startNode(t, damagedDisk(t, block, 1), deadA, new(fakeChain)), damagedDisk(t, block, 0)
	n := startNode(t, dir, deadA, new(fakeChain), peer.addr)
	peer.setFinal(block)
	n.setFinal(block)
	n.finds(t, logindex.Matches, Public, claimsOf([]sample{block})...)
	eventually.Holds(t, "the disk is mended", func() bool { return block.WholeIn(dir) })
}

// The chain is alive, but its nodes have pruned the block.
func TestALookupMendsABlockThatNobodyHasWhole(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 5, 0, 2*logindex.PageEntries+3)
	peer := startNode(t, damagedDisk(t, block, 1), logindex.Options{}, new(fakeChain))
	n := startNode(t, damagedDisk(t, block, 2), logindex.Options{}, new(fakeChain), peer.addr)
	if got := n.index.Match(block.Hash, block.Claim(2*logindex.PageEntries)); got != logindex.Missing {
		t.Fatalf("a damaged page gives %v", got)
	}
	n.await(t, block)
}

// Page 1 is damaged on both disks. The block below has no mark, so only the damaged block's parent link leads to it.
func TestANewDiskCopiesTheSoundPagesOfABlockThatCannotBeMended(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 2, 3*logindex.PageEntries)
	one := startNode(t, damagedDisk(t, blocks[1], 0, 1), deadA, new(fakeChain))
	other := startNode(t, damagedDisk(t, blocks[1], 1, 2), deadA, new(fakeChain))
	blocks[0].Put(other.index)
	dir := t.TempDir()
	fresh := startNode(t, dir, deadA, new(fakeChain), one.addr, other.addr)
	fresh.setFinal(blocks[1])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	restarted := manual(t, dir, deadA)
	for _, page := range []int{1, 0, 2} {
		got := restarted.Match(blocks[1].Hash, blocks[1].Claim(page*logindex.PageEntries))
		if got == logindex.Differs || (got == logindex.Missing) != (page == 1) {
			t.Errorf("page %d gives %v", page, got)
		}
	}
	if !fresh.isFinal(blocks[0]) {
		t.Error("the block below was not copied")
	}
}

// One block's page is mended from the peer. The other's record, which the peer lacks, is mended from memory.
func TestTheScrubMendsAnOnlyCopyThatNobodyReads(t *testing.T) {
	t.Parallel()
	blocks, dir := run(chainA, 0, 2, 2*logindex.PageEntries), t.TempDir()
	store(t, manual(t, dir, deadA), blocks...)
	peer := startNode(t, damagedDisk(t, blocks[1]), deadA, new(fakeChain))
	often := func(f *Filler) { f.scrubInterval = 100 * time.Millisecond }
	n := startNodeWith(t, dir, deadA, new(fakeChain), often, peer.addr)
	n.setFinal(blocks[1])
	eventually.Holds(t, "the copying ends", func() bool { return !n.Copying(chainA) })
	damagePages(t, n.index, blocks[1], 1)
	flipBitOf(t, n.index.Disk.Path(blocks[0].ID().Segment())+logindex.RecordsSuffix, 20)
	eventually.Holds(t, "the disk is mended", func() bool { return blocks[0].WholeIn(dir) && blocks[1].WholeIn(dir) })
}

// The chain is alive, but its nodes have pruned these blocks.
func TestANewDiskCopiesWhatIsBelowABlockThatItsOnlyHolderHasDamaged(t *testing.T) {
	t.Parallel()
	blocks, held, dir := run(chainA, 0, 6, 2*logindex.PageEntries), t.TempDir(), t.TempDir()
	x := manual(t, held, logindex.Options{})
	for _, b := range blocks {
		store(t, x, b)
	}
	damagePages(t, x, blocks[2], 0)
	damagePages(t, x, blocks[3], 1)
	holder := startNode(t, held, logindex.Options{}, new(fakeChain))
	for _, b := range blocks {
		holder.index.MarkFinal(chainA, b.Number, b.Hash)
	}
	holder.setFinal(blocks[5])
	fresh := startNode(t, dir, logindex.Options{}, new(fakeChain), holder.addr)
	fresh.setFinal(blocks[5])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Uncopied(chainA) })
	eventually.Holds(t, "all is copied that can be", func() bool {
		return blocks[0].WholeIn(dir) && blocks[1].WholeIn(dir) && fresh.index.Disk.HasAny(blocks[3].ID())
	})
}

func TestADiskIsMendedFromAVoterBeforeThatLeaves(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 0, 0, 3*logindex.PageEntries)
	leaving, dir := startNode(t, damagedDisk(t, block), logindex.Options{}, new(fakeChain)), damagedDisk(t, block, 1)
	staying := startNode(t, dir, logindex.Options{}, new(fakeChain), leaving.addr)
	leaving.setFinal(block)
	staying.setFinal(block)
	eventually.Holds(t, "the reading ends", func() bool { return staying.HasReadThrough(chainA, leaving.addr) })
	if staying.index.Disk.ReadBlock(block.ID()) == nil {
		t.Error("the block is still damaged")
	}

	alone := startNode(t, damagedDisk(t, block, 0), logindex.Options{}, new(fakeChain))
	alone.setFinal(block)
	if err := alone.readChainThrough(chainA, leaving.addr); err == nil {
		t.Error("a damaged block passes, though the voter that is to leave was not asked for it")
	}
}

func TestWhatAReadingHasMendedOutlastsALossOfPower(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 0, 0, 3*logindex.PageEntries)
	for name, damage := range map[string]func(*testing.T, *logindex.Index){
		"a page": func(t *testing.T, x *logindex.Index) { damagePages(t, x, block, 1) },
		"the record of an open segment": func(t *testing.T, x *logindex.Index) {
			flipBitOf(t, x.Disk.Path(block.ID().Segment())+logindex.RecordsSuffix, 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			leaving, disk := startNode(t, damagedDisk(t, block), logindex.Options{}, new(fakeChain)), newPlatter(t)
			store(t, manual(t, disk.Index(), logindex.Options{}), block)
			staying := startNode(t, disk.Index(), logindex.Options{SyncPath: disk.Sync}, new(fakeChain), leaving.addr)
			leaving.setFinal(block)
			staying.setFinalWithNoBackfill(block)
			eventually.Holds(t, "the block is marked", func() bool {
				staying.index.Link(block.ID())
				_, marked := staying.index.Disk.Final(block.ID().Height)
				return marked && staying.index.Disk.Catalog.IsComplete()
			})
			damage(t, staying.index)
			if err := staying.readChainThrough(chainA, leaving.addr); err != nil {
				t.Fatal(err)
			}
			if !block.WholeIn(disk.AfterPowerLoss(t)) {
				t.Error("the block is not whole")
			}
		})
	}
}

// Another chain's reading, or another voter's, may take far longer.
func TestAReadingCountsForAsLongAsItIsAskedFor(t *testing.T) {
	t.Parallel()
	n := startNode(t, t.TempDir(), logindex.Options{}, new(fakeChain))
	eventually.Holds(t, "the reading ends", func() bool { return n.HasReadThrough(chainA, "leaving") })
	countsAfter := func(pause time.Duration) bool {
		r := &n.chain(chainA).readThrough
		r.mu.Lock()
		r.usedAt = r.usedAt.Add(-pause)
		r.mu.Unlock()
		return n.HasReadThrough(chainA, "leaving")
	}
	for k := range 12 {
		if !countsAfter(readThroughLasts / 3) {
			t.Fatalf("it has expired at try %d", k)
		}
	}
	if countsAfter(readThroughLasts) {
		t.Error("it counts though nobody has asked for it")
	}
}
