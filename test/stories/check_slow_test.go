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

// Settlement makes a block just then. The limit is ten times the promised one, so that no busy machine passes for the bug.
func TestCheckOfAForgeryIsQuickJustAfterASpareNodeDies(t *testing.T) {
	needsRealProcesses("the time that a check takes")
	if known.Bug(t, "E5", `SLOW: just after a node died`) {
		return
	}
	n, v, nodes := replicated(t)
	forgery := forged(n.A.Add(hello).Message(0))
	for range 10 {
		v.sees(n.A, "healthy healthy healthy")
		v.says(forgery, "invalid no-such-log")
		nodes[2].Hold(chaintest.Everything)
		n.S.Add()
		if took := v.takes(forgery, "invalid no-such-log"); took > 10*checkTime {
			t.Fatalf("SLOW: just after a node died, the check took %v", took)
		}
		nodes[2].Heal()
	}
}
