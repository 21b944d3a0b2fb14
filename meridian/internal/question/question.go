// Package question is how sequencers and entry points put checks to Belay: with their keys,
// and so that the judge learns of every answer.
package question

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

// Question is a check as it goes on the wire, and as the judge will read it.
type Question struct {
	Check api.Check

	mu     sync.Mutex // guards Record once the check is submitted
	Record history.Check
}

// backlogPause is the longest that a question waits before it tries a client's full queue again.
const backlogPause = 500 * time.Millisecond

// Submit asks through a client whose [client.Options.Observe] is [Observer]. It writes the
// question, with all its attempts so far, before it calls done. A client that has too many
// checks refuses more at once, as in a long outage, so the question keeps trying for as long as its wait.
func (q *Question) Submit(c *client.Client, w *history.Writer, done func(api.Answer)) {
	q.submitUntil(time.Now().Add(time.Duration(q.Check.WaitMS)*time.Millisecond), q.Check, c, w, done)
}

func (q *Question) submitUntil(deadline time.Time, check api.Check, c *client.Client, w *history.Writer, done func(api.Answer)) {
	c.Submit(check, q, func(answer api.Answer, err error) {
		if !errors.Is(err, client.ErrBacklog) || !time.Now().Before(deadline) {
			q.Finish(w)
			done(recorded(answer, err))
			return
		}
		time.AfterFunc(min(rand.N(backlogPause), time.Until(deadline)), func() {
			rest := q.Check
			rest.WaitMS = hexutil.Uint64(max(0, time.Until(deadline).Milliseconds()))
			q.submitUntil(deadline, rest, c, w, done)
		})
	})
}

// Finish writes the question, which has had its last answer or has been given up.
func (q *Question) Finish(w *history.Writer) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.Record.Done = history.Now()
	w.Write(&q.Record)
}

// Observer keeps each attempt with its question. One that loses a race may come after the
// question is written, and could still break a promise, so it is written apart.
func Observer(w *history.Writer) func(client.Attempt) {
	return func(a client.Attempt) {
		q := a.Tag.(*Question)
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.Record.Done != 0 {
			w.Write(q.Untimed(a.Validator, a))
			return
		}
		q.Record.Attempts = append(q.Record.Attempts, attempt(a.Validator, a))
	}
}

// Untimed returns a record of one attempt alone.
func (q *Question) Untimed(validator int, a client.Attempt) *history.Check {
	record := q.Record
	record.Due, record.Done, record.Attempts = 0, 0, []history.Attempt{attempt(validator, a)}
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
