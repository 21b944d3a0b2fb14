package main

import (
	"time"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// From firstOverloadSeed, so many seeds have links that are narrow, and processors that are slow.
const firstOverloadSeed, overloadSeeds = 6_000_000, 900_000

var overloadFaults = []fault{
	{"narrow link", func(w *world) bool { return w.narrowLinks(w.anyMachine()) }},
	{"all links are narrow", func(w *world) bool { return w.narrowLinks(w.machines...) }},
	{"slow processor", func(w *world) bool { return w.slowProcessors(w.anyMachine()) }},
	{"all processors are slow", func(w *world) bool { return w.slowProcessors(w.machines...) }},
}

// overload is what the seeds with narrow links add to a world.
type overload struct {
	// bytesPerLog is large, since a simulated block has few logs.
	bytesPerLog int
	// usualLink is what each validator has without a fault. It may be narrow, but carries the load, and excuses nothing.
	usualLink pipe
}

func (w *world) drawOverload() {
	if w.seed < firstOverloadSeed || w.seed >= firstOverloadSeed+overloadSeeds {
		return
	}
	w.overload.bytesPerLog = pick(w, 2_000, 10_000, 40_000)
	if w.oneIn(2) {
		w.overload.usualLink = pipe{bytesPerSecond: w.ampleLink(), queue: pick(w, 20*ms, 50*ms)}
	}
	w.note("a log has %d bytes, and a link is usually %v", w.overload.bytesPerLog, &w.overload.usualLink)
	for _, m := range w.machines {
		m.setLink(w.overload.usualLink)
	}
	w.traceLinks()
	if mix := wanted(overloadFaults); len(mix) > 0 {
		w.every(pick(w, 4*time.Second, 10*time.Second), func() { w.begin(pick(w, mix...)) })
	}
}

// ampleLink is eight times what reading the blocks takes, and room for polls. The backlog of a whole storm then passes
// in 7 s, so a recovery that takes 20 is Belay's own doing.
func (w *world) ampleLink() (bytesPerSecond float64) {
	const logsPerBlock, forPolls = 2, 1e6
	var load float64
	for _, c := range w.all() {
		load += float64(logsPerBlock*w.overload.bytesPerLog) / c.blockTime.Seconds()
	}
	// Each block is read twice, and the validators share that.
	return forPolls + 8*2*load/float64(len(w.machines))
}

func (w *world) traceLinks() {
	const pace = 2 * time.Second
	for _, m := range w.machines {
		if m.in.narrow() {
			could := m.in.bytesPerSecond * pace.Seconds() / 100
			w.note("%s's link was %.0f%% full inward, and %.0f%% outward", m.name, float64(m.in.carried)/could, float64(m.out.carried)/could)
		}
		m.in.carried, m.out.carried = 0, 0
	}
	sched.At(pace, w.traceLinks)
}

func (m *machine) setLink(p pipe) { m.in, m.out = p, p }

// narrowLinks leaves validators from a little more than they need to a small part of it.
func (w *world) narrowLinks(machines ...*machine) (began bool) {
	narrow := pipe{bytesPerSecond: pick(w, 50e3, 150e3, 500e3), queue: pick(w, 5*ms, 50*ms, 300*ms, 2*time.Second)}
	d := w.duration(20 * time.Second)
	// What is queued as it ends, or waits to be sent again, comes no sooner for that.
	felt := d + max(narrow.queue, mostResend)
	for _, m := range machines {
		if m.narrowUntil > now() {
			continue
		}
		began, m.narrowUntil = true, now()+d
		m.setLink(narrow)
		sched.At(d, func() { m.setLink(w.overload.usualLink) })
		w.note("%s's link is %v for %v", m.name, &narrow, d)
		w.troubleFor(m.hamperFor(felt))
	}
	return began
}

// slowProcessors has each step of a goroutine take time, in which the validator's other goroutines wait.
func (w *world) slowProcessors(machines ...*machine) (began bool) {
	step, d := pick(w, 100*time.Microsecond, 500*time.Microsecond, 2*ms), w.duration(20*time.Second)
	for _, m := range machines {
		if p := m.process; p != nil && p.StepTime == 0 {
			began, p.StepTime = true, step
			sched.At(d, func() { p.StepTime = 0 })
			w.note("each step of %s takes %v for %v", m.name, step, d)
			w.troubleFor(m.hamperFor(d))
		}
	}
	return began
}
