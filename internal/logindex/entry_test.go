package logindex

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestFingerprintsDependOnTheKeyAndEveryBit(t *testing.T) {
	f, in, checksum := newFormat([32]byte{}), &record{salted: true}, common.Hash{3}
	seen := map[entry]bool{f.fingerprint(in, checksum): true}
	for bit := range 256 {
		var key [32]byte
		key[bit/8] = 1 << (bit % 8)
		other := checksum
		other[bit/8] ^= 1 << (bit % 8)
		seen[newFormat(key).fingerprint(in, checksum)] = true
		seen[f.fingerprint(in, other)] = true
	}
	if len(seen) != 1+2*256 {
		t.Errorf("only %d distinct fingerprints", len(seen))
	}
}
