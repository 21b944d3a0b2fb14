// Package fatal keeps a panic from being recovered where that would leave shared state half changed.
package fatal

import (
	"fmt"
	"math"
	"runtime/debug"
	"time"
)

// OnPanic, when deferred, makes a panic end the process, though a caller would recover from it, as servers
// of requests do. Defer it after any unlock: the lock then stays held, and nobody sees what was left.
func OnPanic() {
	if cause := recover(); cause != nil {
		report := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(report) }()
		time.Sleep(math.MaxInt64)
	}
}
