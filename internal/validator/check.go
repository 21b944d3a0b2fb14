package validator

import (
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// Check answers the checks of one request.
func (v *Validator) Check(questions []rpc.Question, answers []api.Answer) {
	ok := v.inquire(context.Background(), func(q *inquiry, anew bool) {
		if anew {
			q.prefetch(questions)
		}
		unconfirmed := 0
		for k := range questions {
			if anew || answers[k].Reason == api.ReasonUnconfirmed {
				answers[k] = q.check(&questions[k])
			}
			if answers[k].Reason == api.ReasonUnconfirmed {
				unconfirmed++
			}
		}
		// A batch is answered as a whole. If a few checks wait for a slow witness, they
		// are better asked again by themselves than that all the others wait with them.
		q.hurried = 2*unconfirmed < len(questions)
	})
	if !ok {
		for k := range answers {
			answers[k] = retry(api.ReasonNoQuorum)
		}
	}
}

// prefetch lets the old messages of a request be read from disk side by side.
func (q *inquiry) prefetch(questions []rpc.Question) {
	if len(questions) == 1 && len(questions[0].Claims) == 1 {
		return
	}
	for k := range questions {
		for _, claim := range questions[k].Claims {
			if i, known := q.snapshot.IndexOf(claim.ChainID); known {
				q.logs.Prefetch(q.snapshot.Chain(i), claim)
			}
		}
	}
}

func retry(reason api.Reason) api.Answer   { return api.Answer{Verdict: api.Retry, Reason: reason} }
func invalid(reason api.Reason) api.Answer { return api.Answer{Verdict: api.Invalid, Reason: reason} }

// check answers one check. Its messages are valid only together, so one that is
// invalid decides, whatever is unknown of the others.
func (q *inquiry) check(question *rpc.Question) api.Answer {
	answer := api.Answer{Verdict: api.Valid, Level: api.Finalized, Notice: hexutil.Uint64(q.snapshot.LatestNotice())}
	for _, claim := range question.Claims {
		switch one := q.checkOne(question, claim); {
		case one.Verdict == api.Invalid:
			return one
		case one.Verdict == api.Retry && weight(one.Reason) > weight(answer.Reason):
			answer = one
		case one.Verdict == api.Valid && answer.Verdict == api.Valid:
			answer.Level = min(answer.Level, one.Level)
		}
	}
	return answer
}

// weight orders the reasons for retry, when several messages have one. Unconfirmed
// weighs most, as it is the one that an inquiry looks at again.
func weight(reason api.Reason) int {
	switch reason {
	case "":
		return 0
	case api.ReasonNotIndexed:
		return 1
	case api.ReasonHalted:
		return 3
	case api.ReasonUnconfirmed:
		return 4
	}
	return 2
}

func (q *inquiry) checkOne(question *rpc.Question, claim message.Claim) api.Answer {
	executing := question.Executing
	i, wrong := verdict.Admit(q.snapshot.State, claim, uint64(executing.Timestamp), uint64(executing.Timeout))
	if wrong != "" {
		return invalid(wrong)
	}
	if q.snapshot.Halted(claim.ChainID, executing.ChainID) {
		return retry(api.ReasonHalted)
	}
	c := q.snapshot.Chain(i)
	finding := q.logs.Compare(c, claim)
	switch b := finding.Block; {
	case finding.Outcome == verdict.NotSeen:
		return retry(api.ReasonNotSeen)
	case finding.Outcome == verdict.NotIndexed:
		return retry(api.ReasonNotIndexed)
	case finding.Outcome == verdict.Absent:
		if q.witnessed(i, finding, 0) {
			return invalid(finding.Reason)
		}
	case !b.Digested:
		return retry(api.ReasonNotSeen)
	case b.Level < question.MinLevel || question.Posted && b.Number > c.Posted():
		return retry(api.ReasonBelowLevel)
	case b.Level == api.LocalUnsafe && b.Number > q.support().digested()[i]:
		// No validator could vouch for it, so it would be no use to ask another.
		return retry(api.ReasonNotSeen)
	case q.vouchesFor(i, b) && (!question.Posted || b.Level == api.Finalized || q.settled()):
		return api.Answer{Verdict: api.Valid, Level: b.Level}
	}
	return retry(api.ReasonUnconfirmed)
}
