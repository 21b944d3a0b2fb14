// Package heap readies Go's heap for a process of a heavy run. A virtual machine takes microseconds over each page that
// it has not used before, and Go would take new pages in every burst, and give them back after it.
package heap

import (
	"context"
	"fmt"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/internal/base/hugepage"
	"github.com/meridian-network/belay/meridian/internal/sleep"
)

const (
	// leastBytes is the smallest heap that is worth touching.
	leastBytes = 512 << 20
	// machineShare bounds the heap that one process touches, and its memory outside that, as a share of the machine's memory.
	machineShare = 1.0 / 16
	// goMinimumBytes is the least that GOGC is a percentage of.
	goMinimumBytes = 4 << 20
	watchEvery     = 100 * time.Millisecond
)

// Reserve touches so much of the heap before a run starts, and keeps it. Until ctx ends, the collector then runs only
// when that is full, or when it would with GOGC at garbagePercent, if that is later. The heap may grow to four times as
// much on huge pages. A process that starts late, as after a kill, touches nothing.
func Reserve(ctx context.Context, bytes int64, garbagePercent int, start time.Time) {
	debug.SetGCPercent(garbagePercent)
	hugepage.ForHeap(4 * bytes)
	bytes = min(bytes, mostBytes())
	if bytes < leastBytes || time.Now().After(start) {
		return
	}
	debug.SetGCPercent(-1)
	touch(bytes)
	// The next allocation starts a collection. One that was forced now would have Go give the pages back.
	go keepGoalAt(ctx, bytes, garbagePercent)
}

// keepGoalAt sets GOGC after each collection, so that the next one ends when the heap has so many bytes, or later.
// A memory limit would do that too. But near it, every goroutine that allocates must first give pages back.
func keepGoalAt(ctx context.Context, bytes int64, leastPercent int) {
	for last, alive := 0, true; alive; alive = sleep.For(ctx, watchEvery) {
		if percent := max(leastPercent, percentFor(bytes)); percent != last {
			debug.SetGCPercent(percent) // It stops the world.
			last = percent
		}
	}
	debug.SetGCPercent(leastPercent)
}

// percentFor returns the GOGC that gives the heap a goal of so many bytes, until the next collection.
func percentFor(bytes int64) int {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	live, roots := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()+samples[2].Value.Uint64())
	return int(100 * (bytes - live) / max(live+roots, goMinimumBytes))
}

// Outside returns memory that the collector does not count, and that is never given back. Only what is written to takes
// any of the machine's.
func Outside() ([]byte, error) {
	room, err := unix.Mmap(-1, 0, int(mostBytes()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map memory: %w", err)
	}
	_ = unix.Madvise(room, unix.MADV_HUGEPAGE) // Small pages are only slower.
	return room, nil
}

func mostBytes() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // It fails only for a bad address.
	return int64(float64(machine.Totalram) * float64(machine.Unit) * machineShare)
}

func touch(bytes int64) {
	var touching sync.WaitGroup
	pieces := hugepage.Untouched(bytes)
	for _, piece := range pieces {
		touching.Go(func() {
			for at := 0; at < len(piece); at += unix.Getpagesize() {
				piece[at] = 1
			}
		})
	}
	touching.Wait()
}
