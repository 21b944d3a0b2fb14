package fill

import (
	"testing"

	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/archive"
	"github.com/meridian-network/belay/test/s3test"
)

func TestAnObjectMayHoldBlocksWithSaltAndWithout(t *testing.T) {
	t.Parallel()
	blocks, store := run(chainA, 0, logindex.SegmentHeights+1, 2), s3test.Start(t)
	dir := t.TempDir()
	x, stop := open(t, dir, logindex.Options{})
	for k, s := range blocks {
		x.Add(x.Format.PackAs(k%3 == 0, s.Block, s.LogHashes()))
		x.MarkFinal(s.Chain, s.Number, s.Hash)
	}
	stop()
	writer := startNode(t, dir, usingStore(t, store.Archive, logindex.Options{}, archive.Options{Rank: always(0)}), &fakeChain{})
	writer.setFinal(blocks[logindex.SegmentHeights])
	writer.awaitArchive(t)
	writer.Close()
	startReader(t, store.Archive, blocks).finds(t, logindex.Matches, Public, claimsOf(blocks[:12])...)
}
