package logindex

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

const (
	// formatName changes whenever the meaning of stored bytes does.
	formatName = "belay log index: keyed fingerprints"
	EntryBytes = 16
)

// entry is what is kept of one log: a keyed fingerprint of its access-list checksum.
//
// An attacker may choose both the log emitted and the log claimed, and may have the key, which is in every backup.
// A pair that collides could then be found offline in 2^64 steps. So the fingerprint is also salted with its block's hash.
// That hash depends on the log emitted, so each claim is tried against one log alone, with a chance of 2^-128.
type entry [EntryBytes]byte

// equal takes the same time wherever two entries differ.
func (e *entry) equal(other *entry) bool {
	low, high := e.xor(other)
	return low|high == 0
}

func (e *entry) xor(other *entry) (low, high uint64) {
	words := binary.LittleEndian
	return words.Uint64(e[:]) ^ words.Uint64(other[:]), words.Uint64(e[8:]) ^ words.Uint64(other[8:])
}

func (f Format) compare(in *Record, stored entry, claim message.Claim) Result {
	if claimed := f.fingerprint(in, claim.Checksum); stored.equal(&claimed) {
		return Matches
	}
	return Differs
}

// fingerprint is SHA-256((secret XOR the start of the block's hash) ++ checksum), cut short. The input has one
// length and fits one compression, so HMAC's second pass would add nothing.
func (f Format) fingerprint(in *Record, checksum common.Hash) entry {
	var one [1]hashing.Keyed
	f.fillInput(&one[0], in, &checksum)
	hashing.SumKeyed(one[:])
	return entry(one[0][:])
}

// fillInput writes the input of a fingerprint.
func (f *Format) fillInput(input *hashing.Keyed, in *Record, checksum *common.Hash) {
	salt := new(entry)
	if in.Salted {
		salt = (*entry)(in.Hash[:])
	}
	low, high := (*entry)(&f.secret).xor(salt)
	binary.LittleEndian.PutUint64(input[:], low)
	binary.LittleEndian.PutUint64(input[8:], high)
	hashing.CopyHash(input[EntryBytes:], checksum[:])
}
