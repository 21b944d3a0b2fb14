package message

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/holiman/uint256"
)

// ChainID is a 256-bit chain ID, big-endian. As text it is written in 0x-hex,
// and read in 0x-hex or decimal.
type ChainID [32]byte

// ChainIDFromUint64 returns the chain ID n.
func ChainIDFromUint64(n uint64) ChainID {
	var id ChainID
	binary.BigEndian.PutUint64(id[24:], n)
	return id
}

// ParseChainID reads a chain ID in 0x-hex or decimal.
func ParseChainID(text string) (ChainID, error) {
	parse := uint256.FromDecimal
	if strings.HasPrefix(text, "0x") {
		parse = uint256.FromHex
	}
	n, err := parse(text)
	if err != nil {
		return ChainID{}, fmt.Errorf("%w: a chain ID has up to 256 bits, in decimal or in 0x-hex with no leading zero",
			ErrMalformed)
	}
	return n.Bytes32(), nil
}

// Uint64 returns the ID's low 64 bits, and whether they are all of it.
func (id ChainID) Uint64() (n uint64, small bool) {
	return binary.BigEndian.Uint64(id[24:]), zeros(id[:24])
}

// String returns the ID in decimal, as people know it.
func (id ChainID) String() string { return new(uint256.Int).SetBytes32(id[:]).Dec() }

// MarshalText implements [encoding.TextMarshaler].
func (id ChainID) MarshalText() ([]byte, error) {
	return []byte(new(uint256.Int).SetBytes32(id[:]).Hex()), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ChainID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseChainID(string(text))
	return err
}
