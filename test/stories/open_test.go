package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// Both batches are final by the time of the restore. Had another restore finalized B1 meanwhile, as in
// TestASecondRestoreUndoesNothingThatTheFirstFinalized, the backup and the chains would be just the same.
func TestAConsumerInTheBackupFallsThoughItIsFinalWithItsSourcesRival(t *testing.T) {
	if known.Bug(t, "B13-restore", `B1 is finalized, and not invalid`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	rival := n.A.Move(a1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(rival), post(b1)))
	v.confirm()
	v.shows("finalized", rival)
	var got string
	waitFor(t, "B1 to be judged", func() bool { got = v.standing(b1); return got == "invalid" || got == "finalized" })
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
