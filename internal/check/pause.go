package check

import (
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Some retries end with no sign that is cheap to watch for: the quorum or a node must be asked again, or a log be fetched.
// A held check with one of those is decided again after a pause. That grows with their number, or repeating them would
// leave no time for other checks.
const (
	minPause, maxPause = 10 * time.Millisecond, 2 * time.Second
	pausePerCheck      = 20 * time.Microsecond
	// logsPause takes the place of minPause for a log that is missing. It ends early if the log index changes.
	logsPause = 50 * time.Millisecond
)

// pauses has the pauses that are under way. Each key has its own, so that none can lengthen another's.
type pauses struct {
	mu      sync.Mutex
	current map[pauseKey]*pause
}

type pauseKey struct {
	key     common.Hash
	forLogs bool
}

type pause struct {
	Event
	checks int
}

// join adds a check to a key's pause. indexed is nil, unless the check waits for the log index, whose next change closes it.
func (all *pauses) join(key common.Hash, indexed <-chan struct{}) *Event {
	all.mu.Lock()
	defer all.mu.Unlock()
	whose := pauseKey{key, indexed != nil}
	if all.current[whose] == nil {
		if all.current == nil {
			all.current = map[pauseKey]*pause{}
		}
		p := new(pause)
		all.current[whose] = p
		go func() { all.sitOut(whose, p, indexed) }()
	}
	p := all.current[whose]
	p.checks++
	return &p.Event
}

func (all *pauses) sitOut(whose pauseKey, p *pause, indexed <-chan struct{}) {
	began, least := time.Now(), minPause
	if whose.forLogs {
		least = logsPause
	}
	select {
	case <-indexed:
	case <-time.After(least):
	}
	for left := all.leftOf(whose, began); left > 0; left = all.leftOf(whose, began) {
		time.Sleep(left)
	}
	p.Happen()
}

// leftOf returns how much longer a pause lasts. Once that is nothing, no more checks join it.
func (all *pauses) leftOf(whose pauseKey, began time.Time) time.Duration {
	lasted := time.Since(began)
	all.mu.Lock()
	defer all.mu.Unlock()
	left := min(pausePerCheck*time.Duration(all.current[whose].checks), maxPause) - lasted
	if left <= 0 {
		delete(all.current, whose)
	}
	return left
}
