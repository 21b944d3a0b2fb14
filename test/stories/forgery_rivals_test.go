package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// A replaces A1 twice a second, at some moment of settlement's slot. At the worst, each rival has been left a few
// milliseconds after it is agreed.
func TestForgery_NoRivalNeedStandForLong(t *testing.T) {
	for phase := 10 * time.Millisecond; phase < chaintest.FillPace; phase += 40 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			delay(v.endpoints[n.A], chaintest.Receipts, 300*time.Millisecond)
			for last := n.S.Head(); n.S.Head() == last; {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(phase)
			replace(a1)
			v.every(chaintest.FillPace, func() { replace(a1) })
			began := time.Now()
			if v.shows("invalid", n.B.Add(consume(forged(a1.Message(0))))); time.Since(began) > 10*time.Second {
				t.Errorf("the forgery fell after %v", time.Since(began))
			}
		})
	}
}
