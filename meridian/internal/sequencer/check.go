package sequencer

import (
	"context"
	"errors"
	"math"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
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
			check, record := r.question(b)
			r.belay.Submit(check, record, func(answer api.Answer, _ error) { replies <- reply{b, answer} })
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

// question returns a bundle's check, by access list as a transaction declares it, and its record.
func (r *round) question(b bundle) (api.Check, *history.Check) {
	record := &history.Check{
		MinLevel: b.level, Chain: r.options.Index, Timestamp: r.block.Timestamp, Timeout: r.timeoutSeconds(),
		Messages: make([]history.Message, len(b.checked)),
	}
	claims := make([]message.Claim, len(b.checked))
	for i, log := range b.checked {
		m := r.plan.Message(log)
		claims[i], record.Messages[i] = m.Claim(), history.MessageOf(log.Chain, m)
	}
	executing := api.Executing{ChainID: r.pace.ID, Timestamp: hexutil.Uint64(record.Timestamp), Timeout: hexutil.Uint64(record.Timeout)}
	return api.Check{AccessList: message.AccessList(claims...), MinLevel: b.level, Executing: executing}, record
}

// recordAttempt records each answer that a check got, so that the judge holds Belay to these too.
func (s *sequencer) recordAttempt(a client.Attempt) {
	if a.Err != nil {
		return
	}
	record := *a.Tag.(*history.Check)
	record.Attempts = []history.Attempt{{Validator: a.Validator, Sent: history.At(a.Sent), Received: history.At(a.Received), Answer: a.Answer}}
	s.history.Write(&record)
}
