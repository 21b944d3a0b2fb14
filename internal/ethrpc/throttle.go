package ethrpc

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrThrottled is wrapped when a node refuses a call as one too many, and when a call is not sent because the node
// lately did so. Such a node has been reached, and may know what it has not told us.
var ErrThrottled = errors.New("the node wants fewer requests")

var errHeldBack = errors.New("not asked")

const (
	// After a refusal as too many, a node is sent nothing for minBackoff. The pause doubles with each further refusal,
	// up to maxBackoff.
	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
	// throttleMemory is how long after a pause the next refusal is awaited. A busy node may take seconds over it.
	throttleMemory = 5 * time.Second
	// maxRetryAfter bounds the pause that a node can ask for. A spent quota may be raised long before it is renewed.
	maxRetryAfter = 5 * time.Minute
)

// throttle holds back the calls to a node that has refused one as too many. The zero throttle holds back nothing.
type throttle struct {
	mu sync.Mutex
	// until is when the pause ends, and reason is the latest refusal.
	until  time.Time
	reason *refusal
	// backoff is the length of the latest pause, apart from Retry-After. It is 0 once a later call has been served.
	backoff time.Duration
}

// check returns an error that wraps [ErrThrottled] during a pause.
func (t *throttle) check() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if left := time.Until(t.until); left > 0 {
		return fmt.Errorf("%w for another %v, as it %w", errHeldBack, left.Round(time.Millisecond), t.reason)
	}
	return nil
}

// Throttled reports whether the node has lately refused a call as too many, and has served none since.
func (n *Node) Throttled() bool {
	t := n.heads.throttle
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.backoff > 0 && time.Since(t.until) < throttleMemory
}

// pass makes a call unless the node is being left alone, and begins a pause if the node refuses it as too many.
func (t *throttle) pass(call func() error) error {
	if err := t.check(); err != nil {
		return err
	}
	sent := time.Now()
	err := call()

	t.mu.Lock()
	defer t.mu.Unlock()
	// Calls that were under way when a pause began say nothing about whether it was long enough.
	followsPause := !sent.Before(t.until)
	refused := throttling(err)
	if refused == nil {
		if err == nil && followsPause {
			t.backoff = 0
		}
		return err
	}
	throttledTotal.Inc()
	if followsPause {
		t.backoff = min(max(2*t.backoff, minBackoff), maxBackoff)
	}
	if until := time.Now().Add(max(t.backoff, min(refused.retryAfter, maxRetryAfter))); until.After(t.until) {
		t.until, t.reason = until, refused
	}
	return err
}

// throttling returns the refusal as too many that an error wraps, or nil.
func throttling(err error) *refusal {
	if refused, ok := errors.AsType[*refusal](err); ok && refused.tooOften() {
		return refused
	}
	return nil
}
