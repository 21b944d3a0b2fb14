// Package message defines cross-chain messages as the OP Stack encodes them:
// identifiers, hashes, the ExecutingMessage event, access lists, and the rules
// on time. Malformed input gets an error that wraps [ErrMalformed].
package message

import (
	"encoding/binary"
	"errors"

	"github.com/ethereum/go-ethereum/common"
)

// ErrMalformed is wrapped by every error about input that cannot be parsed.
var ErrMalformed = errors.New("malformed message")

// Position says where a log is, and when it was emitted.
type Position struct {
	ChainID     ChainID
	BlockNumber uint64
	Timestamp   uint64
	// LogIndex counts all logs of the block.
	LogIndex uint32
}

// Identifier names a log and the contract that emitted it.
type Identifier struct {
	Origin common.Address
	Position
}

// Message is a claim that the identified log has a certain payload.
type Message struct {
	Identifier  Identifier  `json:"identifier"`
	PayloadHash common.Hash `json:"payloadHash"`
}

// Claim is a message in the form that an access list carries. It is the form in
// which Belay compares every message with its source.
type Claim struct {
	Position
	Checksum common.Hash
}

// PayloadHash returns H(topics ++ data).
func PayloadHash(topics []common.Hash, data []byte) common.Hash {
	h := newHasher()
	for i := range topics {
		h.write(topics[i][:])
	}
	h.write(data)
	return h.sum()
}

// LogHash returns H(origin ++ payloadHash).
func LogHash(origin common.Address, payloadHash common.Hash) common.Hash {
	return hashPair(origin[:], payloadHash[:])
}

// Checksum binds a log's hash to this position.
func (p Position) Checksum(logHash common.Hash) common.Hash {
	var packed [32]byte
	binary.BigEndian.PutUint64(packed[12:], p.BlockNumber)
	binary.BigEndian.PutUint64(packed[20:], p.Timestamp)
	binary.BigEndian.PutUint32(packed[28:], p.LogIndex)
	placed := hashPair(logHash[:], packed[:])
	sum := hashPair(placed[:], p.ChainID[:])
	sum[0] = entryChecksum
	return sum
}

// Claim returns the message as an access list would carry it.
func (m Message) Claim() Claim {
	at := m.Identifier.Position
	return Claim{at, at.Checksum(LogHash(m.Identifier.Origin, m.PayloadHash))}
}
