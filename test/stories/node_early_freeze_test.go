package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A's last block comes late in a gap between two polls. Its node is frozen only 8 s after that.
func TestNode_AForgeryIsInvalidUntilItsNodeHasFrozen(t *testing.T) {
	if known.Bug(t, "early-freeze", `the forgery gets retry`) {
		return
	}
	n, v := alone(t, func(v *node) { v.follows(v.A).BlockTime = 2 * time.Second })
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.A].Hold(chaintest.Everything)
	time.Sleep(600 * time.Millisecond)
	n.A.Add()
	v.endpoints[n.A].Heal()
	time.Sleep(7800 * time.Millisecond)
	if answer := v.ask(checkOf(forged(a1.Message(0)), api.LocalUnsafe)); answer != "invalid no-such-log" {
		t.Errorf("the forgery gets %s", answer)
	}
}
