package sched

import "time"

// These are the twins of package time's names.

// Now moves the clock on a little, so that two readings differ, and a loop that only watches the clock ends.
func Now() time.Time {
	current.step()
	elapsed += 100 * time.Nanosecond
	return clock()
}

func clock() time.Time { return Epoch.Add(elapsed - current.stalled + current.Ahead) }

// Ago is [Since], but leaves the clock where it is.
func Ago(t time.Time) time.Duration { return clock().Sub(t) }

func Since(t time.Time) time.Duration { return Now().Sub(t) }

func Until(t time.Time) time.Duration { return t.Sub(Now()) }

func After(d time.Duration) <-chan time.Time { return NewTimer(d).C }

func Tick(d time.Duration) <-chan time.Time { return NewTicker(d).C }

func Sleep(d time.Duration) {
	if d > 0 {
		Receive(After(d))
	}
}

// Timer is also the twin of a ticker.
type Timer struct {
	C     chan time.Time
	event event
	// due is by its process's clock.
	due    time.Duration
	period time.Duration
	f      func()
}

func NewTimer(d time.Duration) *Timer { return (&Timer{C: make(chan time.Time, 1)}).start(d) }

func NewTicker(d time.Duration) *Timer {
	return (&Timer{C: make(chan time.Time, 1), period: d}).start(d)
}

func AfterFunc(d time.Duration, f func()) *Timer { return (&Timer{f: func() { Go(f) }}).start(d) }

func (t *Timer) start(d time.Duration) *Timer {
	t.event = event{process: current, do: t.fire}
	t.Reset(d)
	return t
}

func (t *Timer) Reset(d time.Duration) (wasActive bool) {
	wasActive, t.due = t.Stop(), elapsed-t.event.process.stalled+d
	schedule(&t.event, d)
	return wasActive
}

func (t *Timer) Stop() (wasActive bool) {
	wasActive = t.event.place > 0 || len(t.C) > 0
	if unschedule(&t.event); len(t.C) > 0 {
		<-t.C
	}
	return wasActive
}

func (t *Timer) fire() {
	switch early := t.due - (elapsed - current.stalled); {
	case early > 0:
		schedule(&t.event, early)
	case t.f != nil:
		t.f()
	default:
		if Select(true, To(t.C, Now())); t.period > 0 {
			t.due += (1 - early/t.period) * t.period
			schedule(&t.event, t.due-(elapsed-current.stalled))
		}
	}
}
