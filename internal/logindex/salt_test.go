package logindex_test

import (
	"bytes"
	"crypto/sha256"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
)

// The attacker has the key. Only 3 bytes of each fingerprint count here, so that its search takes 2^12 steps, and not 2^64.
func TestAPairOfLogsThatWasFoundWithTheKeyDoesNotCollideInTheBlockThatEmitsOne(t *testing.T) {
	f, draft := logindex.NewFormat([32]byte{}), newSample(chainA, 5, 0, 1)
	short := func(in logindex.Block, log common.Hash) [3]byte { return [3]byte(f.Pack(in, []common.Hash{log}).Pages) }
	var emitted, forged common.Hash
	for seen, k := map[[3]byte]common.Hash{}, 0; forged == (common.Hash{}); k++ {
		emitted = draft.LogHash(k)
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
	p, err := logindex.NewFormat([32]byte{}).DecodeBlock(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	inMemoryAndOnDisk(t, func(x *logindex.Index) { x.Add(p) }, func(t *testing.T, x *logindex.Index) {
		block.Expect(t, x, logindex.Matches)
		if x.Compare(block.Block, block.LogHashes()) != logindex.Matches || x.Compare(block.Block, block.Misread()) != logindex.Differs {
			t.Error("a second reading is not compared with it")
		}
	})
}
