package digest

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/api"
)

const (
	fetchTimeout, longestFetch = time.Minute, 24 * time.Hour
	overrunsKept               = 4096
)

// overruns has the time allowed for each block whose reading has run out of time. A block that is never read misses
// its cascades, so it gets twice as long each time. A node that drips its reply can only double the time already lost.
type overruns struct {
	allowed *lru.Cache[api.Block, time.Duration]
}

func newOverruns() overruns { return overruns{lru.NewCache[api.Block, time.Duration](overrunsKept)} }

func (o overruns) timeFor(b api.Block) time.Duration {
	allowed, _ := o.allowed.Get(b)
	return max(allowed, fetchTimeout)
}

// begin returns the context for one reading of a block.
func (o overruns) begin(ctx context.Context, b api.Block) (_ context.Context, end func()) {
	allowed, began := o.timeFor(b), time.Now()
	ctx, cancel := context.WithTimeout(ctx, allowed)
	return ctx, func() {
		if cancel(); errors.Is(ctx.Err(), context.DeadlineExceeded) && time.Since(began) >= allowed {
			o.allowed.Add(b, min(2*allowed, longestFetch))
		}
	}
}
