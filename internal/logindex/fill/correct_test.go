package fill

import (
	"testing"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/test/eventually"
)

func TestASecondReadingReplacesAWrongOneOnEveryValidator(t *testing.T) {
	block := newSample(chainA, 5, 0, 70)
	other := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{})
	n := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}, other.addr)
	_ = n.Share(block.Block, &ethrpc.Logs{Hashes: block.Misread()})
	eventually.Holds(t, "the peer has the wrong reading", func() bool { return other.index.Match(block.Hash, block.Claim(0)) == logindex.Differs })

	if !n.Correct(block.Block, block.LogHashes()) {
		t.Error("the wrong reading went unnoticed")
	}
	block.Expect(t, n.index, logindex.Matches)
	eventually.Holds(t, "the peer has the right one", func() bool { return other.index.Match(block.Hash, block.Claim(0)) == logindex.Matches })
	if n.Correct(block.Block, block.LogHashes()) {
		t.Error("the right reading was called wrong")
	}
}
