package sched

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// Process is one run of a program: goroutines that share a clock, and are paused and killed together.
type Process struct {
	// Host is the simulated machine, with its network and disk.
	Host any
	// Panicked is told of a panic in one of its goroutines.
	Panicked func(report string)
	// Lateness, unless zero, is the longest that a goroutine may have to wait for a processor.
	Lateness time.Duration
	// StepTime, unless zero, is how long its one processor takes to run a goroutine until that waits.
	StepTime time.Duration
	// Ahead is how wrong its wall clock is from the start.
	Ahead time.Duration

	tasks       []*task
	dead        bool
	pausedUntil time.Duration
	// stepping is set while its processor runs a goroutine, and runnable has those that wait their turn.
	stepping bool
	runnable []*task
	// stalled is how far its clock is behind.
	stalled time.Duration
	// steps counts its selects and its looks at the clock since stepsSince.
	steps      int
	stepsSince time.Duration
}

// Spins begins the report of a panic that ends a loop which neither makes progress nor waits.
const Spins = "the process spins"

// step panics once a process has done enough to keep a core busy for half a second. Work takes no simulated time, so it might never stop.
func (p *Process) step() {
	const moment, tooMany = 500 * time.Millisecond, 1_000_000
	if p == nil || running == nil {
		return
	}
	if p.steps++; elapsed > p.stepsSince+moment {
		p.steps, p.stepsSince = 0, elapsed
	} else if p.steps > tooMany {
		p.steps = 0
		panic(Spins)
	}
}

// Host returns the running process's host.
func Host[T any]() T { return current.Host.(T) }

// Alive reports whether the running process is. One that has been killed still runs its deferred calls, and those must have no effect.
func Alive() bool { return !current.dead }

// After calls f in the process after a time, or when it next wakes, unless it has been killed. f must not wait.
func (p *Process) After(d time.Duration, f func()) { schedule(&event{process: p, do: f}, d) }

func (p *Process) call(e *event) {
	switch {
	case p != nil && p.dead:
	case p != nil && p.Paused():
		schedule(e, p.pausedUntil-elapsed)
	default:
		current = p
		e.do()
	}
}

// Pause stops the process for a time. Its clock may stand still too, as that of a suspended virtual machine does.
func (p *Process) Pause(d time.Duration, stallClock bool) {
	if p.Paused() {
		return
	}
	if p.pausedUntil = elapsed + d; stallClock {
		p.stalled += d
	}
}

// Paused reports whether the process is paused.
func (p *Process) Paused() bool { return elapsed < p.pausedUntil }

// Stalled returns for how long its clock has stood still.
func (p *Process) Stalled() time.Duration { return p.stalled }

// Kill ends the process. Only a callback outside any process may call it.
func (p *Process) Kill() {
	p.dead = true
	for len(p.tasks) > 0 {
		t := p.tasks[0]
		t.stopWaiting()
		t.resume()
	}
	ready = slices.DeleteFunc(ready, func(t *task) bool { return t.process == p })
	current = nil
}

// task is a goroutine.
type task struct {
	process *Process
	id      uint64
	do      func()
	*coroutine
	// cases are what it waits for, and chosen is the one that has happened.
	cases  []Case
	chosen int
}

// Go is the go statement.
func Go(f func()) { current.Go(f) }

// Go starts a goroutine in the process.
func (p *Process) Go(f func()) {
	if !p.dead {
		started++
		t := &task{process: p, id: started, do: f}
		p.tasks = append(p.tasks, t)
		t.wake()
	}
}

// wake keeps the ready tasks in the order of their start, so that a program may wake them in the order of a map.
func (t *task) wake() {
	k := len(ready)
	for k > 0 && ready[k-1].id > t.id {
		k--
	}
	ready = slices.Insert(ready, k, t)
}

func (t *task) run() {
	switch p := t.process; {
	case p.Paused():
		p.After(0, t.wake)
	case p.StepTime > 0 || p.stepping:
		if p.runnable = append(p.runnable, t); !p.stepping {
			p.stepping = true
			p.After(p.StepTime, p.runNext)
		}
	case p.Lateness > 0 && random.IntN(4) == 0:
		p.After(N(p.Lateness), t.resume)
	default:
		t.resume()
	}
}

func (p *Process) runNext() {
	t := p.runnable[0]
	p.runnable = p.runnable[1:]
	if p.stepping = len(p.runnable) > 0; p.stepping {
		p.After(p.StepTime, p.runNext)
	}
	t.resume()
}

func (t *task) resume() {
	if t.coroutine == nil {
		t.coroutine = takeCoroutine()
	}
	current, running = t.process, t
	t.next()
	running = nil
}

// killed is the panic that unwinds a goroutine of a dead process.
type killed struct{}

func (t *task) live() {
	p := t.process
	defer func() {
		k := slices.Index(p.tasks, t)
		p.tasks = slices.Delete(p.tasks, k, k+1)
		if cause := recover(); cause != nil && !p.dead {
			p.Panicked(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	if !p.dead {
		t.do()
	}
}

// coroutine runs one task after another, which spares each the growing of a stack.
type coroutine struct {
	next  func() (struct{}, bool)
	yield func(struct{}) bool
}

var idle []*coroutine

func takeCoroutine() *coroutine {
	if last := len(idle) - 1; last >= 0 {
		c := idle[last]
		idle = idle[:last]
		return c
	}
	c := new(coroutine)
	c.next, _ = iter.Pull(func(yield func(struct{}) bool) {
		for c.yield = yield; ; yield(struct{}{}) {
			running.live()
			idle = append(idle, c)
		}
	})
	return c
}
