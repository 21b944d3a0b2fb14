package safety

import (
	"fmt"
	"runtime"
	"testing"
)

// haltAndResume does so some times, each with its entry in the record of acts. It returns the bytes allocated.
func haltAndResume(t testing.TB, s **State, times int) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range times {
		count := uint64((*s).HaltCount())
		for _, record := range []Record{&Halt{Key: fmt.Sprint(count), After: count}, &Resume{Halt: count + 1}} {
			var err error
			if *s, err = (*s).Apply(&Dated{Record: record, Call: &Call{Method: "any"}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A restart applies them all again. Unlike time, bytes are the same on any machine.
func TestAHaltCopiesNeitherTheEarlierHaltsNorTheActs(t *testing.T) {
	s := newTwoChains(t).state
	first := haltAndResume(t, &s, 100)
	haltAndResume(t, &s, KeptActs/2)
	if last := haltAndResume(t, &s, 100); last > 3*first {
		t.Errorf("the first hundred took %d bytes, and the last %d", first, last)
	}
}

func BenchmarkManyHalts(b *testing.B) {
	for b.Loop() {
		s, _ := new(State).Apply(&Network{})
		haltAndResume(b, &s, 6000)
	}
}
