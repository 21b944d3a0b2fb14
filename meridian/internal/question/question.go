// Package question is how sequencers and entry points put checks to Belay: with their keys,
// and so that the judge learns of every answer.
package question

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

// Question is a check as it goes on the wire, and as the judge will read it.
type Question struct {
	Check api.Check

	asking
	mu     sync.Mutex // guards Record once the check is submitted
	Record history.Check
	// These are room for the lists of most records.
	onlyMessage [1]history.Message
	onlyAttempt [1]history.Attempt
}

// MakeRoom gives the record so many messages, for the caller to fill in.
func (q *Question) MakeRoom(messages int) {
	q.Record.Messages = slices.Grow(q.onlyMessage[:0], messages)[:messages]
}

// Finish writes the question, which has had its last answer or has been given up.
func (q *Question) Finish(w *history.Writer) { q.finishAt(w, history.Now()) }

func (q *Question) finishAt(w *history.Writer, done history.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.Record.Done = done
	w.Write(&q.Record)
}

// Observer keeps each attempt with its question. One that loses a race may come after the
// question is written, and could still break a promise, so it is written apart.
func Observer(w *history.Writer) func(client.Attempt) {
	return func(a client.Attempt) { a.Tag.(*Question).note(w, attempt(a.Validator, a)) }
}

func (q *Question) note(w *history.Writer, a history.Attempt) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.Record.Done != 0 {
		w.Write(q.alone(a))
		return
	}
	if q.Record.Attempts == nil {
		q.Record.Attempts = q.onlyAttempt[:0]
	}
	q.Record.Attempts = append(q.Record.Attempts, a)
}

// Untimed returns a record of one attempt alone.
func (q *Question) Untimed(validator int, a client.Attempt) *history.Check {
	return q.alone(attempt(validator, a))
}

func (q *Question) alone(a history.Attempt) *history.Check {
	record := q.Record
	record.Due, record.Done, record.Attempts = 0, 0, []history.Attempt{a}
	return &record
}

func attempt(validator int, a client.Attempt) history.Attempt {
	return history.Attempt{Validator: validator, Sent: history.At(a.Sent), Received: history.At(a.Received), Answer: recorded(a.Answer, a.Err)}
}

// recorded returns an attempt's outcome in the history's terms.
func recorded(answer api.Answer, err error) api.Answer {
	if err == nil {
		return answer
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeMalformed {
		return api.Answer{Verdict: api.Invalid, Reason: api.ReasonMalformed}
	}
	return api.Answer{}
}

// AwaitKey waits for a file to appear, and returns the key in it. A key can be issued only once the
// validators run, and they need the chains' anchors first. With no path, or an empty file, there is no key.
func AwaitKey(ctx context.Context, path string) (string, error) {
	for path != "" {
		key, err := os.ReadFile(path)
		if !errors.Is(err, fs.ErrNotExist) {
			return strings.TrimSpace(string(key)), err
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			break
		}
	}
	return "", nil
}
