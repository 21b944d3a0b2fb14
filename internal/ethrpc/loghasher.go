package ethrpc

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

// logHasher hashes a batch of logs.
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
