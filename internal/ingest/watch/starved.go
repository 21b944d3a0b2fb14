package watch

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

// Polls come so often that they can use up a provider's rate limit. Settlement's receipts would then never be served,
// and every rollback would wait for them. So a node's polls yield to a read that it has refused.

// maxYield is the longest that a node goes unpolled for that.
const maxYield = 4 * time.Second

// noteStarved is given how the read of a block of settlement has ended.
func (w *Watcher) noteStarved(err error) {
	if errors.Is(err, ethrpc.ErrThrottled) {
		w.starved.note()
	} else if err == nil {
		w.starved.Store(nil)
	}
}

// yields reports whether the node's rate limit is left to such a read.
func (p *poller) yields() bool { return p.watcher.starved.lately(time.Now()) && p.node.Throttled() }

// retryRefused goes on with the first of those reads. The gate may have no reading that is recent enough to ask for it.
func (s *settlementSubject) retryRefused(ctx context.Context, state *safety.State) {
	for _, b := range s.lastShown {
		if r := s.blocks[b.Hash]; r != nil && r.isDone() && errors.Is(r.err, ethrpc.ErrThrottled) {
			if r.isDue() {
				s.blocks[b.Hash] = s.begin(ctx, state, r.postings, r)
			}
			return
		}
	}
}
