package question

import (
	"sync"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// recordAfter is how long a [Recorder] gathers.
const recordAfter = 10 * time.Millisecond

// Recorder does the work of [Observer] and [Question.Finish] on a goroutine of its own. A client calls back from the
// goroutine that reads a validator's answers. When a halt ends, a million come at once, and the time to record those
// would pass for Belay's, in the answers behind them.
type Recorder struct {
	History *history.Writer

	mu      sync.Mutex
	pending []entry

	flushing sync.Mutex // keeps the entries in order, and guards spare
	spare    []entry
}

// entry is an attempt at a question, or else the time at which it was done.
type entry struct {
	question *Question
	attempt  history.Attempt
	done     history.Time
}

// Observe is for [client.Options.Observe].
func (r *Recorder) Observe(a client.Attempt) {
	r.add(entry{question: a.Tag.(*Question), attempt: attempt(a.Validator, a)})
}

// Finish takes a question that has had its last answer, or has been given up.
func (r *Recorder) Finish(q *Question) { r.add(entry{question: q, done: history.Now()}) }

func (r *Recorder) add(e entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pending = append(r.pending, e); len(r.pending) == 1 {
		time.AfterFunc(recordAfter, r.Flush)
	}
}

// Flush records all that has been added.
func (r *Recorder) Flush() {
	r.flushing.Lock()
	defer r.flushing.Unlock()
	r.mu.Lock()
	entries := r.pending
	r.pending = r.spare[:0]
	r.mu.Unlock()
	for i := range entries {
		if e := &entries[i]; e.done != 0 {
			e.question.finishAt(r.History, e.done)
		} else {
			e.question.note(r.History, e.attempt)
		}
	}
	clear(entries)
	r.spare = entries
}
