package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/message"
)

const (
	// A key's single checks are submitted no oftener than singlesGather, unless there are singlesTogether.
	singlesGather, singlesTogether = 500 * time.Microsecond, 128
	// repliesTogether are written by one goroutine, in about one turn.
	repliesTogether = 64
)

// singles is the one queue of a key's single checks over HTTP. A stock pool sends each check as a request of its own,
// and a batch for each would cost more than all the rest of the call. See journal/single-calls.md.
//
// A check that comes alone is submitted at once. A goroutine works the queue only while it has checks.
type singles struct {
	server  *Server
	account *admit.Account
	queue   check.Queue
	// due submits those that have gathered.
	due *time.Timer

	mu          sync.Mutex
	gathered    []*single
	submittedAt time.Time
	// submitted has, by its ID, each call that is in the queue. While there is any, one goroutine works the queue.
	submitted map[uint64]*single
	lastID    uint64
}

// single is one call's place among them. Its caller leaves it alone until it has the answer.
type single struct {
	question check.Question
	arrived  time.Time
	answer   api.Answer
	// replyOn is given the answer. If it is nil, told is.
	replyOn *publicConn
	told    chan struct{}
}

func (s *Server) newSingles(key *keyholder) *singles {
	all := &singles{server: s, account: key.account, submitted: map[uint64]*single{}}
	all.due = stoppedTimer(func() { all.mu.Lock(); all.submitAndUnlock() })
	all.queue.Open(s.backend, s.clientOf(key.account, key))
	return all
}

// isSingle reports whether the exchange is a key's lone check, which will not be held.
func (x *exchange) isSingle() bool {
	return x.key != nil && x.caller.session == nil && x.caller.brief && x.isLoneCheck()
}

func (x *exchange) isLoneCheck() bool {
	return len(x.calls) == 1 && len(x.checks.Questions) == 1 && x.checks.Questions[0].Wait == 0
}

// checkSingle gives up the exchange's turn while it waits.
func (x *exchange) checkSingle(began time.Time) api.Answer {
	if x.single.told == nil {
		x.single.told = make(chan struct{}, 1)
	}
	x.single.question, x.single.arrived = x.checks.Questions[0], began
	x.key.singles.add(&x.single)
	x.turn.End()
	<-x.single.told
	return x.single.answer
}

func (s *singles) add(one *single) {
	s.mu.Lock()
	s.gathered = append(s.gathered, one)
	isFirst, early := len(s.gathered) == 1, singlesGather-one.arrived.Sub(s.submittedAt)
	if (isFirst && early <= 0) || len(s.gathered) == singlesTogether {
		s.submitAndUnlock()
		return
	}
	if isFirst {
		s.due.Reset(min(early, singlesGather))
	}
	s.mu.Unlock()
}

func (s *singles) submitAndUnlock() {
	if len(s.gathered) == 0 {
		s.mu.Unlock()
		return
	}
	claims, isIdle := 0, len(s.submitted) == 0
	for _, one := range s.gathered {
		claims += len(one.question.Claims)
	}
	// No account is charged: a connection has one call at a time, whose memory it has paid for.
	b := check.NewBatch(nil, len(s.gathered), claims)
	for _, one := range s.gathered {
		s.lastID++
		s.submitted[s.lastID] = one
		q := one.question
		q.ID, q.Claims = s.lastID, appendOwn(&b.Claims, q.Claims)
		b.Questions = append(b.Questions, q)
	}
	clear(s.gathered)
	s.gathered, s.submittedAt = s.gathered[:0], time.Now()
	s.mu.Unlock()
	if s.queue.Submit(b); isIdle {
		go s.work()
	}
}

// appendOwn copies some claims to a list that has room for them, and returns the copy.
func appendOwn(list *[]message.Claim, claims []message.Claim) []message.Claim {
	*list = append(*list, claims...)
	return slices.Clip((*list)[len(*list)-len(claims):])
}

// work ends once every call has its answer. Others write the replies meanwhile, as that is most of the work.
func (s *singles) work() {
	var turn admit.Turn
	ctx := turn.In(context.Background())
	turn.Take(ctx, s.account)
	for {
		answered, isIdle := s.take(s.queue.Next(ctx))
		for len(answered) > repliesTogether {
			go s.reply(answered[:repliesTogether])
			answered = answered[repliesTogether:]
		}
		if isIdle {
			turn.End()
			s.reply(answered)
			return
		}
		go s.reply(answered)
	}
}

func (s *singles) take(results []check.Result) (answered []*single, isIdle bool) {
	answered = make([]*single, len(results))
	s.mu.Lock()
	defer s.mu.Unlock()
	for k := range results {
		answered[k] = s.submitted[results[k].ID]
		answered[k].answer = results[k].Answer
		delete(s.submitted, results[k].ID)
	}
	return answered, len(s.submitted) == 0
}

func (s *singles) reply(answered []*single) {
	var turn admit.Turn
	ctx := turn.In(context.Background())
	turn.Take(ctx, s.account)
	defer turn.End()
	replies := replyWriters.Get().(*replyWriter)
	defer replyWriters.Put(replies)
	now, metrics := time.Now(), s.server.metrics
	counts := answerCounts{metrics: metrics}
	for _, one := range answered {
		metrics.checkSeconds.Observe(now.Sub(one.arrived).Seconds())
		if one.replyOn != nil {
			counts.add(&one.answer)
		}
	}
	counts.flush(nil) // A single call is never refused.
	for _, one := range answered {
		if one.replyOn == nil {
			one.told <- struct{}{}
		} else {
			one.replyOn.reply(ctx, replies, now)
		}
	}
}
