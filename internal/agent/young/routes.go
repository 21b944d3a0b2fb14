package young

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// lastGate has the routes to the agent's chain, as Belay last gave them.
type lastGate struct {
	mu      sync.Mutex
	gate    api.Gate
	askedAt time.Time
}

// mustAge reports whether some messages have yet to wait for their route's age. An answer gives only one reason for
// retry, and the youngest messages of all get another: Belay has not even seen their block.
func (q *Queue) mustAge(claims []message.Claim, answer api.Answer) bool {
	if answer.Verdict != api.Retry || answer.Reason == api.ReasonTooYoung {
		return answer.Verdict == api.Retry
	}
	last := &q.lastGate
	last.mu.Lock()
	defer last.mu.Unlock()
	if hasAnswered := answer.Reason != ""; hasAnswered && time.Since(last.askedAt) >= q.pause {
		ctx, cancel := context.WithTimeout(q.life, q.askWithin)
		defer cancel()
		if gate, err := q.belay.Gate(ctx, q.chain); err == nil { // Routes seldom change, so the last ones will do otherwise.
			last.gate = gate
		}
		last.askedAt = time.Now()
	}
	return last.gate.OldEnoughAt(claims) != 0
}
