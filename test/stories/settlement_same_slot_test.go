package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// replacesItsHead has settlement replace its head by a block that posts A1, which its node shows 7 s late.
// Meanwhile A leaves A1. The rival is from the head's own slot, or from the next.
func replacesItsHead(t *testing.T, inSameSlot bool) {
	const slot, late = 12 * time.Second, 7 * time.Second
	n := longAgo(t, 60)
	voters := n.found(3)
	for _, v := range voters {
		settlesEvery(slot)(v)
	}
	a1, b1 := n.pair()
	start(voters...)
	v := voters[0]
	var head *block
	for range 3 {
		time.Sleep(slot)
		head = n.S.Move(n.S.Head().ChildAt(uint64(time.Now().Unix())))
	}
	v.shows("cross-unsafe", b1)

	for _, v := range voters {
		v.endpoints[n.S].Lag(head)
	}
	rivalTime := head.Time
	if !inSameSlot {
		time.Sleep(slot)
		rivalTime = uint64(time.Now().Unix())
	}
	rival := n.S.Move(head.Parent.ChildAt(rivalTime, post(a1)))
	replaceBranch(a1)
	v.outlasts(late, b1)
	for _, v := range voters {
		v.endpoints[n.S].Lag(nil)
	}
	n.S.Move(rival.ChildAt(uint64(time.Now().Unix())))
	n.A.Move(a1)
	n.keepProducing(n.S, time.Second)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
}

func TestSettlement_ABatchInARivalOfTheNextSlotIsAwaited(t *testing.T) { replacesItsHead(t, false) }

func TestSettlement_ABatchInARivalOfTheSameSlotIsAwaited(t *testing.T) {
	if known.Bug(t, "same-slot-rival", `sound B1 is invalid for ever`) {
		return
	}
	replacesItsHead(t, true)
}
