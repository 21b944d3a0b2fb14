package logindex

import (
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/message"
)

// expiry says which blocks are too old to keep.
//
// A message expires by its consumer's timestamp, and a chain that is behind may yet show a block from long ago. So the time
// is that of the earliest finalized head among the chains that are not retired. The machine's clock must agree, as chains
// may stamp their blocks with any time.
type expiry struct {
	windowSeconds uint64

	mu         sync.Mutex
	finalTimes map[message.ChainID]uint64
	retired    map[message.ChainID]bool
	// lowest is zero, or the last result of [expiry.lowestInService]. Whoever asks about every chain would pay chains times chains.
	lowest uint64
}

func (e *expiry) setFinal(chain message.ChainID, timestamp uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.finalTimes == nil {
		e.finalTimes = map[message.ChainID]uint64{}
	}
	if last, known := e.finalTimes[chain]; !known || last != timestamp {
		e.finalTimes[chain], e.lowest = timestamp, 0
	}
}

// retire reports whether that is news.
func (e *expiry) retire(chain message.ChainID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.retired == nil {
		e.retired = map[message.ChainID]bool{}
	}
	was := e.retired[chain]
	if !was {
		e.retired[chain], e.lowest = true, 0
	}
	return !was
}

// now returns the time by which a chain's blocks expire, or zero until its finalized head is known.
func (e *expiry) now(chain message.ChainID) uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, known := e.finalTimes[chain]; !known {
		return 0
	}
	return min(e.lowestInService(), uint64(time.Now().Unix()))
}

// lowestInService returns the earliest finalized head's time among the chains that are not retired, or zero.
func (e *expiry) lowestInService() uint64 {
	if e.lowest != 0 {
		return e.lowest
	}
	var times []uint64
	for chain, final := range e.finalTimes {
		if !e.retired[chain] {
			times = append(times, final)
		}
	}
	if len(times) > 0 {
		e.lowest = slices.Min(times)
	}
	return e.lowest
}

// passedWholly reports whether even a chain's finalized head has expired, as only a retired one's can.
func (e *expiry) passedWholly(chain message.ChainID) bool {
	e.mu.Lock()
	final, retired := e.finalTimes[chain], e.retired[chain]
	e.mu.Unlock()
	return retired && e.passed(chain, final)
}

// isOlder reports whether a timestamp is more than a span before that of its chain's finalized head.
func (e *expiry) isOlder(chain message.ChainID, timestamp uint64, span time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	final := e.finalTimes[chain]
	return final > timestamp && final-timestamp > uint64(span/time.Second)
}

// passed reports whether a chain's blocks with that timestamp have expired.
func (e *expiry) passed(chain message.ChainID, timestamp uint64) bool {
	now := e.now(chain)
	return now > timestamp && now-timestamp > e.windowSeconds
}
