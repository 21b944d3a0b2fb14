package entry

import (
	"maps"
	"slices"
	"time"
)

// backlogGrain is how exactly a backlog orders its checks.
const backlogGrain = 100 * time.Millisecond

// backlog holds the checks that wait only for budget, in bins by when they were
// due. An outage's end adds hundreds of thousands at once, so adding must cost
// less than a heap's sift: the generator is stalled meanwhile.
type backlog map[int64][]*question

func bin(due time.Time) int64 { return due.UnixNano() / int64(backlogGrain) }

func (b backlog) add(q *question) { b[bin(q.due)] = append(b[bin(q.due)], q) }

// takeNewest removes up to n checks.
func (b backlog) takeNewest(n int) (taken []*question) {
	if n == 0 || len(b) == 0 {
		return nil
	}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(b))) {
		checks := b[key]
		keep := max(0, len(checks)-(n-len(taken)))
		taken = append(taken, checks[keep:]...)
		if keep > 0 {
			b[key] = checks[:keep]
			break
		}
		delete(b, key)
	}
	return taken
}

// takeBefore removes the checks that were due before a time.
func (b backlog) takeBefore(due time.Time) (taken []*question) {
	for key, checks := range b {
		if key < bin(due) {
			taken = append(taken, checks...)
			delete(b, key)
		}
	}
	return taken
}
