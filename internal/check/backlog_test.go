package check

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
