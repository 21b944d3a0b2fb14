package admit

import (
	"testing"
	"time"
)

// flood keeps some turns of one price waiting in a lane, and sums what it is granted.
type flood struct {
	lane
	price, got time.Duration
	parallel   int
}

// run plays a queue for a second.
func run(q *queue, now time.Time, floods ...*flood) time.Time {
	byLane := map[*lane]*flood{}
	for end := now.Add(time.Second); now.Before(end); now = now.Add(tick) {
		for _, f := range floods {
			for byLane[&f.lane] = f; f.turns.Len() < f.parallel; {
				if q.join(&f.lane, f.price, now) == nil {
					f.got += f.price
				}
			}
		}
		for t := q.next(now); t != nil; t = q.next(now) {
			byLane[t.lane].got += t.price
		}
	}
	return now
}

func about(got, want time.Duration) bool { return (got - want).Abs() < want/20 }

func TestLanesShareByCostWhateverTheirNumbersAndSizes(t *testing.T) {
	q := &queue{cores: 0.6}
	many, large := &flood{price: 20 * time.Microsecond, parallel: 2000}, &flood{price: maxTurn, parallel: 50}
	now := run(q, time.Unix(1, 0), many, large)
	if !about(many.got, 300*time.Millisecond) || !about(large.got, 300*time.Millisecond) {
		t.Errorf("of 600ms they got %v and %v", many.got, large.got)
	}
	// A lane that was idle has saved nothing up.
	late := &flood{price: 100 * time.Microsecond, parallel: 100}
	if run(q, now, many, large, late); !about(late.got, 200*time.Millisecond) {
		t.Errorf("a third got %v", late.got)
	}
}

func TestAModestLaneGoesAheadOfAFlood(t *testing.T) {
	q := &queue{cores: 1}
	now := run(q, time.Unix(1, 0), &flood{price: time.Millisecond, parallel: 2000})
	modest := q.join(new(lane), time.Millisecond, now)
	if first := q.next(now.Add(tick)); first != modest || q.waiting < 1990 {
		t.Errorf("it waits behind some of %d", q.waiting)
	}
}

func TestAClassYieldsWhileTheProcessIsBusyAndThenRecovers(t *testing.T) {
	g, now, used := &governor{cores: 4, share: 1}, time.Unix(1, 0), time.Duration(0)
	after := func(span time.Duration, load float64) (cores float64) {
		for range span / governorInterval {
			now, used = now.Add(governorInterval), used+time.Duration(load*Cores*float64(governorInterval))
			cores = g.observe(now, used)
		}
		return cores
	}
	if idle, busy, idleAgain := after(time.Second, 0.7), after(time.Second, 1), after(2*time.Second, 0.7); idle != 4 || busy != 4*leastShare || idleAgain != 4 {
		t.Errorf("it has %v, %v and %v cores", idle, busy, idleAgain)
	}
}
