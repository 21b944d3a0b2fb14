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

// callBatch makes n calls in one request, and returns their responses in order. One that is missing is blank.
func (c *conn) callBatch(n int, call func(k int) (method, params string)) ([]response, error) {
	first, batch := c.id+1, []byte{'['}
	for k := range n {
		batch = append(append(batch, c.compose(call(k))...), ',')
	}
	batch[len(batch)-1] = ']'
	reply, err := c.fetch(batch)
	if err != nil {
		return nil, err
	}
	responses, err := decodeBatch(reply, n)
	if err != nil {
		return nil, err
	}
	inOrder := make([]response, n)
	for _, r := range responses {
		if r.Error != nil && (r.Error.tooOften() || r.Error.tooLarge()) {
			return nil, r.Error
		}
		if k := r.ID - first; k < uint64(n) {
			inOrder[k] = r
		}
	}
	return inOrder, nil
}
