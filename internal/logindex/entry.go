package logindex

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

const (
	// formatName changes whenever the meaning of stored bytes does.
	formatName = "belay log index: keyed fingerprints"
	entryBytes = 16
)

// entry is what is kept of one log: a keyed fingerprint of its access-list checksum.
//
// An attacker may choose both the log emitted and the log claimed.
// Against a plain 128-bit hash, a pair that collides could be found offline in 2^64
// steps. Without the key, claims can only be tried one by one, each with a chance of 2^-128.
type entry [entryBytes]byte

func (f format) compare(stored entry, claim message.Claim) Result {
	if claimed := f.fingerprint(claim.Checksum); subtle.ConstantTimeCompare(stored[:], claimed[:]) == 1 {
		return Matches
	}
	return Differs
}

// fingerprint is SHA-256(secret ++ checksum), cut short. The input has one
// length and fits one compression, so HMAC's second pass would add nothing.
func (f format) fingerprint(checksum common.Hash) entry {
	var input [len(f.secret) + common.HashLength]byte
	copy(input[:], f.secret[:])
	copy(input[len(f.secret):], checksum[:])
	digest := sha256.Sum256(input[:])
	return entry(digest[:])
}
