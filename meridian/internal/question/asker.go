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

// Asker puts questions to a client whose [client.Options.Observe] is [Observer], or its Recorder's.
//
// A client that has too many checks refuses more at once, as in a long outage. Those questions queue here for as long
// as their wait. There may be millions, so only the first in the queue tries again, and the next if that gets in.
type Asker struct {
	Client  *client.Client
	History *history.Writer
	// Recorder, unless nil, writes the questions a little later, in the place of History.
	Recorder *Recorder

	mu sync.Mutex
	// refused is the queue, and refusedAgain has those that have left it once. They go first.
	refused, refusedAgain []*Question
	// retrying is set while a call of retry is due or under way.
	retrying bool
}

// asking is what an [Asker] keeps with a question that is on its way.
type asking struct {
	deadline time.Time
	done     func(api.Answer)
	retried  bool
}

// Submit asks a question, once. With no Recorder, it writes the question, with all its attempts so far, before it calls done.
func (a *Asker) Submit(q *Question, done func(api.Answer)) {
	a.begin(q, time.Now(), done)
	a.Client.Submit(q.Check, q, a.callback(q))
}

var submissions = sync.Pool{New: func() any { return new([]client.Submission) }}

// SubmitAll is [Asker.Submit] for questions that leave together.
func (a *Asker) SubmitAll(questions []*Question, done func(api.Answer)) {
	now, all := time.Now(), submissions.Get().(*[]client.Submission)
	for _, q := range questions {
		a.begin(q, now, done)
		*all = append(*all, client.Submission{Check: q.Check, Tag: q, Done: a.callback(q)})
	}
	a.Client.SubmitAll(*all)
	*all = (*all)[:0]
	submissions.Put(all)
}

func (a *Asker) begin(q *Question, now time.Time, done func(api.Answer)) {
	q.asking = asking{deadline: now.Add(time.Duration(q.Check.WaitMS) * time.Millisecond), done: done}
}

// callback returns what the client is to call with a question's outcome. With a Recorder, that seldom reads the
// question, which has left the processor's cache by then.
func (a *Asker) callback(q *Question) func(api.Answer, error) {
	done := q.done
	return func(answer api.Answer, err error) {
		switch {
		case errors.Is(err, client.ErrBacklog) && time.Now().Before(q.deadline):
			a.enqueue(q)
			return
		case a.Recorder != nil:
			a.Recorder.Finish(q)
		default:
			q.Finish(a.History)
		}
		done(recorded(answer, err))
	}
}

func (a *Asker) enqueue(q *Question) {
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
		a.Client.Submit(rest, q, a.callback(q))
		a.mu.Lock()
		if len(a.refusedAgain) > before {
			time.AfterFunc(backlogPause, a.retry)
			return
		}
	}
	a.retrying = false
}

// dequeue returns the next question, or nil. It needs a.mu.
func (a *Asker) dequeue() (q *Question) {
	for _, queue := range []*[]*Question{&a.refusedAgain, &a.refused} {
		if len(*queue) > 0 {
			q, (*queue)[0] = (*queue)[0], nil
			*queue = (*queue)[1:]
			return q
		}
	}
	return nil
}
