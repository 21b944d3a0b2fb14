package ethrpc

import (
	"sync/atomic"
	"time"
)

// batchSize is what is known of how many calls a node takes in one batch. Nodes refuse a long batch in many ways,
// and seldom say what they would take, so each refusal halves the size.
type batchSize struct{ refused atomic.Pointer[refusedBatch] }

type refusedBatch struct {
	calls int
	at    time.Time
}

// atMost returns how many of the wanted calls to send at once.
func (s *batchSize) atMost(wanted int) int {
	if refused := s.refused.Load(); refused != nil && time.Since(refused.at) < offerRecheck {
		return min(wanted, max(1, refused.calls/2))
	}
	return wanted
}

func (s *batchSize) noteRefused(calls int) { s.refused.Store(&refusedBatch{calls, time.Now()}) }
