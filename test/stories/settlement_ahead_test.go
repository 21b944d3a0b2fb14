package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// Settlement finalizes at once, and its node's finalized tag is always a block above its latest.
func TestSettlement_FinalityThatIsAheadOfTheHeadCounts(t *testing.T) {
	if known.Bug(t, "finality-ahead", `A1 is cross-safe`) {
		return
	}
	n, v := alone(t)
	e, a1 := v.endpoints[n.S], n.A.Add(hello)
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	next := n.S.Head().Child()
	n.every(time.Second, func() {
		head := next
		next = head.Child()
		e.CallFinal(next)
		time.Sleep(time.Second)
		n.S.Move(head)
	})
	inTime(t, "its batch is final", func() (string, bool) {
		got := v.standing(a1)
		return "A1 is " + got, got == "finalized"
	})
}
