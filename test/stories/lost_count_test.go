package stories

import (
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// B1 and B2 each consume a log of A1. They fall with it while B2's receipts are still on their way.
func TestANoticeCountsTheMessagesOfABlockThatWasNotYetRead(t *testing.T) {
	if known.Bug(t, "D-lost-count", `B1 to B2 consumed 2 messages, and the notice counts 1`) {
		return
	}
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	b2 := n.B.Add(consume(a1.Message(0)))
	v.shows("needs receipts B2", b2)
	replace(a1)
	v.told("rollback A1: A0 B0")
	notices, err := v.client.Notices(t.Context(), 0)
	must(t, err)
	if fall := notices[0].Chains[1]; *fall.LastReplaced != b2.Block || fall.MessagesLost != 2 {
		t.Errorf("B1 to %s consumed 2 messages, and the notice counts %d", n.B.NameOf(*fall.LastReplaced), fall.MessagesLost)
	}
}
