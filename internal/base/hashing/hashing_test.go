package hashing

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Every length of data up to three blocks is tried, in batches of every size up to two rounds of lanes.
func TestAgreesWithPackageMessage(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	batch := NewBatch()
	defer batch.Release()
	for length := range 3 * blockBytes {
		var want []common.Hash
		var origins []common.Address
		var positions []message.Position
		for i := range length % (2*lanes + 2) {
			topics, data := make([]common.Hash, i%5), make([]byte, length/(1+i%3))
			var origin common.Address
			at := message.Position{BlockNumber: random.Uint64(), Timestamp: random.Uint64(), LogIndex: uint32(random.Uint64())}
			for _, field := range [][]byte{data, origin[:], at.ChainID[:]} {
				_, _ = random.Read(field)
			}
			for k := range topics {
				_, _ = random.Read(topics[k][:])
			}
			batch.AddPayload(topics, data)
			origins, positions = append(origins, origin), append(positions, at)
			want = append(want, at.Checksum(message.LogHash(origin, message.PayloadHash(topics, data))))
		}
		got := make([]common.Hash, len(want))
		batch.Sum(got)
		batch.LogHashes(origins, got)
		batch.Checksums(got, func(i int) message.Position { return positions[i] })
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("length %d, log %d of %d: got %v, want %v", length, i, len(want), got[i], want[i])
			}
		}
	}
}
