package logindex

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/ethrpc"
)

func TestAHashThatFlipsBeforeItIsPackedIsNotShared(t *testing.T) {
	n, block := startNode(t, t.TempDir(), Options{}, &fakeChain{}), newSample(chainA, 5, 0, 70)
	logs := ethrpc.LogsOf(block.logHashes())
	logs.Hashes[69][7] ^= 4
	if err := n.Share(block.Block, logs); !errors.Is(err, errSpoiled) {
		t.Errorf("Share gives %v", err)
	}
	block.expect(t, n.index, Missing)
}

func TestAFingerprintThatFlipsInMemoryIsReadFromTheDisk(t *testing.T) {
	x, block := manual(t, t.TempDir(), Options{}), newSample(chainA, 5, 0, pageEntries+3)
	store(t, x, block)
	x.memory.block(block.id()).placeOf(pageEntries + 1)[0] ^= 1
	block.expect(t, x, Matches)
}
