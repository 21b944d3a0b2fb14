package stories

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// B1 waits for a block that A has yet to publish, and B's node fails before B1's second reading. Once that has been made,
// B1 waits only for A, and the status must stop advising that it be voided as unreadable.
func TestDiagnosis_ABlockThatHasBeenReadAgainIsNoLongerCalledUnreadable(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.C.Add(hello))
	a1 := n.A.Head().Child(hello)
	var reads atomic.Int64
	v.endpoints[n.B].Tamper(chaintest.Receipts, func(reply string) string {
		if reads.Add(1) > 1 {
			return ""
		}
		return reply
	})
	b1 := n.B.Add(consume(a1.Message(0)))
	isUnreadable := func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool {
			return t.ChainID == n.B.ID && t.Kind == api.TroubleKind(api.ProblemUnreadable)
		})
	}
	waitFor(t, "B1 to be called unreadable", isUnreadable)
	v.endpoints[n.B].Heal()
	waitFor(t, "that to end", func() bool { return !isUnreadable() })
	n.A.Move(a1)
	v.shows("cross-unsafe", b1)
}
