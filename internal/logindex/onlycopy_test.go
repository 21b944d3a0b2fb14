package logindex

import (
	"testing"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

func chainAIsDead(chain message.ChainID) bool { return chain == chainA }

func TestTheOnlyCopyOfADeadChainMakesRoomForNothing(t *testing.T) {
	dir, o := t.TempDir(), Options{BudgetBytes: 4 * segmentHeights * (recordBytes + pageBytes), Unserved: chainAIsDead}
	a, b := run(chainA, 0, 300, pageEntries), run(chainB, 0, 2048, pageEntries)
	x := manual(t, dir, o)
	store(t, x, a...)
	store(t, x, b...)
	if size := folderBytes(t, dir); size > o.BudgetBytes {
		t.Errorf("%d bytes, budget %d", size, o.BudgetBytes)
	}
	x = manual(t, dir, o)
	a[0].expect(t, x, Matches)
	a[299].expect(t, x, Matches)
	b[2047].expect(t, x, Matches)
}

// One peer has nothing. The other has lost some blocks, as in a power cut, and never had the oldest.
func TestANewDiskCopiesAllThatThePeersHaveOfADeadChain(t *testing.T) {
	blocks := run(chainA, 0, 700, 1)
	empty, full := startNode(t, t.TempDir(), Options{}, new(fakeChain)), startNode(t, t.TempDir(), Options{}, new(fakeChain))
	var held []sample
	for _, s := range blocks[300:] {
		if s.Number < 600 || s.Number > 650 {
			held = append(held, s.put(full.index))
			full.index.MarkFinal(s.Chain, s.Number, s.Hash)
		}
	}
	fresh := startNode(t, t.TempDir(), Options{Unserved: chainAIsDead}, new(fakeChain), empty.addr, full.addr)
	if !fresh.Copying(chainA) {
		t.Fatal("it has nothing, and is not copying")
	}
	fresh.setFinal(blocks[699])
	eventually.Holds(t, "the copying ends", func() bool { return !fresh.Copying(chainA) })
	for _, s := range held {
		if !fresh.isFinal(s) {
			t.Fatalf("the copying has ended without block %d", s.Number)
		}
	}
}
