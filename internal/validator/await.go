package validator

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
)

// doubtInterval is how often a held check is made again while this validator is unsure
// of it. Such a doubt can end with no change in the agreed state.
const doubtInterval = 25 * time.Millisecond

// Await returns those of the held questions that are worth checking again, once there are any.
func (v *Validator) Await(ctx context.Context, questions []rpc.Question, last []api.Answer) (ripe []int) {
	var doubted <-chan time.Time
	if slices.ContainsFunc(last, func(answer api.Answer) bool { return answer.Reason.Unsure() }) {
		doubted = time.After(doubtInterval)
	}
	for lookAgain := false; ; {
		snapshot, replaced := v.replica.Watch()
		q := v.newInquiry()
		usable := q != nil && q.use(snapshot)
		for k := range questions {
			if last[k].Reason.Unsure() {
				if lookAgain {
					ripe = append(ripe, k)
				}
			} else if usable && q.check(&questions[k]).Reason != last[k].Reason {
				ripe = append(ripe, k)
			}
		}
		if len(ripe) > 0 {
			return ripe
		}
		select {
		case <-replaced:
		case <-doubted:
			lookAgain = true
		case <-ctx.Done():
			return nil
		}
	}
}
