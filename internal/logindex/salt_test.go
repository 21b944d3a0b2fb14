package logindex

import (
	"bytes"
	"crypto/sha256"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/test/s3test"
)

// The attacker has the key. Only 3 bytes of each fingerprint count here, so that its search takes 2^12 steps, and not 2^64.
func TestAPairOfLogsThatWasFoundWithTheKeyDoesNotCollideInTheBlockThatEmitsOne(t *testing.T) {
	f, draft := newFormat([32]byte{}), newSample(chainA, 5, 0, 1)
	short := func(in Block, log common.Hash) [3]byte { return [3]byte(f.pack(in, []common.Hash{log}).pages) }
	var emitted, forged common.Hash
	for seen, k := map[[3]byte]common.Hash{}, 0; forged == (common.Hash{}); k++ {
		emitted = draft.logHash(k)
		fingerprint := short(draft.Block, emitted)
		forged, seen[fingerprint] = seen[fingerprint], emitted
	}
	built := draft.Block
	built.Hash = sha256.Sum256(emitted[:]) // A block's hash depends on its logs.
	if short(built, emitted) == short(built, forged) {
		t.Error("the forged log has the real one's fingerprint")
	}
}

// That block's fingerprints have no salt. de916af3's folders may hold such blocks.
func TestABlockThatAnEarlierVersionFingerprintedIsStillRead(t *testing.T) {
	block := newSample(chainA, 5, 0, 3)
	data, err := os.ReadFile("testdata/unsalted-block")
	if err != nil {
		t.Fatal(err)
	}
	p, err := newFormat([32]byte{}).decodeBlock(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	inMemoryAndOnDisk(t, func(x *Index) { x.add(p) }, func(t *testing.T, x *Index) {
		block.expect(t, x, Matches)
		if x.Compare(block.Block, block.logHashes()) != Matches || x.Compare(block.Block, block.misread()) != Differs {
			t.Error("a second reading is not compared with it")
		}
	})
}

func TestAnObjectMayHoldBlocksWithSaltAndWithout(t *testing.T) {
	t.Parallel()
	blocks, store := run(chainA, 0, segmentHeights+1, 2), s3test.Start(t)
	dir := t.TempDir()
	x := open(t, dir, Options{})
	for k, s := range blocks {
		x.add(x.format.packAs(k%3 == 0, s.Block, s.logHashes()))
		x.MarkFinal(s.Chain, s.Number, s.Hash)
	}
	x.Close()
	b, err := bucket.Open(&store.Archive)
	if err != nil {
		t.Fatal(err)
	}
	writer := startNodeWith(t, dir, Options{Digests: digestsOf(store.Archive)}, &fakeChain{}, func(f *Filler) {
		f.UseArchive(ArchiveOptions{Bucket: b, Rank: always(0)})
	})
	writer.setFinal(blocks[segmentHeights])
	writer.awaitArchive(t)
	writer.Close()
	startReader(t, store.Archive, blocks).finds(t, Matches, Public, claimsOf(blocks[:12])...)
}
