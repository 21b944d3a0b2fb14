package latest

import (
	"context"
	"errors"
	"sync"
	"testing"
)

func TestWatchIsToldOfTheNextStoreOnly(t *testing.T) {
	v := New(1)
	v.Store(2)
	value, replaced := v.Watch()
	select {
	case <-replaced:
		t.Fatal("told of a store that came before")
	default:
	}
	v.Store(3)
	if <-replaced; value != 2 || v.Load() != 3 {
		t.Errorf("watched %d, and then loaded %d", value, v.Load())
	}
}

func TestAwaitMissesNoLastValueAndNeverGoesBack(t *testing.T) {
	const last = 10_000
	v := New(0)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			seen := 0
			got, err := v.Await(t.Context(), func(n int) bool {
				if n < seen {
					t.Errorf("saw %d after %d", n, seen)
				}
				seen = n
				return n == last
			})
			if got != last || err != nil {
				t.Errorf("got %d, %v", got, err)
			}
		})
	}
	for n := range last {
		v.Store(n + 1)
	}
	readers.Wait()
}

func TestAnEndedContextFailsOnlyWhatWouldWait(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for wanted, want := range map[bool]error{true: nil, false: context.Canceled} {
		if got, err := New(7).Await(ctx, func(int) bool { return wanted }); got != 7 || !errors.Is(err, want) {
			t.Errorf("wanted %t: got %d, %v", wanted, got, err)
		}
	}
}

func TestPendingPromptsCountAsOne(t *testing.T) {
	p := NewPrompt()
	p.Send()
	p.Send()
	if <-p; len(p) != 0 {
		t.Error("a second request is pending")
	}
}

func TestTheZeroValueIsReadyForUse(t *testing.T) {
	var stored, watched Value[int]
	stored.Store(1)
	before, replaced := watched.Watch()
	watched.Store(2)
	<-replaced
	if got := [...]int{new(Value[int]).Load(), stored.Load(), before, watched.Load()}; got != [...]int{0, 1, 0, 2} {
		t.Errorf("got %v", got)
	}
}
