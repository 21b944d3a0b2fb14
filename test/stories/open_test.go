package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// finalWithItsSourcesRival demands a standing of B1, which is cross-unsafe in a backup. Its source is then replaced by one
// with the same log, and both batches are final by the time that the restore is confirmed.
func finalWithItsSourcesRival(t *testing.T, want string, options ...func(*node)) {
	n, v := alone(t, options...)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.backUp()()
	rival := n.A.Move(a1.Parent.Child(hello))
	n.S.Finalize(n.S.Add(post(rival), post(b1)))
	v.confirm()
	v.shows("finalized", rival)
	var got string
	waitFor(t, "B1 to be judged", func() bool { got = v.standing(b1); return got == "invalid" || got == "finalized" })
	if got != want {
		t.Errorf("B1 is %s, and not %s", got, want)
	}
}

// The archive shows that no other restore came between.
func TestAConsumerInTheBackupFallsThoughItIsFinalWithItsSourcesRival(t *testing.T) {
	finalWithItsSourcesRival(t, "invalid", withStore)
}

// Had another restore finalized B1 meanwhile, as in TestASecondRestoreUndoesNothingThatTheFirstFinalized,
// the backup and the chains would be just the same.
func TestWithNoArchiveAConsumerInTheBackupStandsIfItIsFinalWithItsSourcesRival(t *testing.T) {
	finalWithItsSourcesRival(t, "finalized")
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
