//go:build crashpoints

package crashpoint

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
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
	if n, _ := strconv.ParseInt(times, 10, 64); reached.Add(1) < n {
		return
	}
	fmt.Fprintln(os.Stderr, "crash point reached:", name)
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {} // Delivery is not instant, and the next step must not run.
}
