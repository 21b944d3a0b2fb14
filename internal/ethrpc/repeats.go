package ethrpc

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// A small call that is late is sent again on a new connection, as the old one may have been dropped in silence. But when
// the validator's own link or processor is full, every call is late, and a new connection costs about twenty polls.
// So second requests are paid for from one budget. One that is answered first was needed, and is refunded.
//
// Example: a NAT forgets the connections to 360 nodes. 64 polls are sent again, are answered, and pay for the next 64.
// If instead all 360 are only slow, the first 64 are sent again in vain, and from then on 10 a second are.
//
// Twenty nodes that hang would spend all of that for as long as they did. So the polls of those that stay silent have a budget apart.

const (
	// spareRepeats may be sent at once, and one more for each repeatSpacing.
	spareRepeats  = 64
	repeatSpacing = 100 * time.Millisecond
	// A node that has been silent for hangsAfter has let a whole poll run out.
	hangsAfter = 2 * farRoundTrip
)

// payer returns the budget for a second request that is made now.
func (p *pool) payer() *repeats {
	if p.repeatsIfSilent != nil && p.silence() > hangsAfter {
		return p.repeatsIfSilent
	}
	return p.repeats
}

// repeats is that budget. The zero one is full.
type repeats struct {
	mu sync.Mutex
	// fullAt is when all that has been spent will have been earned again.
	fullAt time.Time
}

// await pays for one second request as soon as it can, unless ctx ends first.
func (r *repeats) await(ctx context.Context) (paid bool) {
	for !r.pay() {
		if !sleep.For(ctx, repeatSpacing) {
			return false
		}
	}
	return true
}

func (r *repeats) pay() (paid bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	owed := max(0, r.fullAt.Sub(now)) + repeatSpacing
	if owed > spareRepeats*repeatSpacing {
		return false
	}
	r.fullAt = now.Add(owed)
	return true
}

func (r *repeats) refund() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fullAt = r.fullAt.Add(-repeatSpacing)
}
