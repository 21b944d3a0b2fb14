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
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/ethrpc"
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
func pollEvent() *Event {
	return &Event{round: &Round{Arrived: time.Now(), settled: true}, polls: true}
}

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
		b := &Batch{Questions: make([]Question, 50_000)}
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

// confirming is a decider whose quorum has confirmed the rounds that began by some time. It notes what it decides.
type confirming struct {
	scripted
	by      time.Time
	decided []decision
}

type decision struct {
	checks  int
	arrived time.Time
}

func (c *confirming) Pending(r *Round) <-chan struct{} {
	if r.Arrived.After(c.by) {
		return make(chan struct{})
	}
	return nil
}

func (c *confirming) Check(ctx context.Context, b *Batch) {
	c.decided = append(c.decided, decision{len(b.Questions), b.Round.Arrived})
	c.scripted.Check(ctx, b)
}

func TestSmallBatchesShareOnlyARoundThatBeganAfterEachArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		at := func(ms int) time.Time { return began.Add(time.Duration(ms) * time.Millisecond) }
		decider := &confirming{scripted: func(*Question) (api.Answer, *Event) { return valid, nil }, by: at(7)}
		q := openQueue(decider, nil)
		for id := range uint64(10) {
			q.Submit(&Batch{Questions: []Question{{ID: id}}})
			time.Sleep(time.Millisecond)
		}
		var want []Result
		for id := range uint64(8) {
			want = append(want, Result{ID: id, Answer: valid})
		}
		if got := q.Next(t.Context()); !slices.Equal(got, want) {
			t.Errorf("got %+v", got)
		}
		if !slices.Equal(decider.decided, []decision{{5, at(4)}, {3, at(7)}}) {
			t.Errorf("it decided %+v", decider.decided)
		}
	})
}

func TestANewCheckThatNeedsAPollWaitsBehindNoCrowdThatWasHeld(t *testing.T) {
	const crowd = 100 * claimsPerStep
	notice, theirPoll, ownPoll := new(Event), pollEvent(), pollEvent()
	decisions := map[uint64]int{}
	q := openQueue(scripted(func(q *Question) (api.Answer, *Event) {
		events := []*Event{notice, theirPoll, nil}
		if q.ID == crowd {
			events = []*Event{ownPoll, nil}
		}
		decisions[q.ID]++
		return notSeen, events[decisions[q.ID]-1]
	}), nil)
	held := &Batch{Questions: make([]Question, crowd)}
	for k := range held.Questions {
		held.Questions[k] = Question{ID: uint64(k), Wait: time.Hour}
	}
	work := func() {
		for worked := true; worked; {
			worked, _ = q.step(t.Context())
		}
	}
	q.Submit(held)
	work()
	notice.Happen()
	q.Submit(&Batch{Questions: []Question{{ID: crowd}}})
	work()
	theirPoll.Happen()
	ownPoll.Happen()
	q.DropResults()
	work()
	if place := slices.IndexFunc(q.results, func(r Result) bool { return r.ID == crowd }); place < 0 || place > claimsPerStep {
		t.Errorf("its answer is number %d of %d", place, len(q.results))
	}
}

func TestACheckIsHeldForAnOverdueChainUntilAnotherValidatorMayKnow(t *testing.T) {
	unsure := retry(api.ReasonUnconfirmed)
	for _, giveBack := range []GiveBack{IfUnsure, OnceUnsure} {
		events := []*Event{alreadyHappened[true], alreadyHappened[true], new(Event)}
		q := openQueue(scripted(func(*Question) (_ api.Answer, next *Event) {
			next, events = events[0], events[1:]
			return unsure, next
		}), nil)
		q.Submit(&Batch{Questions: []Question{{Wait: time.Hour, GiveBack: giveBack}}})
		var got []Result
		for len(got) < 2 {
			got = append(got, q.Next(t.Context())...)
		}
		if !slices.Equal(got, []Result{{Answer: unsure, Held: true}, {Answer: unsure}}) || len(events) > 0 {
			t.Errorf("with %d, it got %+v", giveBack, got)
		}
	}
}

// At the target, a halt of 6 s leaves 430,000 checks of the busiest entry point.
func TestAHaltsChecksFitInAKeysMemoryAndNewOnesGoFirstAtItsEnd(t *testing.T) {
	const crowd, each, fresh = 500_000, 1000, 20
	resumed, halted := new(Event), true
	class := newClass(256<<20, 128<<20)
	q := openQueue(scripted(func(*Question) (api.Answer, *Event) {
		if halted {
			return retry(api.ReasonHalted), resumed
		}
		return valid, nil
	}), class.Open())
	claims := []message.Claim{claimOf(119, &testBlock{Header: ethrpc.Header{Number: 1 << 20, Time: 1 << 31}}, 10_000)}
	executing := api.Executing{ChainID: chainID(1), Timestamp: 1 << 31, Timeout: 10}
	submit := func(first uint64) {
		b := &Batch{Questions: make([]Question, each)}
		for k := range b.Questions {
			b.Questions[k] = Question{ID: first + uint64(k), Claims: claims, Executing: executing, Wait: maxWait}
		}
		q.Submit(b)
	}
	for first := uint64(0); first < crowd; first += each {
		submit(first)
		q.step(t.Context())
		if last := q.results[each-1]; !last.Held {
			t.Fatalf("check %d is not held, as %d bytes are in use", last.ID, class.InUse(admit.Held))
		}
		q.DropResults()
	}
	halted = false
	resumed.Happen()
	for k := range uint64(fresh) {
		submit(crowd + k*each)
	}
	for len(q.arrived) > 0 {
		q.step(t.Context())
	}
	if old := len(q.results) - fresh*each; old == 0 || old > fresh*each/20 {
		t.Errorf("%d that were held were answered before the last new one", old)
	}
}
