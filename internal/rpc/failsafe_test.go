package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

func TestWhichClocksMayClearANewFailsafe(t *testing.T) {
	set := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct {
		setterAhead, clearerAhead, after time.Duration
		want                             bool
	}{
		"one right clock":            {0, 0, time.Second, true},
		"one fast clock":             {40 * time.Second, 40 * time.Second, time.Second, true},
		"the setter's token was old": {-40 * time.Second, 0, time.Second, true},
		"a faster clock":             {0, 3 * time.Second, time.Second, false},
		"a faster clock, in time":    {0, 40 * time.Second, time.Minute, true},
	} {
		halt := api.Halt{Key: fmt.Sprintf(failsafeKey, set.Add(c.setterAhead).Unix(), "x"), Act: api.Act{At: set}}
		from := &proof{signedAt: set.Add(c.after + c.clearerAhead), arrivedAt: set.Add(c.after)}
		if got := !from.signedAt.Before(earliestClearing(halt, from)); got != c.want {
			t.Errorf("%s: it may clear the failsafe: %t", name, got)
		}
	}
}
