package message

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// hasher computes one keccak256. Input passes through its own buffer, because a
// slice handed to the state's interface would be moved to the heap.
type hasher struct {
	state    crypto.KeccakState
	buffer   [512]byte
	buffered int
}

var hashers = sync.Pool{New: func() any { return &hasher{state: crypto.NewKeccakState()} }}

func newHasher() *hasher { return hashers.Get().(*hasher) }

func (h *hasher) write(data []byte) {
	for {
		n := copy(h.buffer[h.buffered:], data)
		h.buffered += n
		if data = data[n:]; len(data) == 0 {
			return
		}
		h.flush()
	}
}

func (h *hasher) flush() {
	_, _ = h.state.Write(h.buffer[:h.buffered])
	h.buffered = 0
}

// sum returns the hash, and gives the hasher back.
func (h *hasher) sum() common.Hash {
	h.flush()
	_, _ = h.state.Read(h.buffer[:common.HashLength])
	sum := common.Hash(h.buffer[:common.HashLength])
	h.state.Reset()
	hashers.Put(h)
	return sum
}

func hashPair(a, b []byte) common.Hash {
	h := newHasher()
	h.write(a)
	h.write(b)
	return h.sum()
}
