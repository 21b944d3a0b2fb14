package workload

import (
	"math"
	"time"
)

// FirstOverloadSeed is the first seed for which [Chaos] narrows links and caps CPU.
const FirstOverloadSeed = 800_000

// A load of overloadMessages a second takes about overloadMbit and overloadCores of each of three validators.
const overloadMessages, overloadMbit, overloadCores = 1000, 25, 0.15

// overload makes the load heavy enough to fill a link, and starves one validator, and then all, of each resource. In
// half the seeds the links are never wide, but leave enough for any backlog of the run to pass within 20 s.
func (d *draw) overload(rounds int) {
	w := d.w
	w.Traffic.MessagesPerSecond, w.Traffic.LogsPerTransaction = overloadMessages, 1
	if d.IntN(2) == 0 {
		w.Cluster.Limits = &Limits{From: chaosFirst, Mbit: 8 * overloadMbit, Queue: pick(d, 5*time.Millisecond, DefaultQueue)}
	}
	for range rounds {
		for _, action := range []Action{NarrowLink, CapCPU} {
			w.Events = append(w.Events, d.starve(action, pick(d, append(w.Validators(), Leader)...)))
			all := d.starve(action, "")
			for _, all.Node = range w.Validators() {
				w.Events = append(w.Events, all)
			}
		}
	}
}

// starve leaves a validator from a little more than the load takes to a quarter of it.
func (d *draw) starve(action Action, node Node) Event {
	e, share := d.event(action), pick(d, 0.25, 0.5, 0.8, 1.25)
	if e.Node = node; action == CapCPU {
		e.Cores = math.Round(100*share*overloadCores) / 100
		return e
	}
	e.Mbit, e.Queue = share*overloadMbit, pick(d, 5*time.Millisecond, DefaultQueue, 300*time.Millisecond, 2*time.Second)
	return e
}
