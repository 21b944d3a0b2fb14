package question

import (
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// backlogPause is how long an asker waits before it tries a client's full queue again.
const backlogPause = 10 * time.Millisecond

// Asker puts questions to a client whose [client.Options.Observe] is [Observer].
//
// A client that has too many checks refuses more at once, as in a long outage. Those questions queue here for as long
// as their wait. There may be millions, so only the first in the queue tries again, and the next if that gets in.
type Asker struct {
	Client  *client.Client
	History *history.Writer

	mu sync.Mutex
	// refused is the queue, and refusedAgain has those that have left it once. They go first.
	refused, refusedAgain []*asking
	// retrying is set while a call of retry is due or under way.
	retrying bool
}

// asking is a question on its way.
type asking struct {
	*Question
	asker    *Asker
	deadline time.Time
	done     func(api.Answer)
	retried  bool
}

// Submit asks a question. It writes the question, with all its attempts so far, before it calls done.
func (a *Asker) Submit(q *Question, done func(api.Answer)) {
	a.Client.Submit(q.Check, q, a.submission(q, time.Now(), done).Done)
}

// SubmitAll is [Asker.Submit] for questions that leave together.
func (a *Asker) SubmitAll(questions []*Question, done func(api.Answer)) {
	now, all := time.Now(), make([]client.Submission, len(questions))
	for i, q := range questions {
		all[i] = a.submission(q, now, done)
	}
	a.Client.SubmitAll(all)
}

func (a *Asker) submission(q *Question, now time.Time, done func(api.Answer)) client.Submission {
	deadline := now.Add(time.Duration(q.Check.WaitMS) * time.Millisecond)
	return client.Submission{Check: q.Check, Tag: q, Done: (&asking{Question: q, asker: a, deadline: deadline, done: done}).answered}
}

func (q *asking) answered(answer api.Answer, err error) {
	if errors.Is(err, client.ErrBacklog) && time.Now().Before(q.deadline) {
		q.asker.enqueue(q)
		return
	}
	q.Finish(q.asker.History)
	q.done(recorded(answer, err))
}

func (a *Asker) enqueue(q *asking) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if q.retried {
		a.refusedAgain = append(a.refusedAgain, q)
	} else {
		a.refused = append(a.refused, q)
	}
	if !a.retrying {
		a.retrying = true
		time.AfterFunc(backlogPause, a.retry)
	}
}

// retry submits the questions in the queue, until it is empty or the client refuses one.
func (a *Asker) retry() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for q := a.dequeue(); q != nil; q = a.dequeue() {
		rest, before := q.Check, len(a.refusedAgain)
		rest.WaitMS, q.retried = hexutil.Uint64(max(0, time.Until(q.deadline).Milliseconds())), true
		a.mu.Unlock()
		a.Client.Submit(rest, q.Question, q.answered)
		a.mu.Lock()
		if len(a.refusedAgain) > before {
			time.AfterFunc(backlogPause, a.retry)
			return
		}
	}
	a.retrying = false
}

// dequeue returns the next question, or nil. It needs a.mu.
func (a *Asker) dequeue() (q *asking) {
	for _, queue := range []*[]*asking{&a.refusedAgain, &a.refused} {
		if len(*queue) > 0 {
			q, (*queue)[0] = (*queue)[0], nil
			*queue = (*queue)[1:]
			return q
		}
	}
	return nil
}
