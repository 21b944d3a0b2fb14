package main

import (
	"context"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

const (
	recoveryWithin = 20 * time.Second
	// freshWithin is how far a recovered validator may trail the truth.
	freshWithin = 2 * time.Second
)

// endStorm demands that each validator come to agree with the truth, once the last fault has ended.
func (w *world) endStorm() {
	w.storm.over = true
	w.note("no more faults")
	lacking := map[*machine]string{}
	for _, m := range w.machines {
		lacking[m] = "it has not answered"
	}
	w.every(500*ms, func() {
		if now() < max(runLasts, w.storm.endsAt) {
			return
		}
		recovered := true
		for _, m := range w.machines {
			if lacking[m] == "" {
				continue
			}
			if recovered = false; now() > max(stormLasts, w.storm.endsAt)+recoveryWithin {
				w.violate("recovery", "%s has not recovered: %s", m.name, lacking[m])
			}
			m.client(func(m *machine) { lacking[m] = m.compareWithTruth() })
		}
		if recovered {
			w.end()
		}
	})
}

// compareWithTruth says how a validator's status differs from the truth, if it does.
func (m *machine) compareWithTruth() (difference string) {
	status, err := m.validator.Status(context.Background())
	if err != nil {
		return err.Error()
	}
	for _, halt := range status.Halts {
		m.resume(uint64(halt.Number)) // Nobody learned its number, or its resume is under way.
		return "it is halted"
	}
	for i, c := range m.chains {
		if c.head.fallen() || status.Chains[i].Rebuild != nil {
			return fmt.Sprintf("%v is doomed, or its chain owes the rebuild %+v", c.head, status.Chains[i].Rebuild)
		}
		for level := api.LocalUnsafe; level <= api.Finalized; level++ {
			want := c.head
			for want.Number > 0 && !want.isAt(level) {
				want = want.parent
			}
			got := status.Chains[i].Heads.At(level)
			if got == nil {
				return fmt.Sprintf("it cannot vouch for %s's %v head", c.name, level)
			}
			// The unsafe heads are always on the move.
			if b := m.byHash[got.Hash]; b != want && (level >= api.CrossSafe || !want.holds(b) || want.at(b.Number+1).born < now()-freshWithin) {
				return fmt.Sprintf("its %v head is %v, and not %v", level, b, want)
			}
		}
	}
	return ""
}

// isAt reports whether a sound block has a level.
func (b *block) isAt(level api.Level) bool {
	return level < api.CrossSafe || level == api.CrossSafe && b.safeUntil == never || b.final
}

// showStatuses ends the trace of a violation with what each validator has to say for itself.
func (w *world) showStatuses() {
	for _, m := range w.machines {
		m.client(func(m *machine) {
			status, err := m.validator.Status(context.Background())
			w.note("%s has settlement at %v; its error is %v", m.name, status.Settlement.Head, err)
			for i, c := range status.Chains {
				w.note("  %s: heads %v, posted %v, owes %v, waits for %+v, has the problems %v", w.chains[i].name, c.Heads, c.Posted, c.Rebuild, c.WaitsFor, c.Problems)
			}
		})
	}
	sched.At(time.Second, sched.Stop)
	sched.Run()
}
