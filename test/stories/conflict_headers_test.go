package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// Two voters hear A, and not settlement. The third hears settlement, and not A. It is 600 ms from them.
func TestConflictIsReportedThoughTheVoterThatHearsSettlementIsFarAway(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	a1, b1 := n.startWithPair(voters...)
	voters = leaderFirst(voters)
	between.slow(600*time.Millisecond, voters[2], voters[:2]...)
	refusesAll(voters[0].endpoints[n.S])
	refusesAll(voters[1].endpoints[n.S])
	refusesAll(voters[2].endpoints[n.A])
	waitFor(t, "the third voter to have lost A", voters[2].hadItsChance())
	n.S.Add(post(a1.Parent.Child()))
	voters[0].invalidatesAtAll(b1)
}

func TestConflictIsReportedOnceANodeServesItsHeader(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	rival := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Hold(chaintest.Calls(rival.Hash.Hex()))
	n.S.Add(post(rival))
	v.outlasts(10*time.Second, b1)
	v.withholds(a1.Message(0), b1.Message(0))
	v.explains(api.ProblemUnreadRival, "belay nodes add")
	v.endpoints[n.A].Heal()
	v.told("settlement-conflict A1: A1' B0")
}

// The replies are those of the last story, but A has indeed dropped A2, and the batch has a true rival of A1.
func TestConflictIsReportedThoughItsChainHasRewoundAndBuildsNothing(t *testing.T) {
	if known.Bug(t, "C-dead-rival", `LATE: B1 has not fallen`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1, n.A.Add(hello))
	rival := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Tamper(chaintest.Calls(rival.Hash.Hex()), notFound)
	n.A.Move(a1)
	v.told("rollback A2: A1")
	n.S.Add(post(rival))
	time.Sleep(10 * time.Second)
	late := v.standing(b1) != "invalid"
	v.withholds(a1.Message(0), b1.Message(0))
	v.endpoints[n.A].Heal()
	if v.shows("invalid", b1); late {
		t.Error("LATE: B1 has not fallen until the header was served")
	}
}
