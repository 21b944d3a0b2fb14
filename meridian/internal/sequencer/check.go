package sequencer

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/question"
	"github.com/meridian-network/belay/message"
)

// check asks Belay about the bundles, and keeps those that need no check or are valid in time.
func (r *round) check(ctx context.Context) {
	type reply struct {
		bundle bundle
		answer api.Answer
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	asked, replies := 0, make(chan reply, len(r.bundles))
	r.drop(func(b bundle) bool {
		if len(b.checked) > 0 {
			r.submitCheck(ctx, b, func(answer api.Answer) { replies <- reply{b, answer} })
			asked++
		}
		return len(b.checked) > 0
	})
	oldest := uint64(math.MaxUint64)
	for ; asked > 0; asked-- {
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				r.unanswered.Store(true)
			}
			return
		case reply := <-replies:
			if reply.answer.Verdict == api.Valid {
				r.bundles = append(r.bundles, reply.bundle)
				oldest = min(oldest, uint64(reply.answer.Notice))
				r.checkedAt = oldest
			}
		}
	}
	r.unanswered.Store(false)
}

// submitCheck asks about a bundle. A sequencer waits for no block to rise, but it does wait for an old log to come from the archive.
func (r *round) submitCheck(ctx context.Context, b bundle, done func(api.Answer)) {
	q := r.question(b)
	q.Submit(r.belay, r.history, func(answer api.Answer) {
		if answer.Reason != api.ReasonFetching || ctx.Err() != nil {
			done(answer)
			return
		}
		again := &question.Question{Check: q.Check, Record: q.Record}
		deadline, _ := ctx.Deadline()
		again.Check.WaitMS = hexutil.Uint64(max(0, time.Until(deadline).Milliseconds()))
		again.Record.Due, again.Record.Done, again.Record.Attempts = history.Now(), 0, nil
		again.Submit(r.belay, r.history, done)
	})
}

// question returns a bundle's check, by access list as a transaction declares it.
func (r *round) question(b bundle) *question.Question {
	record := history.Check{
		Due: history.Now(), Sequencer: true,
		MinLevel: b.level, Chain: r.options.Index, Timestamp: r.block.Timestamp, Timeout: r.timeoutSeconds(),
		Messages: make([]history.Message, len(b.checked)),
	}
	claims := make([]message.Claim, len(b.checked))
	for i, log := range b.checked {
		m := r.plan.Message(log)
		claims[i], record.Messages[i] = m.Claim(), history.MessageOf(log.Chain, m)
	}
	executing := api.Executing{ChainID: r.pace.ID, Timestamp: hexutil.Uint64(record.Timestamp), Timeout: hexutil.Uint64(record.Timeout)}
	return &question.Question{Check: api.Check{AccessList: message.AccessList(claims...), MinLevel: b.level, Executing: executing}, Record: record}
}
