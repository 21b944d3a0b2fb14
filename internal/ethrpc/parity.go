package ethrpc

import (
	"crypto/subtle"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

// No header commits to a log's hash, so a bit that flips in one would make a real log look forged. Each log is
// therefore hashed twice, from two copies of its bytes. Only the parity of the second hashes is kept.

// Parity returns the exclusive or of some hashes.
func Parity(hashes ...common.Hash) (parity common.Hash) {
	for i := range hashes {
		subtle.XORBytes(parity[:], parity[:], hashes[i][:])
	}
	return parity
}

// LogsOf returns the logs that have some hashes, which it takes on trust.
func LogsOf(hashes []common.Hash) *Logs { return &Logs{Hashes: hashes, Parity: Parity(hashes...)} }

// logHasher is one hashing of a batch of logs.
type logHasher struct {
	hashing *hashing.Batch
	origins []common.Address
	long    []longLog
}

// longLog is a log whose payload was hashed where it lay, as a batch would copy it.
type longLog struct {
	place       int
	payloadHash common.Hash
}

func (h *logHasher) take(log *rawLog) {
	if len(log.data) <= freeBytes {
		h.hashing.AddPayload(log.topics, log.data)
	} else {
		h.hashing.AddPayload(nil, nil)
		h.long = append(h.long, longLog{len(h.origins), message.PayloadHash(log.topics, log.data)})
	}
	h.origins = append(h.origins, log.address)
}

// hashPayloads writes the payload hash of each log that was taken.
func (h *logHasher) hashPayloads(hashes []common.Hash) {
	h.hashing.Sum(hashes)
	for _, long := range h.long {
		hashes[long.place] = long.payloadHash
	}
}

// hashLogs turns those into log hashes, and forgets the logs.
func (h *logHasher) hashLogs(hashes []common.Hash) {
	h.hashing.LogHashes(h.origins, hashes)
	h.origins, h.long = h.origins[:0], h.long[:0]
}
