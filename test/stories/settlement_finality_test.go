package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// Settlement finalizes a rival of a final block, and its new branch has yet to grow as high as what was final.
func TestSettlement_AContradictionOfFinalityOnAShorterBranchHalts(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	posting := n.S.Add(post(a1))
	final := grow(n.S, 3)[2]
	n.S.Finalize(final)
	v.says(a1.Message(0), "valid finalized")

	n.S.Finalize(replace(posting))
	for deadline := time.Now().Add(20 * time.Second); v.status().Halt == nil; time.Sleep(lookPace) {
		if time.Now().After(deadline) {
			t.Fatalf("there is no halt, and a log whose batch is gone is %s", v.ask(checkOf(a1.Message(0), api.Finalized)))
		}
	}
}

func TestSettlement_FinalizedHoldsAfterARestartAgainstANodeThatIsBehind(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 3)
	s1 := n.S.Add(post(a[0]))
	n.S.Finalize(n.S.Add(post(a[1])))
	n.S.Add(post(a[2]))
	v.shows("finalized", a[1])
	v.shows("cross-safe", a[2])

	v.kill()
	v.endpoints[n.S].Lag(s1)
	v.start().hears(n.S)
	v.neverShowsLess(a[1])
	v.shows("finalized", a[1])
	v.withholds(a[1].Message(0), a[2].Message(0)) // A node that is behind may hide a takeover.

	v.endpoints[n.S].Lag(nil)
	v.says(a[1].Message(0), "valid finalized")
	v.says(a[2].Message(0), "valid cross-safe")
	v.told()
}

func TestSettlement_AContradictionOfFinalityHalts(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	s1 := n.S.Add(post(a1))
	n.S.Finalize(s1)
	v.says(a1.Message(0), "valid finalized")

	n.S.Move(s1.Parent.Child().Child())
	waitFor(t, "a halt", func() bool { return v.status().Halt != nil })
	halt := v.status().Halt
	if halt.Reason != safety.BrokenFinality {
		t.Errorf("the halt's reason is %q", halt.Reason)
	}
	v.says(a1.Message(0), "retry halted")
	v.shows("finalized", a1)

	// A resume does not last while settlement still disagrees.
	_ = v.admin.Resume(t.Context(), api.ResumeRequest{Halt: halt.Number})
	waitFor(t, "another halt", func() bool { again := v.status().Halt; return again != nil && again.Number > halt.Number })
}

func TestSettlement_MessagesFromBeforeTheAnchorsAreFinal(t *testing.T) {
	n := newNetwork(t)
	old := grow(n.A, 20)[3].Message(0)
	v := n.configure("validator-0").start()
	v.says(old, "valid finalized")
	v.says(forged(old), "invalid no-such-log")

	b1 := n.B.Add(consume(old))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", b1)
	v.shows("invalid", n.C.Add(consume(forged(old))))
}
