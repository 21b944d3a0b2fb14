//go:build crashpoints

package crashpoint

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	armed, times, _ = strings.Cut(os.Getenv(Variable), ":")
	reached         atomic.Int64
)

// Reach marks a crash point. If it is the armed one, the process dies as by kill -9.
func Reach(name string) {
	if name != armed {
		return
	}
	if times == "pause" {
		runtime.LockOSThread() // A signal to this very thread stops it before the call returns.
		defer runtime.UnlockOSThread()
		fmt.Fprintln(os.Stderr, "pause point reached:", name)
		_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
		return
	}
	if n, _ := strconv.ParseInt(times, 10, 64); reached.Add(1) < n {
		return
	}
	fmt.Fprintln(os.Stderr, "crash point reached:", name)
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {} // Delivery is not instant, and the next step must not run.
}

var flipped, flips, _ = strings.Cut(os.Getenv(FlipVariable), ":")

// Flip marks a place where a fault in memory could spoil some bytes. If it is the armed one, it flips a bit of them.
func Flip(name string, bytes []byte) {
	if name != flipped {
		return
	}
	if n, _ := strconv.ParseInt(flips, 10, 64); flipsDone.Add(1) <= n || n == 0 {
		bytes[0] ^= 1
	}
}

var flipsDone atomic.Int64

var stallFile = os.Getenv(StallVariable)

// Stall marks a write that a slow disk could hold up. It waits for as long as the file of [StallVariable] exists.
func Stall() {
	for stallFile != "" {
		if _, err := os.Stat(stallFile); err != nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
