package check

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/message"
)

// plodding decides one batch each millisecond, once a distant quorum has answered.
type plodding struct{ roundTrip time.Duration }

func (plodding) Begin() Round {
	return Round{Arrived: time.Now(), barrier: cluster.Question{Arrived: time.Now()}}
}

func (p plodding) Pending(r *Round) <-chan struct{} {
	left := p.roundTrip - time.Since(r.Arrived)
	if left <= 0 {
		return nil
	}
	answered := make(chan struct{})
	time.AfterFunc(left, func() { close(answered) })
	return answered
}

func (plodding) Check(_ context.Context, b *Batch) {
	time.Sleep(time.Millisecond)
	b.Answers[0] = valid
}

func TestAnOverloadedQueueAnswersWhatItCanInTimeAndRefusesTheRest(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 70 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			q, claims, began := openQueue(plodding{roundTrip}, nil), make([]message.Claim, 1000), time.Now()
			var inTime atomic.Int64
			ctx, stop := context.WithCancel(t.Context())
			var answering sync.WaitGroup
			defer answering.Wait()
			defer stop()
			answering.Go(func() {
				for ctx.Err() == nil {
					for _, r := range q.Next(ctx) {
						if time.Since(began)-time.Duration(r.ID) <= roundTrip+50*time.Millisecond {
							inTime.Add(1)
						}
					}
				}
			})
			// offer sends so many batches in each of some milliseconds.
			offer := func(batches, milliseconds int) (refused int) {
				inTime.Store(0)
				for range milliseconds {
					for range batches {
						if q.Refuses() {
							refused++
						} else {
							q.Submit(&Batch{Questions: []Question{{ID: uint64(time.Since(began))}}, Claims: claims})
						}
					}
					time.Sleep(time.Millisecond + 50*time.Microsecond)
				}
				return refused
			}
			if refused := offer(80, 1) + offer(0, 200) + offer(1, 500); refused > 0 {
				t.Errorf("%v away, %d batches of a burst, or of a load that fits, were refused", roundTrip, refused)
			}
			offer(5, 2000)
			if offer(5, 1000); inTime.Load() < 900 {
				t.Errorf("%v away, at five times its capacity, it answers %d in time, and could 1050", roundTrip, inTime.Load())
			}
			offer(1, 1000)
			if refused := offer(1, 1000); refused > 0 || inTime.Load() < 990 {
				t.Errorf("%v away, a second after that it refuses %d, and answers %d in time", roundTrip, refused, inTime.Load())
			}
		})
	}
}

// The load is one entry point's at peak, and takes a hundredth of the queue's time.
func TestAQueueThatHasOnlyStalledRefusesNothing(t *testing.T) {
	const claimsEachMillisecond, stall, resentID = 20, 400 * time.Millisecond, 1 << 20
	for name, cost := range map[string]struct {
		// A notice wakes held checks, each of which takes again. first has what the first frames take.
		held  int
		again time.Duration
		first []time.Duration
		// resent is how many frames of 256 the client sends at the notice, each of which takes 4 ms.
		resent int
	}{
		"in one step":                  {held: 1, first: []time.Duration{2 * time.Millisecond, stall}},
		"as a notice wakes its checks": {held: 2000, again: stall / 2000},
		"as its client asks again":     {held: 1, resent: 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				notice, decided := new(Event), map[uint64]bool{}
				var answered atomic.Int64
				q := openQueue(scripted(func(q *Question) (api.Answer, *Event) {
					switch {
					case q.ID == resentID:
						time.Sleep(4 * time.Millisecond)
					case q.Wait == 0:
						time.Sleep(10 * time.Microsecond)
						if k := int(answered.Add(1)); k <= len(cost.first) {
							time.Sleep(cost.first[k-1])
						}
					case !decided[q.ID]:
						decided[q.ID] = true
						return notSeen, notice
					default:
						time.Sleep(cost.again)
					}
					return valid, nil
				}), nil)
				ctx, stop := context.WithCancel(t.Context())
				var answering sync.WaitGroup
				defer answering.Wait()
				defer stop()
				answering.Go(func() {
					for ctx.Err() == nil {
						q.Next(ctx)
					}
				})
				held := &Batch{Claims: make([]message.Claim, 1)}
				for id := range uint64(cost.held) {
					held.Questions = append(held.Questions, Question{ID: id, Wait: 10 * time.Second, Claims: held.Claims})
				}
				q.Submit(held)
				synctest.Wait()
				for range cost.resent {
					q.Submit(&Batch{Questions: []Question{{ID: resentID}}, Claims: make([]message.Claim, 256)})
				}
				const frames = 2000
				for k := range frames {
					if q.Refuses() {
						t.Fatalf("a frame was refused %d ms after the notice", k)
					}
					q.Submit(&Batch{Questions: []Question{{}}, Claims: make([]message.Claim, claimsEachMillisecond)})
					if k == 0 {
						time.Sleep(time.Microsecond) // The notice comes while that frame is being decided.
						notice.Happen()
					}
					time.Sleep(time.Millisecond)
				}
				if answered.Load() != frames {
					t.Errorf("%d frames of %d were answered", answered.Load(), frames)
				}
			})
		})
	}
}
