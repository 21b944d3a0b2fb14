package stories

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// The lost log finalized A1 and its consumer. A is retired again while its node is down, and the node then returns.
func TestRestore_ARetiredDerivedChainIsReadUntilItIsAsFinalAsItWas(t *testing.T) {
	n, v, _ := withOpNode(t, chainA)
	backup := filepath.Join(t.TempDir(), "backup")
	v.saveBackup(backup)
	a1, b1 := n.pair()
	n.S.Finalize(n.derive(a1))
	n.A.Finalize(a1)
	n.S.Add(post(b1))
	n.keepFinalizing()
	v.shows("finalized", a1, b1)

	v.restoreAndRetireA(backup)
	v.endpoints[n.A].Heal()
	stop := n.A.KeepFilling(t)
	v.neverShowsLess(a1, b1)
	stop()
	v.says(a1.Message(0), "valid finalized")
	if !v.status().Chains[0].Retired {
		t.Error("the retirement has ended")
	}
	later := n.A.Add(hello)
	n.derive(later)
	v.neverSays(2*time.Second, "valid", later.Message(0), api.LocalUnsafe)
}

// The backup has A1. The lost log finalized its rival, whose batch waits for a header while A's node is down.
func TestRestore_ARetirementHaltsNoLogThatWasFinalized(t *testing.T) {
	n, v := alone(t)
	a1, backup := n.A.Add(hello), filepath.Join(t.TempDir(), "backup")
	v.shows("cross-unsafe", a1)
	v.saveBackup(backup)
	rival := n.A.Move(a1.Parent.Child(emit("other")))
	v.shows("cross-unsafe", rival)
	n.S.Add(post(rival))
	n.keepFinalizing()
	v.shows("finalized", rival)

	v.restoreWithoutA(backup)
	v.resume(api.ResumeRequest{Halt: v.status().Halt.Number})
	v.shows("cross-unsafe", n.C.Add(hello))
	refusal := v.retireByForce(n.A)
	v.endpoints[n.A].Heal()
	if v.shows("finalized", rival); refusal != nil {
		succeeds(t, "the retirement", func() error { return v.retireByForce(n.A) })
	}
	v.says(rival.Message(0), "valid finalized")
}
