package logindex

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
)

var deadA = Options{Unserved: chainAIsDead}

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

func damagePages(t *testing.T, x *Index, s sample, pages ...int64) {
	t.Helper()
	segment, r := x.disk.find(s.id())
	for _, page := range pages {
		flipBitOf(t, segment.path+pagesSuffix, r.offset+page*pageBytes)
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

// wholeIn reports whether a new process would find a block whole in a folder.
func (s sample) wholeIn(dir string) bool {
	x := newIndex(dir, Options{})
	defer x.disk.close()
	return x.disk.readBlock(s.id()) != nil
}

func TestADeadChainsBlockOutlastsDamageToADifferentPageOnEachDisk(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 0, 0, 3*pageEntries)
	peer, dir := startNode(t, damagedDisk(t, block, 1), deadA, new(fakeChain)), damagedDisk(t, block, 0)
	n := startNode(t, dir, deadA, new(fakeChain), peer.addr)
	peer.setFinal(block)
	n.setFinal(block)
	n.finds(t, Matches, Public, claimsOf([]sample{block})...)
	eventually.Holds(t, "the disk is mended", func() bool { return block.wholeIn(dir) })
}

// The chain is alive, but its nodes have pruned the block.
func TestALookupMendsABlockThatNobodyHasWhole(t *testing.T) {
	t.Parallel()
	block := newSample(chainA, 5, 0, 2*pageEntries+3)
	peer := startNode(t, damagedDisk(t, block, 1), Options{}, new(fakeChain))
	n := startNode(t, damagedDisk(t, block, 2), Options{}, new(fakeChain), peer.addr)
	if got := n.index.Match(block.Hash, block.claim(2*pageEntries)); got != Missing {
		t.Fatalf("a damaged page gives %v", got)
	}
	n.await(t, block)
}

// Page 1 is damaged on both disks. The block below has no mark, so only the damaged block's parent link leads to it.
func TestANewDiskCopiesTheSoundPagesOfABlockThatCannotBeMended(t *testing.T) {
	t.Parallel()
	blocks := run(chainA, 0, 2, 3*pageEntries)
	one := startNode(t, damagedDisk(t, blocks[1], 0, 1), deadA, new(fakeChain))
	other := startNode(t, damagedDisk(t, blocks[1], 1, 2), deadA, new(fakeChain))
	blocks[0].put(other.index)
	dir := t.TempDir()
	fresh := startNode(t, dir, deadA, new(fakeChain), one.addr, other.addr)
	fresh.setFinal(blocks[1])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	restarted := manual(t, dir, deadA)
	for _, page := range []int{1, 0, 2} {
		got := restarted.Match(blocks[1].Hash, blocks[1].claim(page*pageEntries))
		if got == Differs || (got == Missing) != (page == 1) {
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
	blocks, dir := run(chainA, 0, 2, 2*pageEntries), t.TempDir()
	store(t, manual(t, dir, deadA), blocks...)
	peer := startNode(t, damagedDisk(t, blocks[1]), deadA, new(fakeChain))
	often := func(f *Filler) { f.scrubInterval = 100 * time.Millisecond }
	n := startNodeWith(t, dir, deadA, new(fakeChain), often, peer.addr)
	n.setFinal(blocks[1])
	eventually.Holds(t, "the copying ends", func() bool { return !n.Copying(chainA) })
	damagePages(t, n.index, blocks[1], 1)
	flipBitOf(t, n.index.disk.path(blocks[0].id().segment())+recordsSuffix, 20)
	eventually.Holds(t, "the disk is mended", func() bool { return blocks[0].wholeIn(dir) && blocks[1].wholeIn(dir) })
}
