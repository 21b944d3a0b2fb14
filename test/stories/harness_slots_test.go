//go:build timed || floods

package stories

import "time"

// awaitWholeSecond returns just after one. Timestamps are whole seconds, and a notice may wait for one. So with blocks
// at any other moment, it would be late or not by chance.
func awaitWholeSecond() {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 50*time.Millisecond)))
}

// settlesInSlots has settlement build at a pace of whole seconds, and never in between. Where its blocks share a timestamp,
// every notice waits up to 2 s for one that is dated late enough.
func settlesInSlots(pace time.Duration) func(*node) {
	return func(v *node) {
		settlesEvery(pace)(v)
		awaitWholeSecond()
		v.every(pace, func() { v.S.Add() })
	}
}
