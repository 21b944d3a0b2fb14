package entry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
)

var epoch = time.Unix(1_800_000_000, 0)

func TestBurstsMultiplyTheRateWhileTheyLast(t *testing.T) {
	s := newSchedule(epoch, 1000, rand.New(rand.NewPCG(1, 2)))
	end := history.At(epoch.Add(3 * time.Second))
	s.add(burst{Factor: 2, Until: end}, epoch.Add(time.Second))
	s.add(burst{Factor: 2, Until: end}, epoch.Add(2*time.Second)) // a repeat
	s.add(burst{Factor: 5, Until: end}, epoch.Add(2*time.Second))
	perSecond := make([]int, 4)
	for due := s.next(); due.Before(epoch.Add(4 * time.Second)); due = s.next() {
		perSecond[due.Sub(epoch)/time.Second]++
	}
	if want := []int{1000, 2000, 10000, 1000}; !slices.Equal(perSecond, want) {
		t.Errorf("due in each second: %v, want %v", perSecond, want)
	}
}

// outage offers 1,000 checks a second for 30 s, of which none is answered for the
// first down. It returns the retries made, and the longest wait of the checks that
// were due from timedFrom on.
func outage(t *testing.T, down, timedFrom time.Duration, wasUnsure bool) (retried int, longest time.Duration) {
	r, open := newRetries(1000, epoch), 0
	for now := epoch; now.Before(epoch.Add(30 * time.Second)); now = now.Add(time.Millisecond) {
		again, hopeless := r.take(now)
		retried += len(again)
		open += 1 - len(hopeless)
		ended := func(q *question) {
			if q.due.Sub(epoch) >= timedFrom {
				longest = max(longest, now.Sub(q.due))
			}
		}
		for _, q := range hopeless {
			ended(q)
		}
		for _, q := range append(again, &question{due: now}) {
			q.submitted = now
			if now.Sub(epoch) >= down {
				r.flowing(now)
			} else if r.park(q, wasUnsure, now) {
				continue
			}
			ended(q)
			open--
		}
	}
	if left := len(r.drain()); left != open {
		t.Errorf("%d checks are open, but %d wait", open, left)
	}
	return retried, longest
}

func TestChecksCaughtInAFailoverAreRetriedOnceAndAtOnce(t *testing.T) {
	retried, longest := outage(t, 700*time.Millisecond, 0, true)
	if retried != 700 || longest > 702*time.Millisecond {
		t.Errorf("700 checks took %d retries, and waited up to %v", retried, longest)
	}
}

func TestRetriesDoNotMultiplyTheLoad(t *testing.T) {
	for _, wasUnsure := range []bool{true, false} {
		if retried, _ := outage(t, time.Hour, 0, wasUnsure); retried == 0 || retried > 300 {
			t.Errorf("unsure %v: 30,000 checks that nobody answers took %d retries", wasUnsure, retried)
		}
	}
}

// The checks due just before a long outage ends are the ones that time Belay's
// return. They must not queue behind those that have no hope of being prompt.
func TestAfterALongOutageTheNewestChecksGoFirst(t *testing.T) {
	const down = 12 * time.Second
	if _, longest := outage(t, down, down-1500*time.Millisecond, true); longest > 1502*time.Millisecond {
		t.Errorf("a check due at most 1.5 s before the outage ended waited %v", longest)
	}
}

func TestRetriesGoOnWithoutNewChecksToShowTheWay(t *testing.T) {
	r := newRetries(1000, epoch)
	for range 50 {
		r.park(&question{due: epoch, submitted: epoch}, true, epoch)
	}
	scouts, _ := r.take(epoch.Add(time.Second))
	r.flowing(epoch.Add(time.Second))
	rest, _ := r.take(epoch.Add(time.Second + time.Millisecond))
	if len(scouts) != 1 || len(rest) != 49 {
		t.Errorf("%d went first, and %d after its answer; want 1 and 49", len(scouts), len(rest))
	}
}

func TestChecksThatStayUnansweredAmongOthersKeepToTheBudget(t *testing.T) {
	r, retried := newRetries(1000, epoch), 0
	for now := epoch; now.Before(epoch.Add(30 * time.Second)); now = now.Add(time.Millisecond) {
		r.flowing(now)
		again, _ := r.take(now)
		retried += len(again)
		for _, q := range append(again, &question{due: now}) {
			q.submitted = now
			r.park(q, true, now)
		}
	}
	if retried < 15_000 || retried > 17_000 {
		t.Errorf("30,000 checks took %d retries, want half as many, and the savings", retried)
	}
}

func TestASecondTryOfANewCheckGoesBeforeTheFirstOfAnOldOne(t *testing.T) {
	r, now := newRetries(1, epoch), epoch.Add(5*time.Second)
	for range 10 {
		r.park(&question{due: epoch}, true, epoch)
	}
	newer := &question{due: epoch.Add(3 * time.Second), tries: [...]int{unsure: 1, early: 1}}
	r.park(newer, false, epoch.Add(4*time.Second))
	if again, _ := r.take(now); len(again) != savedSeconds || again[0] != newer {
		t.Errorf("took %v, want %d checks from %p on", again, savedSeconds, newer)
	}
}
