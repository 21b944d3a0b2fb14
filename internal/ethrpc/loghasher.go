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
}

func (h *logHasher) take(log *rawLog) {
	if len(log.data) <= freeBytes {
		h.hashing.AddPayload(log.topics, log.data)
	} else { // A batch would copy it.
		h.hashing.AddSum(message.PayloadHash(log.topics, log.data))
	}
	h.origins = append(h.origins, common.Address{})
	hashing.CopyAddress(h.origins[len(h.origins)-1][:], log.address[:])
}

// hashPayloads writes the payload hash of each log that was taken.
func (h *logHasher) hashPayloads(hashes []common.Hash) { h.hashing.Sum(hashes) }

// hashLogs turns those into log hashes, and forgets the logs.
func (h *logHasher) hashLogs(hashes []common.Hash) {
	h.hashing.LogHashes(h.origins, hashes)
	h.origins = h.origins[:0]
}
