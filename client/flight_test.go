package client

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/eventually"
)

// Whatever a validator sends, each call is finished once at most, is otherwise left to its race, and gets no half answer.
func FuzzFramesFromAValidator(f *testing.F) {
	f.Add([]byte("\x81\x00\x01\x02\x07\x02\x04\x08not-seen\x02\x03\x09no-quorum"), []byte("\x81\x02\x02\x07expired"))
	f.Add([]byte("\x81\x00\x04\x00\x00\x04\x00\x00\x01\x04\x00\x00\x01\x04\x00"), []byte("\x83\x00\x06"))
	f.Add([]byte("\x81\x06\x05\x01\x02no"), []byte("\x81\x00\x01\x00\x00"))
	f.Add([]byte("\x82\x01"), []byte("\x81\x0c\x01\x02\x00"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := &stream{client: new(Client), to: new(validator)}
		calls, finished := make([]*call, 6), make([]int, 6)
		for i := range calls {
			calls[i] = &call{done: func(answer api.Answer, err error) {
				finished[i]++
				hasLevel := answer.Level >= api.LocalUnsafe && answer.Level <= api.Finalized
				if (answer.Verdict == api.Valid) != hasLevel || (err != nil && answer != unanswered) {
					t.Errorf("call %d got %+v, %v", i, answer, err)
				}
			}}
		}
		sent := []*flight{newFlight(calls[:4], true, time.Now()), newFlight(calls[4:], true, time.Now())}
		for _, flight := range sent {
			s.flights.add(flight)
		}
		if in := new(incoming); s.hear(first, in) == nil {
			_ = s.hear(second, in)
		}
		s.deliver(s.flights.close(ErrClosed))
		for _, flight := range sent {
			s.deliver(s.flights.giveUp(flight, ErrClosed))
		}
		for i, call := range calls {
			if call.endPass() {
				finished[i]++
			}
			if finished[i] != 1 {
				t.Errorf("call %d was finished %d times", i, finished[i])
			}
		}
		if len(s.flights.open) > 0 || s.flights.held != 0 {
			t.Errorf("%d flights are left, and %d held checks", len(s.flights.open), s.flights.held)
		}
	})
}

func TestAHeldCheckDoesNotKeepTheRestOfItsBatchInMemory(t *testing.T) {
	const validThenHeld = "\x81\x00\x01\x02\x00\x02\x04\x08not-seen"
	s := &stream{client: new(Client), to: new(validator)}
	together := []call{{done: func(api.Answer, error) {}}, {}}
	answered := weak.Make(&together[0])
	s.flights.add(newFlight([]*call{&together[0], &together[1]}, true, time.Now()))
	if err := s.hear([]byte(validThenHeld), new(incoming)); err != nil {
		t.Fatal(err)
	}
	eventually.Holds(t, "the answered check is freed", func() bool {
		runtime.GC()
		return answered.Value() == nil
	})
	if !s.flights.anyHeld() {
		t.Error("the other check is not held")
	}
}
