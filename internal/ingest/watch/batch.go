package watch

import (
	"context"
	"sync"

	"github.com/meridian-network/belay/internal/safety"
)

const (
	// appendsAtOnce is two, so that a head seldom waits for the one before it. What arrives
	// while both are under way goes into one record, so a slower log gets fewer records.
	appendsAtOnce = 2
	// A record takes no more heads once it has about this many headers, which keeps it under half a megabyte.
	maxBatchHeaders = 2048
)

// submission is an ordinary head, one that undoes no live block, on its way to the agreed log.
type submission struct {
	head *safety.Head
	done chan<- outcome
}

// outcome has the core's reason for refusing a head, or else the log's for failing to append it.
type outcome struct{ refusal, failure error }

// Run appends the watchers' ordinary heads, many to a record, until ctx ends.
func (s *Shared) Run(ctx context.Context) {
	var appenders sync.WaitGroup
	for range appendsAtOnce {
		appenders.Go(func() {
			for {
				select {
				case first := <-s.submissions:
					s.append(ctx, s.batch(first))
				case <-ctx.Done():
					return
				}
			}
		})
	}
	appenders.Wait()
}

// submit waits until a head has been appended, or will not be.
func (s *Shared) submit(ctx context.Context, head *safety.Head) outcome {
	done := make(chan outcome, 1)
	select {
	case s.submissions <- submission{head, done}:
		return <-done
	case <-ctx.Done():
		return outcome{failure: ctx.Err()}
	}
}

// batch returns a submission, and those that are waiting behind it.
func (s *Shared) batch(first submission) []submission {
	batch := []submission{first}
	for headers := len(first.head.Headers); headers < maxBatchHeaders; {
		select {
		case next := <-s.submissions:
			batch, headers = append(batch, next), headers+max(1, len(next.head.Headers))
		default:
			return batch
		}
	}
	return batch
}

// append leaves out the heads that the core would refuse, such as those that another validator has reported.
func (s *Shared) append(ctx context.Context, batch []submission) {
	var all, news safety.Heads
	for _, one := range batch {
		all.Heads = append(all.Heads, *one.head)
	}
	var waiting []submission
	for k, refusal := range all.Refusals(s.Replica.Load().State) {
		if refusal != nil {
			batch[k].done <- outcome{refusal: refusal}
		} else {
			news.Heads, waiting = append(news.Heads, all.Heads[k]), append(waiting, batch[k])
		}
	}
	if len(waiting) == 0 {
		return
	}
	err := s.propose(ctx, &news)
	for _, one := range waiting {
		one.done <- outcome{failure: err}
	}
}
