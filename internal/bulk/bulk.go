// Package bulk runs the heavy work of digesting where it cannot delay a check.
//
// All chains publish at the same instant, so digesting comes in bursts that would
// fill every core. Go's scheduler has no priorities, and hardly looks at the network
// while all its processors are busy. The kernel's has. So bulk work runs on threads
// of its own, at a low priority, and each brings an extra Go processor with it.
package bulk

import (
	"os"
	"runtime"
	"strconv"
	"sync"
)

var (
	jobs = make(chan func())
	// Workers returns how many jobs run at once.
	Workers = sync.OnceValue(start)
)

func start() int {
	cores := runtime.GOMAXPROCS(0)
	workers := max(1, cores-1)
	if n, _ := strconv.Atoi(os.Getenv("X_WORKERS")); n > 0 {
		workers = n
	}
	if os.Getenv("X_NOEXTRA") == "" {
		runtime.GOMAXPROCS(cores + workers)
	}
	for range workers {
		go func() {
			runtime.LockOSThread()
			lowerPriority()
			for job := range jobs {
				job()
			}
		}()
	}
	return workers
}

// Go runs job once a worker is free, and counts it in done. Callers are served in
// order, so with jobs of a few milliseconds a small block never waits for all of a
// large one. A job must not wait for anything.
func Go(done *sync.WaitGroup, job func()) {
	Workers()
	done.Add(1)
	jobs <- func() {
		defer done.Done()
		job()
	}
}

// Do is [Go], and waits for the job.
func Do(job func()) {
	var done sync.WaitGroup
	Go(&done, job)
	done.Wait()
}
