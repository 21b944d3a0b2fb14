//go:build crashpoints

package stories

import "testing"

func TestNotice_ACrashMidCascadeLosesAndRepeatsNoNotice(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(crashAt("mid-cascade"))
	a1, b1 := n.pair()
	c1 := n.C.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", c1)
	replace(a1)
	v.crashes()

	// The source returns meanwhile, so only the agreed log can tell of the rollback.
	n.A.Move(a1.Child())
	v.start().says(c1.Message(0), "invalid invalid-block")
	v.shows("cross-unsafe", a1)
	v.told("rollback A1: A0 B0 C0")
}

// The rollback is agreed, and nobody has been told. Its source returns before the validator does.
func TestNoticeThatACrashLeftUnsealedIsJudgedAgain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(crashAt("before-seal"))
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.crashes()

	a2 := n.A.Move(a1.Child())
	v.start().shows("cross-unsafe", a2, b1)
	v.told()
	replaceBranch(a1)
	v.told("rollback A1: A0 B0")
}

func TestNoticeIsToldThoughTheLeaderDiesBeforeItsSeal(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	voters[0].launch(crashAt("before-seal")) // It founds the cluster, and so leads it.
	start(voters[1:]...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	replace(a1)
	voters[0].crashes()
	for _, v := range voters[1:] {
		v.told("rollback A1: A0 B0")
	}
}
