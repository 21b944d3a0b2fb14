package pushcost

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// burn uses that much CPU, however busy the machine is.
func burn(cpu time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // Linux has this clock.
		return time.Duration(now.Nano())
	}
	for until := used() + cpu; used() < until; {
		continue
	}
}

func TestOnlyAPushAndItsGoroutinesAreCounted(t *testing.T) {
	const pushing, other = 300 * time.Millisecond, 900 * time.Millisecond
	byStart, err := measure(func() {
		var sending sync.WaitGroup
		Count(t.Context(), func() { sending.Go(func() { burn(pushing) }) })
		burn(other)
		sending.Wait()
	})
	var got time.Duration
	for _, cpu := range byStart {
		got += cpu
	}
	if err != nil || got == 0 || got >= other {
		t.Errorf("counted %v (%v), where the push took %v, and other work %v", got, err, pushing, other)
	}
}
