package logindex

import (
	"crypto/subtle"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

const (
	// formatName changes whenever the meaning of stored bytes does.
	formatName = "belay log index: keyed fingerprints"
	entryBytes = 16
)

// entry is what is kept of one log: a keyed fingerprint of its access-list checksum.
//
// An attacker may choose both the log emitted and the log claimed, and may have the key, which is in every backup.
// A pair that collides could then be found offline in 2^64 steps. So the fingerprint is also salted with its block's hash.
// That hash depends on the log emitted, so each claim is tried against one log alone, with a chance of 2^-128.
type entry [entryBytes]byte

func (f format) compare(in *record, stored entry, claim message.Claim) Result {
	if claimed := f.fingerprint(in, claim.Checksum); subtle.ConstantTimeCompare(stored[:], claimed[:]) == 1 {
		return Matches
	}
	return Differs
}

// fingerprint is SHA-256((secret XOR the start of the block's hash) ++ checksum), cut short. The input has one
// length and fits one compression, so HMAC's second pass would add nothing.
func (f format) fingerprint(in *record, checksum common.Hash) entry {
	var one [1]hashing.Keyed
	*(*entry)(one[0][:]), *(*common.Hash)(one[0][entryBytes:]) = f.keyOf(in), checksum
	hashing.SumKeyed(one[:])
	return entry(one[0][:])
}

// keyOf returns the key of a block's fingerprints.
func (f format) keyOf(in *record) entry {
	key := entry(f.secret)
	if in.salted {
		subtle.XORBytes(key[:], key[:], in.Hash[:])
	}
	return key
}
