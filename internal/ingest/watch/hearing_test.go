package watch

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/meridian-network/belay/internal/verdict"
)

func TestSilenceCountsOnlyWhileTheValidatorRunsAndHearsSettlement(t *testing.T) {
	s, now := new(silences), time.Unix(1, 0)
	listen := func(span time.Duration, settlementSilent, chainSilent bool) {
		for range span / hearingPace {
			now = now.Add(hearingPace)
			s = s.next([]bool{settlementSilent, chainSilent}, now)
		}
	}
	want := func(lasted time.Duration, when string) {
		t.Helper()
		if s.lasted[1] != lasted {
			t.Fatalf("%s, the chain has been silent for %v, and not %v", when, s.lasted[1], lasted)
		}
	}
	listen(verdict.MaxLag, false, true)
	want(0, "before a node has had time to answer")
	listen(3*time.Second, false, true)
	want(3*time.Second, "while settlement is heard")
	listen(time.Minute, true, true)
	want(0, "after a minute in which nothing was heard")
	listen(3*time.Second, false, true)
	want(3*time.Second, "once settlement is heard again")

	if now = now.Add(time.Minute); s.listened(now) {
		t.Error("a validator that has just woken claims to have listened")
	}
	listen(verdict.MaxLag, false, true)
	want(3*time.Second, "just after a pause")
	listen(time.Second, false, true)
	want(4*time.Second, "once it has listened again")
	listen(hearingPace, false, false)
	want(0, "once it is heard")
}

func TestAWitnessCountsTheTimeForWhichItWasSuspended(t *testing.T) {
	moved := time.Now()
	woken := moved.Add(time.Minute)
	// The package time offers no way to stop a monotonic clock. Its reading is a Time's second word.
	(*[2]int64)(unsafe.Pointer(&woken))[1] -= int64(59 * time.Second)
	if woken.Sub(moved) != time.Second || verdict.Age(moved, woken) != time.Minute {
		t.Errorf("the move is %v old, and %v by the monotonic clock", verdict.Age(moved, woken), woken.Sub(moved))
	}
}

// A voter heard the first chain 2 s ago, has said so, and has stopped. It never heard the second.
func TestASilenceIsNoLongerThanSinceAVoterThatHasStoppedHeardTheChain(t *testing.T) {
	e, now := new(Exchange), time.Now()
	never := time.Since(time.Time{})
	e.noteHeard([]time.Duration{0, 2 * time.Second, never}, now)
	e.noteHeard([]time.Duration{never, never, never}, now)
	lasted := []time.Duration{0, time.Minute, time.Minute}
	if e.heardByPeers.shorten(lasted, now.Add(time.Second)); !slices.Equal(lasted, []time.Duration{0, 3 * time.Second, time.Minute}) {
		t.Errorf("the silences are %v", lasted)
	}
}

func TestAChainThatWasAddedIsNotSilentUntilItsNodesHaveHadTimeToAnswer(t *testing.T) {
	s, now := new(silences), time.Now()
	listen := func(silent ...bool) {
		for range verdict.MaxLag / hearingPace {
			now = now.Add(hearingPace)
			s = s.next(silent, now)
		}
	}
	listen(false)
	listen(false)
	for range firstReading / verdict.MaxLag {
		if listen(false, true); s.listenedTo(1, now) || !s.listenedTo(0, now) {
			t.Error("it is silent too soon, or the others are not listened to")
		}
	}
	if listen(false, true); !s.listenedTo(1, now) {
		t.Error("it is never silent")
	}
}

func TestPeersAreAskedLessOftenOfManyChainsButBeforeTheirWordIsOld(t *testing.T) {
	for sources, want := range map[int]time.Duration{2: hearingPace, 121: hearingPace, 500: 200 * time.Millisecond, 5000: verdict.MaxLag / 4} {
		if got := askingPace(sources); got != want {
			t.Errorf("of %d sources they are asked every %v, and not %v", sources, got, want)
		}
	}
}
