package rpc

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// asker sends a frame each millisecond. One that is taken costs some time, and its checks are held or answered.
type asker struct {
	allowance
	cost, owed, spent time.Duration
	isAnswered        bool
	refused           int
}

func (a *asker) ask(r *reserve, now time.Time) {
	refused := r.refuses(&a.allowance, a.owed, now)
	if a.owed = 0; refused {
		a.refused++
		return
	}
	a.owed, a.spent = a.cost, a.spent+a.cost
	if a.newDefinite.Add(100); !a.isAnswered {
		a.newRetries.Add(100)
	}
}

func TestKeysWhoseChecksWaitShareTheReserveOnlyWhileTheCPUIsShort(t *testing.T) {
	short, now := false, time.Unix(1, 0)
	r := &reserve{cores: 0.5, short: func() bool { return short }}
	greedy, other := &asker{cost: 4 * time.Millisecond}, &asker{cost: time.Millisecond}
	modest, answered := &asker{cost: 50 * time.Microsecond}, &asker{cost: time.Millisecond, isAnswered: true}
	run := func(length time.Duration) (refused int) {
		all := []*asker{greedy, other, modest, answered}
		for _, a := range all {
			a.spent, a.refused = 0, 0
		}
		for end := now.Add(length); now.Before(end); now = now.Add(time.Millisecond) {
			for _, a := range all {
				a.ask(r, now)
			}
		}
		return greedy.refused + other.refused + modest.refused + answered.refused
	}
	for _, short = range []bool{false, true, false, true} {
		if refused := run(shortLasts); refused > 0 {
			t.Fatalf("%d frames were refused, with no shortage or a brief one", refused)
		}
	}
	run(time.Second)
	run(6 * time.Second)
	for _, a := range []*asker{greedy, other} {
		if (a.spent - time.Second).Abs() > 20*time.Millisecond {
			t.Errorf("one of three keys spent %v in 6 s, of half a core", a.spent)
		}
	}
	if modest.refused+answered.refused > 0 {
		t.Error("a key was refused within its part, or though its checks are answered")
	}

	greedy.owed = time.Minute // The process was paused.
	if run(maxRefusedFor + 2*reservePeriod); greedy.spent < 2*greedy.cost {
		t.Errorf("after one long turn, a key had %v", greedy.spent)
	}
	short = false
	if run(reservePeriod); run(time.Second) > 0 {
		t.Error("frames are refused after the shortage")
	}
}

func TestAKeyThatCostsMoreThanItsPartEvenToRefuseStillHasSomeChecksTaken(t *testing.T) {
	r, key, taken := &reserve{cores: 0.1, short: func() bool { return true }}, new(allowance), 0
	key.newRetries.Add(1)
	for elapsed := time.Duration(0); elapsed < shortLasts+5*maxRefusedFor; elapsed += time.Millisecond {
		if !r.refuses(key, time.Millisecond, time.Unix(1, 0).Add(elapsed)) && elapsed > shortLasts+reservePeriod {
			taken++
		}
	}
	if taken != 4 {
		t.Errorf("%d frames were taken", taken)
	}
}

func TestAKeyThatTakesEveryCoreIsHeldBackWhileBlocksAreShortOfCPU(t *testing.T) {
	if known.Bug(t, "answered-flood", `it still takes 4.0 cores`) {
		return
	}
	const all, lasts = 4, 10 * time.Second
	r, flood := &reserve{cores: all * reservedShare, short: func() bool { return true }}, &asker{cost: all * time.Millisecond, isAnswered: true}
	for since := -lasts; since < lasts; since += time.Millisecond {
		if since == 0 {
			flood.spent = 0
		}
		flood.ask(r, time.Unix(100, 0).Add(since))
	}
	if taken := flood.spent.Seconds() / lasts.Seconds(); taken > all/2 {
		t.Errorf("it still takes %.1f cores of %d", taken, all)
	}
}
