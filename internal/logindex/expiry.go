package logindex

import (
	"sync"
	"time"

	"github.com/meridian-network/belay/message"
)

// expiry says which blocks are too old to keep.
//
// It needs two clocks to agree: the chain's finalized head, and the machine's. A chain may
// stamp a block with any time, even one that it goes on to finalize, while the other chains
// still consume its old messages. And the machine's clock may jump.
type expiry struct {
	windowSeconds uint64

	mu         sync.Mutex
	finalTimes map[message.ChainID]uint64
}

func (e *expiry) setFinal(chain message.ChainID, timestamp uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.finalTimes == nil {
		e.finalTimes = map[message.ChainID]uint64{}
	}
	e.finalTimes[chain] = timestamp
}

// now returns the time on a chain, or zero until its finalized head is known.
func (e *expiry) now(chain message.ChainID) uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return min(e.finalTimes[chain], uint64(time.Now().Unix()))
}

// passed reports whether a chain's blocks with that timestamp have expired.
func (e *expiry) passed(chain message.ChainID, timestamp uint64) bool {
	now := e.now(chain)
	return now > timestamp && now-timestamp > e.windowSeconds
}
