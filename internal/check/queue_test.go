package check

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/message"
)

var (
	valid   = api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}
	notSeen = retry(api.ReasonNotSeen)
)

// scripted is a decider with no quorum to wait for.
type scripted func(*Question) (api.Answer, *Event)

func (scripted) Begin() Round { return Round{Arrived: time.Now()} }

func (scripted) Pending(*Round) <-chan struct{} { return nil }

func (decide scripted) Check(_ context.Context, b *Batch) {
	for k := range b.Questions {
		b.Answers[k], b.Events[k] = decide(&b.Questions[k])
	}
}

func openQueue(decider Decider, account *admit.Account) *Queue {
	q := new(Queue)
	q.Open(decider, Client{Account: account, Keyed: true, Survive: func(work func()) bool { work(); return true }})
	return q
}

func newClass(memory, held int64) *admit.Class {
	holds := map[admit.Resource]int64{admit.Memory: memory, admit.Held: held}
	return admit.NewClass("test", admit.Size{Cores: 1, Holds: holds}, prometheus.NewRegistry())
}

// pollEvent is an event of the kind that waits for nodes.
func pollEvent() *Event { return &Event{round: &Round{Arrived: time.Now(), settled: true}} }

func TestEveryCheckGetsOneAnswerInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, each, longestEvent = 200, 50, 20 * time.Millisecond
		class := newClass(1<<30, 1<<30)
		account := class.Open()
		events := map[bool]*Event{}
		q := openQueue(scripted(func(q *Question) (api.Answer, *Event) {
			if q.Claims[len(q.Claims)-1].BlockNumber != q.ID {
				t.Errorf("check %d has another's claims", q.ID)
			}
			if rand.N(4) == 0 {
				return valid, nil
			}
			polls := rand.N(20) == 0
			if events[polls] == nil || polls || rand.N(30) == 0 {
				if events[polls] = new(Event); polls {
					events[polls] = pollEvent()
				}
				time.AfterFunc(rand.N(longestEvent), events[polls].Happen)
			}
			return notSeen, events[polls]
		}), account)
		began := time.Now()
		waitOf := func(id uint64) time.Duration { return time.Duration(id%40) * time.Millisecond }
		var sender sync.WaitGroup
		sender.Go(func() {
			for id := uint64(0); id < batches*each; time.Sleep(time.Millisecond) {
				b := NewBatch(account, each, 3*each)
				for range each {
					first := len(b.Claims)
					for range 1 + id%3 {
						b.Claims = append(b.Claims, message.Claim{Position: message.Position{BlockNumber: id}})
					}
					b.Questions = append(b.Questions, Question{ID: id, Claims: b.Claims[first:], Wait: waitOf(id)})
					id++
				}
				q.Submit(b)
			}
		})
		held, answered := map[uint64]bool{}, map[uint64]bool{}
		for len(answered) < batches*each {
			for _, r := range q.Next(t.Context()) {
				late := time.Since(began) - time.Duration(r.ID/each)*time.Millisecond - waitOf(r.ID)
				switch {
				case answered[r.ID] || (r.Held && held[r.ID]):
					t.Fatalf("check %d has a result too many", r.ID)
				case r.Held:
					held[r.ID] = true
				case (r.Answer != valid && late < 0) || late > 10*longestEvent:
					t.Fatalf("check %d got %+v, %v after its wait was up", r.ID, r.Answer, late)
				default:
					answered[r.ID] = true
				}
			}
		}
		sender.Wait()
		if inUse := class.InUse(admit.Memory) + class.InUse(admit.Held); inUse != 0 || len(held) == 0 {
			t.Errorf("%d checks were held, and %d bytes are still in use", len(held), inUse)
		}
	})
}

func TestAWaitEndsEarlyOnlyAsItsClientAsks(t *testing.T) {
	unsure := retry(api.ReasonUnconfirmed)
	for giveBack, want := range map[GiveBack]int{IfUnsure: 1, OnceUnsure: 4, Never: 5} {
		answers, decisions := []api.Answer{unsure, unsure, notSeen, unsure, valid}, 0
		q := openQueue(scripted(func(*Question) (api.Answer, *Event) {
			if decisions++; decisions == len(answers) {
				return valid, nil
			}
			return answers[decisions-1], &Event{happened: true}
		}), nil)
		q.Submit(&Batch{Questions: []Question{{Wait: time.Hour, GiveBack: giveBack}}})
		last := Result{Held: true}
		for last.Held {
			results := q.Next(t.Context())
			last = results[len(results)-1]
		}
		if decisions != want || last.Answer != answers[want-1] {
			t.Errorf("with %d, it got %+v after %d decisions, and not %d", giveBack, last.Answer, decisions, want)
		}
	}
}

func TestChecksWaitOnlyAsFarAsTheirMemoryGoes(t *testing.T) {
	for want, event := range map[api.Answer]*Event{notSeen: new(Event), overloaded: pollEvent()} {
		class := newClass(1<<20, 1<<18)
		q := openQueue(scripted(func(*Question) (api.Answer, *Event) { return notSeen, event }), class.Open())
		b := &Batch{Questions: make([]Question, 5000)}
		for k := range b.Questions {
			b.Questions[k].Wait = time.Hour
		}
		q.Submit(b)
		results := q.Next(t.Context())
		if last := results[len(results)-1]; last.Held || last.Answer != want || !event.Awaited() {
			t.Errorf("the last got %+v, and not %+v", last, want)
		}
		if q.Close(); class.InUse(admit.Memory)+class.InUse(admit.Held) != 0 || event.Awaited() {
			t.Error("a closed queue keeps something")
		}
	}
}

func TestAQueueThatEndsAnswersAllThatItHas(t *testing.T) {
	poll, polled := pollEvent(), false
	q := openQueue(scripted(func(q *Question) (api.Answer, *Event) {
		switch {
		case q.ID == 0:
			return notSeen, new(Event)
		case polled:
			return valid, nil
		}
		return retry(api.ReasonUnconfirmed), poll
	}), nil)
	q.Submit(&Batch{Questions: []Question{{ID: 0, Wait: time.Hour}, {ID: 1}}})
	ctx, cancel := context.WithCancel(t.Context())
	next := func(want ...Result) {
		t.Helper()
		if got := q.Next(ctx); !slices.Equal(got, want) {
			t.Fatalf("got %+v, and not %+v", got, want)
		}
	}
	next(Result{ID: 0, Answer: notSeen, Held: true})
	cancel()
	next(Result{ID: 0, Answer: notSeen})
	polled = true
	poll.Happen()
	next(Result{ID: 1, Answer: valid})
	next()
}
