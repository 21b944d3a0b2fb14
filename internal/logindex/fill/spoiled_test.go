package fill

import (
	"context"
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
)

func TestABlockWhoseSumIsRefusedIsNotShared(t *testing.T) {
	n, block := startNode(t, t.TempDir(), logindex.Options{}, &fakeChain{}), newSample(chainA, 5, 0, 70)
	sound := n.index.SumOf(block.Block, block.LogHashes())
	n.witness(chainA).Hashed = func(_ context.Context, _ logindex.Block, _ *ethrpc.Logs, sum uint64) error {
		if sum != sound {
			return errSpoiled
		}
		return nil
	}
	logs := &ethrpc.Logs{Hashes: block.LogHashes()}
	logs.Hashes[69][7] ^= 4
	if err := n.Share(block.Block, logs); !errors.Is(err, errSpoiled) {
		t.Errorf("Share gives %v", err)
	}
	block.Expect(t, n.index, logindex.Missing)
	_ = n.Share(block.Block, &ethrpc.Logs{Hashes: block.LogHashes()})
	block.Expect(t, n.index, logindex.Matches)
}
