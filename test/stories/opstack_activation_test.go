package stories

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// The OP Stack counts no log of the activation block, the first at or after the activation time, as a message.
func TestOPStack_ALogOfTheActivationBlockIsNoMessage(t *testing.T) {
	open := known.Table{
		"at_the_block":   {Bug: "activation-block", Failure: `says valid`},
		"between_blocks": {Bug: "activation-block", Failure: `says valid`},
	}
	activations := map[string]uint64{"at the block": 2, "between blocks": 1, "control": 4}
	eachCase(t, slices.Sorted(maps.Keys(activations)), func(t *testing.T, when string) {
		if open.Bug(t) {
			return
		}
		n, v := alone(t, func(v *node) { v.follows(v.A).Activation = genesisTime + activations[when] })
		a1 := n.A.Move(n.A.Head().ChildAt(genesisTime+2, hello))
		v.shows("cross-unsafe", a1)
		if got := v.decides(checkOf(a1.Message(0), api.LocalUnsafe)); strings.HasPrefix(got, "valid") {
			t.Errorf("it says %s", got)
		}
	})
}

func TestOPStack_NoMessageExecutesBeforeItsChainsActivation(t *testing.T) {
	if known.Bug(t, "activation-block", `says valid`) {
		return
	}
	n, v := alone(t, func(v *node) { v.follows(v.B).Activation = genesisTime + expiryWindow })
	check := checkOf(n.A.Add(hello).Message(0), api.CrossUnsafe)
	check.Executing.ChainID = n.B.ID
	if got := v.decides(check); strings.HasPrefix(got, "valid") {
		t.Errorf("it says %s", got)
	}
}

// decides returns the first answer that is not retry.
func (v *node) decides(check api.Check) (answer string) {
	v.t.Helper()
	waitFor(v.t, "an answer", func() bool {
		answer = v.ask(check)
		return !strings.HasPrefix(answer, "retry")
	})
	return answer
}
