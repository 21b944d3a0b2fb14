package main

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// "A wrong wall clock can cost a retry or a wait." So while it may count, it is a fault, and it must end like any
// other. One wrong clock among three voters may stay so for good, and then costs nothing.

// WallClock returns what the machine's wall clock said some time ago, had it been set as it is now.
func (m *machine) WallClock(ago time.Duration) time.Time {
	return sched.Epoch.Add(now() - m.WithStalls(ago) + m.wallClockAhead)
}

// setClocksLater has an operator set the wall clocks right after some time, but perhaps for one that is outvoted.
func (w *world) setClocksLater(after time.Duration) {
	if !slices.ContainsFunc(w.machines, (*machine).hasWrongClock) {
		return
	}
	w.storm.clocksSetAt = max(w.storm.clocksSetAt, now()+after)
	sched.At(after, func() {
		spared := w.anyMachine()
		for _, m := range w.machines {
			if m != spared || !w.outvotesAClock() {
				m.setClock()
			}
		}
	})
}

// outvotesAClock reports whether the voters outvote any one wrong clock, even if a change of them is under way.
func (w *world) outvotesAClock() bool {
	voters := len(w.voters())
	return voters > 3 || (voters == 3 && w.changing == nil)
}

// setLastClocks is called as the storm ends. Voters may have been removed since an operator spared a clock.
func (w *world) setLastClocks() {
	if !w.outvotesAClock() {
		for _, m := range w.machines {
			m.setClock()
		}
	}
}

func (m *machine) setClock() {
	if m.hasWrongClock() {
		m.note("%s's wall clock is set right", m.name)
		m.wallClockAhead = 0
	}
}

func (m *machine) hasWrongClock() bool { return m.wallClockAhead != 0 }

// clocksMayBeWrong reports whether the voters' clock may be. A fast one counts whenever another voter is not heard.
func (w *world) clocksMayBeWrong() bool {
	voters, fast, slow := w.voters(), 0, 0
	if w.changing != nil {
		voters = w.machines
	}
	for _, m := range voters {
		if m.wallClockAhead > 0 {
			fast++
		} else if m.wallClockAhead < 0 {
			slow++
		}
	}
	mayLackVoters := now() < w.storm.clusterTroubledUntil+caughtUpWithin || w.changing != nil
	return 2*max(fast, slow) >= len(w.voters()) || (fast > 0 && mayLackVoters)
}

// slowClocksMayHide reports whether so many clocks are slow that a node which trails may look current. The promises'
// premise is then not met.
func (w *world) slowClocksMayHide() bool {
	slow := 0
	for _, m := range w.machines {
		if m.wallClockAhead < -clocksRightWithin {
			slow++
		}
	}
	return slow > 1 || (slow == 1 && len(w.voters()) == 1)
}
