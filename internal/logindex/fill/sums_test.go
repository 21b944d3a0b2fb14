package fill

import (
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/message"
)

// A validator that starts serves its disk before it has added its chains, and so before it knows what was hashed once.
func TestABlockCountsAsHashedOnceUntilItsChainHasBeenAdded(t *testing.T) {
	dir, block := t.TempDir(), newSample(chainB, 5, 0, 70)
	store(t, manual(t, dir, logindex.Options{}), block)
	holder := startNode(t, dir, logindex.Options{}, &fakeChain{})
	copier := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}, holder.addr)
	var marked atomic.Bool
	witness := noWitness
	witness.TakenOnce = func(chain message.ChainID, first, last uint64) {
		marked.Store(chain == chainB && first == block.Number && last == block.Number)
	}
	copier.AddChain(chainB, &fakeChain{}, &witness)
	givesAPage := func() bool {
		return holder.answerQuestions(appendQuestion(nil, logindex.PageID{BlockID: block.ID()}))[0] != 0
	}

	copier.await(t, block)
	if !marked.Load() {
		t.Error("the block came with no mark")
	}
	if givesAPage() {
		t.Error("a single page is given, which can have no mark")
	}
	holder.AddChain(chainB, &fakeChain{}, nil)
	if !givesAPage() {
		t.Error("a page is denied, though its block has been hashed twice")
	}
}

// Only an agent's word gives a draft's number and timestamp.
func TestChecksumsThatWereMadeAheadAreUsedOnlyForTheirOwnPosition(t *testing.T) {
	n := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{})
	for k, mislead := range []func(*ethrpc.Logs){
		func(logs *ethrpc.Logs) { clear(logs.Hashes) }, // So only the checksums can give the right fingerprints.
		func(logs *ethrpc.Logs) { logs.First.BlockNumber++; clear(logs.Checksums) },
		func(logs *ethrpc.Logs) { logs.First.Timestamp++; clear(logs.Checksums) },
	} {
		block := newSample(chainB, uint64(5+k), 0, 2500)
		logs := &ethrpc.Logs{Hashes: block.LogHashes(), First: block.FirstLog()}
		for i, hash := range logs.Hashes {
			at := logs.First
			at.LogIndex = uint32(i)
			logs.Checksums = append(logs.Checksums, at.Checksum(hash))
		}
		mislead(logs)
		if err := n.Share(block.Block, logs); err != nil {
			t.Fatal(err)
		}
		block.Expect(t, n.index, logindex.Matches)
	}
}
