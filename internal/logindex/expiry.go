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
	WindowSeconds uint64

	mu         sync.Mutex
	finalTimes map[message.ChainID]uint64
	retired    map[message.ChainID]bool
	// passedBelow has, for each chain, a number below which every block is known to have expired.
	passedBelow map[message.ChainID]uint64
	// lowest is zero, or the last result of [Expiry.lowestInService]. Whoever asks about every chain would pay chains times chains.
	lowest uint64
}

func (e *expiry) SetFinal(chain message.ChainID, timestamp uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.finalTimes == nil {
		e.finalTimes = map[message.ChainID]uint64{}
	}
	if last, known := e.finalTimes[chain]; !known || last != timestamp {
		e.finalTimes[chain], e.lowest = timestamp, 0
	}
}

// Retire reports whether that is news.
func (e *expiry) Retire(chain message.ChainID) bool {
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

// Now returns the time by which a chain's blocks expire, or zero until its finalized head is known.
func (e *expiry) Now(chain message.ChainID) uint64 {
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

// PassedWholly reports whether even a chain's finalized head has expired, as only a retired one's can.
func (e *expiry) PassedWholly(chain message.ChainID) bool {
	e.mu.Lock()
	final, retired := e.finalTimes[chain], e.retired[chain]
	e.mu.Unlock()
	return retired && e.Passed(chain, final)
}

// IsOlder reports whether a timestamp is more than a span before that of its chain's finalized head.
func (e *expiry) IsOlder(chain message.ChainID, timestamp uint64, span time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	final := e.finalTimes[chain]
	return final > timestamp && final-timestamp > uint64(span/time.Second)
}

// Passed reports whether a chain's blocks with that timestamp have expired.
func (e *expiry) Passed(chain message.ChainID, timestamp uint64) bool {
	now := e.Now(chain)
	return now > timestamp && now-timestamp > e.WindowSeconds
}

// NotePassed records that a chain's blocks below a number have expired. Whoever drops them, or does not fetch them, says so.
func (e *expiry) NotePassed(chain message.ChainID, below uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.passedBelow == nil {
		e.passedBelow = map[message.ChainID]uint64{}
	}
	e.passedBelow[chain] = max(e.passedBelow[chain], below)
}

// PassedBelow returns the highest number that [expiry.NotePassed] was given. It dates a block whose timestamp is gone.
func (e *expiry) PassedBelow(chain message.ChainID) uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.passedBelow[chain]
}

// Expired reports whether a chain's blocks with that timestamp are too old to keep.
func (x *Index) Expired(chain message.ChainID, timestamp uint64) bool {
	return x.Expiry.Passed(chain, timestamp)
}
