package engine

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASteadilySlowNodeIsNotTakenForAPause(t *testing.T) {
	for takes, wantLooks := range map[time.Duration]int{lookLasts / 2: 1, lookLasts + 1: 2, slowLookLasts: looks} {
		synctest.Test(t, func(t *testing.T) {
			made := 0
			err := Freshly(func() error { made++; time.Sleep(takes); return nil })
			if made != wantLooks || (err == nil) != (takes < slowLookLasts) {
				t.Errorf("%d looks of %v each gave %v", made, takes, err)
			}
		})
	}
}
