// Package bulk runs the heavy work of digesting where it cannot delay a check.
//
// All chains publish at the same instant, so digesting comes in bursts that would
// fill every core. Go's scheduler hardly looks at the network while all its processors
// are busy, but the kernel's runs a woken thread at once. So bulk work gets one thread
// fewer than there are cores, and each brings an extra Go processor with it.
package bulk

import (
	"runtime"
	"sync"
)

var (
	cores = runtime.GOMAXPROCS(0)
	jobs  = make(chan func())
	start = sync.OnceFunc(func() {
		workers := max(1, cores-1)
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + workers)
		for range workers {
			go work()
		}
	})
)

func work() {
	runtime.LockOSThread()
	giveWay()
	for job := range jobs {
		job()
	}
}

// Go runs job once a worker is free, and counts it in done. Callers are served in
// order, so with jobs of a few milliseconds a small block never waits for all of a
// large one. A job must not wait for anything.
func Go(done *sync.WaitGroup, job func()) { giveToWorker(done, job) }

func giveToWorker(done *sync.WaitGroup, job func()) {
	start()
	done.Add(1)
	jobs <- func() {
		defer done.Done()
		job()
	}
}
