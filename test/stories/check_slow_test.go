package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// checkTime is what the promise allows for all but one check in a hundred.
const checkTime = 50 * time.Millisecond

// takes returns how long the validator takes to give an answer.
func (v *node) takes(m message.Message, want string) time.Duration {
	v.t.Helper()
	began := time.Now()
	v.answers(checkOf(m, api.LocalUnsafe), want)
	return time.Since(began)
}

func TestCheckIsQuickThoughTheVotersAreFarApart(t *testing.T) {
	needsRealProcesses("the time that a check takes")
	if known.Bug(t, "E5", `SLOW: the quickest of 20 checks took`) {
		return
	}
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	source, _ := n.startWithPair(voters...)
	between.slow(checkTime, voters[0], voters[1:]...)

	quickest := patience
	for range 20 {
		quickest = min(quickest, voters[0].takes(source.Message(0), "valid cross-unsafe"))
	}
	if quickest > checkTime {
		t.Errorf("SLOW: the quickest of 20 checks took %v", quickest)
	}
}

// Settlement makes a block just as the node stops answering, so the check must wait for that block to be agreed.
// It is timed on the fake clock, where only waits count.
func TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies(t *testing.T) {
	for _, whose := range []string{"chain", "settlement"} {
		t.Run(whose, func(t *testing.T) {
			var ofSettlement []*chaintest.Endpoint
			n, v, nodes := replicated(t, func(v *node) { ofSettlement = v.threeNodes(v.S, v) })
			if whose == "settlement" {
				nodes = ofSettlement
			}
			forgery := forged(n.A.Add(hello).Message(0))
			for round := range 12 {
				if round == 6 {
					v.client = v.sequencerOf(n.B) // A key's checks ask the nodes in another order.
				}
				v.sees(n.A, "healthy healthy healthy")
				v.sees(n.S, "healthy healthy healthy")
				v.says(forgery, "invalid no-such-log")
				spare := nodes[1+round%2]
				spare.Hold(chaintest.Everything)
				n.S.Add()
				if took := v.takes(forgery, "invalid no-such-log"); took > 2*checkTime {
					t.Fatalf("just after a node died, the check took %v", took)
				}
				spare.Heal()
				polls := spare.Polls()
				waitFor(t, "the node's return", func() bool { return spare.Polls() >= polls+2 })
			}
		})
	}
}
