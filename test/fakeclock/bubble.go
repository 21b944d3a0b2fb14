package fakeclock

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test] on one processor, for a test that is not parallel. The race detector crashes if two threads
// fire a bubble's timers at once: see https://go.dev/issue/78156.
func Test(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
