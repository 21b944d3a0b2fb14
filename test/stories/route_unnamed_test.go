package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

func TestRoute_AChainsOwnAgeHoldsUpNoCheckThatNamesNoChain(t *testing.T) {
	if known.Bug(t, "unnamed-destination", `the check is retry too-young`) {
		return
	}
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	must(t, v.sequencerOf(n.B).SetRoute(t.Context(), ageOf(nil, n.B, 3600)))
	v.answers(delivery(a1, n.B), "retry too-young")
	if answer := v.ask(checkOf(a1.Message(0), api.CrossUnsafe)); answer != "valid cross-unsafe" {
		t.Errorf("the check is %s", answer)
	}
}
