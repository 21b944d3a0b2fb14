package stories

import "testing"

func TestDisk_ACleanRestartBesideADeadVoterIsServedAgain(t *testing.T) {
	n, voters := threeVoters(t)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	voters[0].kill()
	n.A.Move(a1.Parent.Child())
	for _, v := range voters[1:] { // One of them leads.
		v.told("rollback A1: A0 B0")
		v.stop()
		v.start().told("rollback A1: A0 B0")
	}
	voters[1].halt("with two voters")
}
