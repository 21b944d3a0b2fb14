package logindex

import (
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/eventually"
)

// misread returns the block's log hashes, with one bit of the first flipped.
func (s sample) misread() []common.Hash {
	hashes := s.logHashes()
	hashes[0][31] ^= 1
	return hashes
}

func TestASecondReadingReplacesAWrongOneOnEveryValidator(t *testing.T) {
	block := newSample(chainA, 5, 0, 70)
	other := startNode(t, t.TempDir(), Options{}, &fakeChain{})
	n := startNode(t, t.TempDir(), Options{}, &fakeChain{}, other.addr)
	_ = n.Share(block.Block, ethrpc.LogsOf(block.misread()))
	eventually.Holds(t, "the peer has the wrong reading", func() bool { return other.index.Match(block.Hash, block.claim(0)) == Differs })

	if !n.Correct(block.Block, block.logHashes()) {
		t.Error("the wrong reading went unnoticed")
	}
	block.expect(t, n.index, Matches)
	eventually.Holds(t, "the peer has the right one", func() bool { return other.index.Match(block.Hash, block.claim(0)) == Matches })
	if n.Correct(block.Block, block.logHashes()) {
		t.Error("the right reading was called wrong")
	}
}

func TestAWrongReadingNeverComesBackFromTheDisk(t *testing.T) {
	for _, written := range []bool{true, false} {
		dir, block := t.TempDir(), newSample(chainA, 5, 0, 70)
		x := manual(t, dir, Options{})
		x.put(block.Block, block.misread())
		if written {
			store(t, x, newSample(chainB, 1, 0, 1))
		}
		x.replace(x.format.pack(block.Block, block.logHashes()).asCorrection())
		store(t, x, block)
		block.expect(t, manual(t, dir, Options{}), Matches)

		// A power loss takes the second record.
		if err := os.Truncate(segmentPath(x)+recordsSuffix, recordBytes); err != nil {
			t.Fatal(err)
		}
		block.expect(t, manual(t, dir, Options{}), Missing)
	}
}
