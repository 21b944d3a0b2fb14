package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
)

// A batch is answered as a whole, so it is kept small enough to take a validator
// about a millisecond.
const (
	maxBatchChecks   = 256
	maxBatchMessages = 1024
	// bulkBatches is how many batches of one CheckAll are out at a time.
	bulkBatches = 4
)

// unanswered goes with every error, so that ignoring the error is safe.
var unanswered = api.Answer{Verdict: api.Retry}

// Check asks whether messages may be included. Concurrent checks travel together.
//
// The verdict is retry if the messages are not yet safe enough, if no validator is
// sure, or if there is an error. With [api.Check.WaitMS], it is retry only once that time
// is up: a validator holds the check, and answers the moment that it can.
// The check's slices must not be changed afterwards: a slower attempt may still hold them.
func (c *Client) Check(ctx context.Context, check api.Check) (api.Answer, error) {
	result := make(chan outcome, 1)
	c.Submit(check, nil, func(answer api.Answer, err error) { result <- outcome{answer, err} })
	select {
	case o := <-result:
		return o.answer, o.err
	case <-ctx.Done():
		return unanswered, ctx.Err()
	}
}

// Submit is [Client.Check] without waiting. It calls done exactly once, perhaps
// before it returns; done must be quick. The tag is passed to [Options.Observe].
func (c *Client) Submit(check api.Check, tag any, done func(api.Answer, error)) {
	if err := c.queue.push(&call{check: check, tag: tag, done: done, began: time.Now()}); err != nil {
		done(unanswered, err)
	}
}

// CheckAll makes many checks, such as a block's, without holding up those made
// through [Client.Check]. It always returns an answer for each, which is retry
// where it got none, and then also the first error.
func (c *Client) CheckAll(ctx context.Context, checks []api.Check) ([]api.Answer, error) {
	type finished struct {
		index int
		outcome
	}
	calls, waiting := make([]call, len(checks)), make([]*call, len(checks))
	results, began := make(chan finished, len(checks)), time.Now()
	for i, check := range checks {
		done := func(answer api.Answer, err error) { results <- finished{i, outcome{answer, err}} }
		calls[i], waiting[i] = call{check: check, done: done, began: began}, &calls[i]
	}
	// Once a whole batch fails, the rest would only wait out the same timeout.
	sending, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var group errgroup.Group
	group.SetLimit(bulkBatches)
	for len(waiting) > 0 {
		batch := waiting[:batchLength(waiting)]
		waiting = waiting[len(batch):]
		group.Go(func() error {
			c.send(sending, batch)
			if !slices.ContainsFunc(batch, func(call *call) bool { return !call.unsure() || call.err == nil }) {
				giveUp(batch[0].err)
			}
			return nil
		})
	}
	err := group.Wait()
	answers := slices.Repeat([]api.Answer{unanswered}, len(checks))
	for range checks {
		var result finished
		select {
		case result = <-results:
		default: // It is held.
			select {
			case result = <-results:
			case <-ctx.Done():
				return answers, cmp.Or(err, ctx.Err())
			}
		}
		answers[result.index], err = result.answer, cmp.Or(err, result.err)
	}
	return answers, err
}

// call is one check on its way.
type call struct {
	check api.Check
	tag   any
	done  func(api.Answer, error)
	// outcome is the best so far, and is final once finished is set.
	outcome
	finished bool
	// from is the validator that gave the outcome's reason.
	from *validator
	// began is when the check was made, and heldAt when its latest hold began.
	began, heldAt time.Time
}

type outcome struct {
	answer api.Answer
	err    error
}

// unsure reports whether another validator might do better.
func (o outcome) unsure() bool {
	if o.err != nil {
		return !definite(o.err)
	}
	return o.answer.Reason.Unsure()
}

// definite reports whether every validator would give the same error.
func definite(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code != api.CodeRetry && refusal.Code != api.CodeInternal
}

// batchLength says how many of the first calls make a batch: at least one.
func batchLength(calls []*call) int {
	messages := 0
	for n, call := range calls {
		messages += len(call.check.Messages) + len(call.check.AccessList)/2
		if n == maxBatchChecks || n > 0 && messages > maxBatchMessages {
			return n
		}
	}
	return len(calls)
}

// send finishes every call of a batch.
func (c *Client) send(ctx context.Context, calls []*call) {
	b := batch{c, calls}
	err := context.Cause(ctx)
	if err == nil {
		err = run(ctx, c, &c.checkPace, &b)
	}
	for _, call := range b.open {
		if call.answer.Verdict == "" {
			call.outcome = outcome{unanswered, err}
		}
		c.finish(call)
	}
}

// batch is the errand of getting definite answers for some calls.
type batch struct {
	client *Client
	// open holds the unfinished calls. Attempts share it, so it is replaced, never changed.
	open []*call
}

// outcomes is what one validator said of each of the calls put to it.
type outcomes struct {
	from  *validator
	calls []*call
	said  []outcome
}

func (b *batch) prepare(v *validator) func() (outcomes, showing) {
	c, calls := b.client, b.open
	body := encodeChecks(calls, 0, func(*call) time.Duration { return 0 })
	return func() (outcomes, showing) {
		defer bodies.Put(body)
		said := make([]outcome, len(calls))
		sent := time.Now()
		err := v.post(v.pool, c.options.Timeout, *body, func(reply []byte) error { return v.answers.decode(reply, said) })
		received, did := time.Now(), fit
		for i, call := range calls {
			if err != nil {
				said[i], did = outcome{unanswered, err}, unreached
			}
			// Other doubts concern one chain or block, and say little about the validator.
			if reason := said[i].answer.Reason; reason == api.ReasonNoQuorum || reason == api.ReasonOverloaded {
				did = unfit
			}
			c.observe(v, call, sent, received, said[i])
		}
		return outcomes{v, calls, said}, did
	}
}

func (c *Client) observe(v *validator, call *call, sent, received time.Time, said outcome) {
	if c.options.Observe != nil {
		c.options.Observe(Attempt{v.index, sent, received, &call.check, call.tag, said.answer, said.err})
	}
}

func (b *batch) absorb(result outcomes) bool {
	for i, call := range result.calls {
		switch said := result.said[i]; {
		case call.finished:
		case !said.unsure():
			call.outcome, call.from = said, result.from
			b.client.finish(call)
		case call.answer.Reason == "": // A validator's reason says more than an error.
			if call.outcome = said; said.err == nil {
				call.from = result.from
			}
		}
	}
	var open []*call
	for _, call := range b.open {
		if !call.finished {
			open = append(open, call)
		}
	}
	b.open = open
	return len(open) == 0
}
