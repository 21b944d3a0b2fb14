package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"

	"golang.org/x/sys/unix"
)

// With BELAY_DOOR=idle, a reader serves the public from its voter's cores, and the kernel does the rationing: the
// process runs only while nothing else would, and dies rather than take too much memory. This is a trial.
func init() {
	const memoryBytes = 2 << 30
	if os.Getenv("BELAY_DOOR") != "idle" {
		return
	}
	debug.SetMemoryLimit(memoryBytes / 2)
	// A policy is one thread's, so the program starts again, and all its threads inherit it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if now, err := unix.SchedGetAttr(0, 0); err == nil && now.Policy == unix.SCHED_IDLE {
		return
	}
	err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	if err == nil {
		err = unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryBytes, Max: memoryBytes})
	}
	if err == nil {
		err = syscall.Exec("/proc/self/exe", os.Args, os.Environ()) //nolint:gosec // It is this program.
	}
	panic(err)
}
