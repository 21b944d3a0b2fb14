package admit

import (
	"sync/atomic"
	"time"
)

// Lately returns a [Size.Yields] that goes on reporting a condition for some time after it was last seen to hold.
func Lately(holds func() bool, lasts time.Duration) func() bool {
	began := time.Now()
	var until atomic.Int64 // since began
	return func() bool {
		now := time.Since(began)
		if holds() {
			until.Store(int64(now + lasts))
		}
		return now < time.Duration(until.Load())
	}
}
