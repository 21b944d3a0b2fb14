// Package sched runs goroutines one at a time, on a simulated clock, in an order that follows from a seed.
//
// It has a twin of each thing that makes a Go program unrepeatable: go, select, channel operations,
// timers, contexts, random numbers and loops over maps. The command in ../build rewrites the product's source to call the twins.
//
// A goroutine becomes a coroutine, which runs until it waits.
// The twins take no scheduler as an argument, so a program can run only one simulation at a time.
package sched

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"
)

// Epoch is the time at which each simulation begins.
var Epoch = time.Unix(1_800_000_000, 0)

var (
	random  *rand.Rand
	elapsed time.Duration
	events  eventQueue
	// scheduled counts the events, and orders those of one time.
	scheduled uint64
	// started counts the tasks.
	started uint64
	ready   []*task
	// current is the process whose code is running, and running its task, unless that code is a callback.
	current *Process
	running *task
	stopped bool
)

// Begin starts a simulation, and returns its only source of randomness. Every process of the last one must have been killed.
func Begin(seed uint64) *rand.Rand {
	random, elapsed, events, scheduled, ready, current = rand.New(rand.NewPCG(seed, 0)), 0, nil, 0, nil, nil
	clear(waiting)
	return random
}

// Elapsed returns the true time since the simulation began.
func Elapsed() time.Duration { return elapsed }

// Events returns how many events have been scheduled. Two runs that differ at all soon differ in this.
func Events() uint64 { return scheduled }

// Stop makes [Run] return.
func Stop() { stopped = true }

// Run lets time pass until [Stop] is called.
func Run() {
	for stopped = false; !stopped; {
		if len(ready) > 0 {
			k := random.IntN(len(ready))
			next := ready[k]
			ready = slices.Delete(ready, k, k+1)
			next.run()
			continue
		}
		next := heap.Pop(&events).(*event)
		elapsed = max(elapsed, next.at)
		next.process.call(next)
	}
}

// At calls f after a time, outside any process. f must not wait.
func At(d time.Duration, f func()) { schedule(&event{do: f}, d) }

type event struct {
	at    time.Duration
	order uint64
	// place is its index in the queue plus one, or 0 if it is not there.
	place   int
	process *Process
	do      func()
}

func schedule(e *event, d time.Duration) {
	unschedule(e)
	scheduled++
	e.at, e.order = elapsed+max(d, 0), scheduled
	heap.Push(&events, e)
}

func unschedule(e *event) {
	if e.place > 0 {
		heap.Remove(&events, e.place-1)
	}
}

type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q eventQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *eventQueue) Push(e any) {
	*q = append(*q, e.(*event))
	e.(*event).place = len(*q)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q, last.place = (*q)[:len(*q)-1], 0
	return last
}
