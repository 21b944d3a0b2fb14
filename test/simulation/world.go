package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/test/simulation/sched"
)

const (
	ms = time.Millisecond
	// quietLasts is how long a run goes on at least, after its last fault.
	quietLasts = 3 * time.Second
	never      = time.Duration(1 << 62)
)

// world is one simulation. All that happens in it follows from its seed.
type world struct {
	seed   uint64
	random *rand.Rand
	trace  io.Writer // nil for none
	result *result
	ended  bool

	truth
	machines []*machine
	// changing, unless nil, is the validator that an operator is making a voter, or removing.
	changing     *machine
	abandonAfter time.Duration
	// voided has the blocks that an operator has asked to void.
	voided []common.Hash
	// advice has the commands that an operator has run because the diagnosis said so.
	advice      []string
	restoration restoration
	takeover    takeover
	aim         aim
	weather     weather
	overload    overload
	storm       storm
	judge       judge
}

// now is the true time.
func now() time.Duration { return sched.Elapsed() }

func simulate(seed uint64, trace io.Writer) *result {
	w := &world{seed: seed, random: sched.Begin(seed), trace: trace, result: newResult(), weather: calm}
	w.takeAim()
	w.drawHorizons()
	w.foundChains()
	w.drawWords()
	w.foundCluster()
	w.beginStorm()
	w.drawOrdinaryFaults()
	w.drawTangles()
	w.drawRoutes()
	w.drawLastingHalt()
	w.drawIndexFaults()
	w.drawStreams()
	w.drawOverload()
	w.every(60*ms, w.askSomething)
	w.readClocks()
	sched.Run()
	w.note("the end, after %d events", sched.Events())
	if w.result.Simulated = now(); len(w.result.Violations) > 0 && trace != nil {
		w.showStatuses()
	}
	for _, m := range w.machines {
		if m.process != nil {
			m.process.Kill()
		}
	}
	return w.result.ofOneRun()
}

func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.4f %s\n", now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) count(what string) { w.result.Counts[what]++ }

// violate ends the run, because a promise is broken.
func (w *world) violate(promise, rule, format string, args ...any) {
	if !w.ended {
		v := violation{Seed: w.seed, Promise: promise, Rule: rule, AtSeconds: now().Seconds(), Detail: fmt.Sprintf(format, args...)}
		w.result.Violations = append(w.result.Violations, v)
		w.note("%v", v)
		w.end()
	}
}

func (w *world) end() {
	if !w.ended {
		w.ended = true
		sched.Stop()
	}
}

// every calls f again and again, about that often.
func (w *world) every(pace time.Duration, f func()) {
	sched.At(w.between(pace/2, 3*pace/2), func() { f(); w.every(pace, f) })
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

// few draws up to so many, in any order.
func few[T any](w *world, from []T, count int) []T {
	from = slices.Clone(from)
	w.random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:min(count, len(from))]
}
