package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// A's rollback comes while the cluster is down, and the same log reappears. B1 had been reported cross-unsafe, so it is to fall all the same.
func TestAConsumerInTheBackupFallsThoughItsLogHasReappeared(t *testing.T) {
	if known.Bug(t, "B13-restore", `B1 is cross-unsafe, and not invalid`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	rival := n.A.Move(a1.Parent.Child(hello))
	v.confirm()
	v.shows("cross-unsafe", rival)
	var got string
	waitFor(t, "B1 to be judged", func() bool { got = v.standing(b1); return got == "invalid" || got == "cross-unsafe" })
	if got != "invalid" {
		t.Errorf("B1 is %s, and not invalid", got)
	}
}

// The sequencer's node comes back one block lower, and dies. The chain has dropped nothing, and is idle.
func TestALowNodeThatDiesCausesNoRetryBesideTwoHealthyReplicas(t *testing.T) {
	if known.Bug(t, "C14", `with two healthy replicas, it says retry`) {
		return
	}
	n, v, nodes := replicated(t)
	a := grow(n.A, 2)
	v.says(a[1].Message(0), "valid cross-unsafe")
	v.hears(n.A)
	nodes[0].Lag(a[0])
	v.hears(n.A)
	nodes[0].Hold(chaintest.Everything)
	time.Sleep(dipLasts + time.Second)
	var got string
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(lookPace) {
		if got = v.ask(checkOf(a[1].Message(0), api.LocalUnsafe)); got == "valid cross-unsafe" {
			return
		}
	}
	t.Errorf("with two healthy replicas, it says %s", got)
}
