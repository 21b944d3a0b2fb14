package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
)

// results returns a frame that says the same of some checks.
func results(first, end int, said checkstream.Result) []byte {
	var frame checkstream.ResultWriter
	for id := first; id < end; id++ {
		said.ID = uint64(id)
		frame.Add(&said)
	}
	return frame.Frame
}

var validResult = checkstream.Result{Answer: api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}}

func (s *stream) mustHear(t *testing.T, frame []byte) {
	if err := s.hear(frame, new(incoming)); err != nil {
		t.Error(err)
	}
}

func callsOf(count int, done func(api.Answer, error)) (calls []*call) {
	for range count {
		calls = append(calls, &call{done: done})
	}
	return calls
}

func TestANewChecksAnswerWaitsForNoCallbackOfACrowdThatWasHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 3 * leastCrowd
		s, began := &stream{client: new(Client), to: new(validator), life: t.Context()}, time.Now()
		ended, took := 0, time.Hour
		s.flights.add(newFlight(callsOf(crowd, func(api.Answer, error) { time.Sleep(time.Millisecond); ended++ }), true, began))
		s.flights.add(newFlight(callsOf(1, func(api.Answer, error) { took = time.Since(began) }), true, began))
		s.mustHear(t, results(0, crowd, checkstream.Result{Answer: api.Answer{Reason: api.ReasonHalted}, Held: true}))
		s.mustHear(t, results(0, leastCrowd, validResult))
		s.mustHear(t, results(leastCrowd, crowd+1, validResult))
		if s.to.streamer.running.Wait(); took > 0 || ended != crowd {
			t.Errorf("the new check took %v, and %d of the others ended", took, ended)
		}
	})
}

func TestACrowdsCallbacksLeaveTimeToNewChecksOnlyWhileThoseAreMade(t *testing.T) {
	const frames, frameTakes = 20, leastCrowd * 10 * time.Microsecond
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := &stream{client: new(Client), to: new(validator), life: t.Context()}
			work := func(api.Answer, error) { time.Sleep(frameTakes / leastCrowd) }
			s.flights.add(newFlight(callsOf(frames*leastCrowd, work), true, time.Now()))
			s.mustHear(t, results(0, frames*leastCrowd, checkstream.Result{Answer: api.Answer{Reason: api.ReasonHalted}, Held: true}))
			time.Sleep(time.Second)
			began, want := time.Now(), frames*frameTakes
			if busy {
				want += (frames - 1) * crowdRests * frameTakes
				go func() {
					for ; t.Context().Err() == nil; sleep(t.Context(), time.Millisecond) {
						s.flights.add(newFlight(callsOf(1, nil), true, time.Now()))
					}
				}()
			}
			for k := range frames {
				s.mustHear(t, results(k*leastCrowd, (k+1)*leastCrowd, validResult))
			}
			if s.to.streamer.running.Wait(); time.Since(began) != want {
				t.Errorf("with new checks %v, the crowd took %v, and not %v", busy, time.Since(began), want)
			}
		})
	}
}

func TestRetriesTakeNoRoomFromNewChecksInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, paid := new(Client), 0
		refused := outcome{answer: api.Answer{Verdict: api.Retry, Reason: api.ReasonOverloaded}}
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			c.retries.earn(1000)
			c.finish([]*call{{outcome: refused, done: func(api.Answer, error) {}}})
			some := c.retries.payForLater(time.Now(), 1000)
			c.retries.reward(some)
			paid += some
		}
		if paid == 0 || paid > retriesPerSecond {
			t.Errorf("a second of overload had %d retries", paid)
		}
		time.Sleep(overloadLasts + 1)
		if c.retries.earn(1000); c.retries.payForLater(time.Now(), 1000) < 1000 {
			t.Error("new checks still earn nothing once it is over")
		}
	})
}
