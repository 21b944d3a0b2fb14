package logcopy

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/raftlog"
)

// Every backup has the key that encrypts the copy. So each part is also signed, with a key that only the voters have.

func digestOf(c *raftlog.Copy) []byte {
	hash := sha256.New()
	_ = rlp.Encode(hash, c) // A hash takes every write.
	return hash.Sum([]byte("belay: a part of the log's copy"))
}

func (s stored) isSignedBy(key ed25519.PublicKey) bool {
	return ed25519.Verify(key, digestOf(s.Copy), s.Signature)
}
