package sleep

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAlignedSleepsEndOnATickAndAreNeverLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 100 {
			time.Sleep(7 * time.Millisecond)
			for _, d := range []time.Duration{-tick, 0, time.Millisecond, tick, 5 * tick} {
				got := Aligned(d)
				onTick := time.Now().Add(got).UnixNano()%int64(tick) == 0
				if got > d || got < min(d, d/4) || (d > tick && !onTick) {
					t.Fatalf("at %v, %v becomes %v", time.Now(), d, got)
				}
			}
		}
	})
}
