package message

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// The first byte of an access list's entry says what it holds:
//
//	01 | 3 zeros | chain ID, low 8 | block number 8 | timestamp 8 | log index 4
//	02 | 7 zeros | chain ID, high 24          (only if the ID is above 64 bits)
//	03 | checksum, less its first byte
const (
	entryLookup    = 0x01
	entryExtension = 0x02
	entryChecksum  = 0x03
)

// AccessList encodes claims as a transaction declares them.
func AccessList(claims ...Claim) []common.Hash { return AppendAccessList([]common.Hash{}, claims...) }

// AppendAccessList appends the [AccessList] of some claims to entries.
func AppendAccessList(entries []common.Hash, claims ...Claim) []common.Hash {
	entries = slices.Grow(entries, 2*len(claims))
	for _, claim := range claims {
		lookup := common.Hash{entryLookup}
		copy(lookup[4:], claim.ChainID[24:])
		binary.BigEndian.PutUint64(lookup[12:], claim.BlockNumber)
		binary.BigEndian.PutUint64(lookup[20:], claim.Timestamp)
		binary.BigEndian.PutUint32(lookup[28:], claim.LogIndex)
		entries = append(entries, lookup)
		if high := claim.ChainID[:24]; !zeros(high) {
			extension := common.Hash{entryExtension}
			copy(extension[8:], high)
			entries = append(entries, extension)
		}
		entries = append(entries, claim.Checksum)
	}
	return entries
}

// ParseAccessList decodes the claims of an access list.
func ParseAccessList(entries []common.Hash) ([]Claim, error) {
	return AppendClaims(make([]Claim, 0, len(entries)/2), entries)
}

// AppendClaims is [ParseAccessList] for a caller that reuses its memory. On an
// error it returns claims as they were.
func AppendClaims(claims []Claim, entries []common.Hash) ([]Claim, error) {
	grown := claims
	for at := 0; at < len(entries); {
		claim, used, problem := parseClaim(entries[at:])
		if problem != "" {
			return claims, fmt.Errorf("%w: access list entry %d: %s", ErrMalformed, at+used, problem)
		}
		grown = append(grown, claim)
		at += used
	}
	return grown, nil
}

// parseClaim reads the first claim, and says how many entries were good.
func parseClaim(entries []common.Hash) (claim Claim, used int, problem string) {
	lookup := &entries[0]
	if lookup[0] != entryLookup || !zeros(lookup[1:4]) {
		return claim, 0, "want a lookup entry"
	}
	copy(claim.ChainID[24:], lookup[4:12])
	claim.BlockNumber = binary.BigEndian.Uint64(lookup[12:])
	claim.Timestamp = binary.BigEndian.Uint64(lookup[20:])
	claim.LogIndex = binary.BigEndian.Uint32(lookup[28:])
	used = 1
	if used < len(entries) && entries[used][0] == entryExtension {
		if !zeros(entries[used][1:8]) {
			return claim, used, "chain ID extension has reserved bytes set"
		}
		copy(claim.ChainID[:24], entries[used][8:])
		used++
	}
	if used == len(entries) || entries[used][0] != entryChecksum {
		return claim, used, "want a checksum entry"
	}
	claim.Checksum = entries[used]
	return claim, used + 1, ""
}

func zeros(data []byte) bool {
	var zero [32]byte
	return string(data) == string(zero[:len(data)])
}
