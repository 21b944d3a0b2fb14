package logindex_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/logindex"
)

func TestFingerprintsDependOnTheKeyAndEveryBit(t *testing.T) {
	f, in, checksum := logindex.NewFormat([32]byte{}), &logindex.Record{Salted: true}, common.Hash{3}
	seen := map[logindex.Entry]bool{f.Fingerprint(in, checksum): true}
	for bit := range 256 {
		var key [32]byte
		key[bit/8] = 1 << (bit % 8)
		other := checksum
		other[bit/8] ^= 1 << (bit % 8)
		seen[logindex.NewFormat(key).Fingerprint(in, checksum)] = true
		seen[f.Fingerprint(in, other)] = true
	}
	if len(seen) != 1+2*256 {
		t.Errorf("only %d distinct fingerprints", len(seen))
	}
}
