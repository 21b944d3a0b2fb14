package entry

import (
	"errors"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// question is a check as it goes on the wire, and as the judge will read it.
type question struct {
	check api.Check

	mu     sync.Mutex // guards record once the check is submitted
	record history.Check

	// The rest belong to whoever holds the question: the client's callback, or retries.
	due, submitted, parked time.Time
	// tries counts the retries made on each ladder.
	tries [len(ladders)]int
}

// untimed returns a record of one attempt alone.
func (q *question) untimed(validator int, a client.Attempt) *history.Check {
	record := q.record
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
