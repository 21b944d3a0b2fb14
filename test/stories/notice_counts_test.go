package stories

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// fallsUnread has B1 and B2 each consume a log of A1. They fall with it while B2's receipts are still on their way.
func fallsUnread(t *testing.T) (a, b api.Fall) {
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
	if a, b = notices[0].Chains[0], notices[0].Chains[1]; *b.LastReplaced != b2.Block {
		t.Fatalf("the notice ends at %s", n.B.NameOf(*b.LastReplaced))
	}
	return a, b
}

func TestNoticeCountsTheMessagesOfEveryBlockThatWasRead(t *testing.T) {
	n, v := alone(t)
	a1, _ := n.pair()
	v.shows("cross-unsafe", n.B.Add(consume(a1.Message(0))))
	replace(a1)
	v.told("rollback A1: A0 B0")
	notices, err := v.client.Notices(t.Context(), 0)
	must(t, err)
	if b := notices[0].Chains[1]; b.MessagesLost != 2 || b.BlocksUncounted != 0 {
		t.Errorf("B1 to B2 consumed 2 messages; it counts %d, and leaves out %d blocks", b.MessagesLost, b.BlocksUncounted)
	}
}

// A1 consumed nothing, and that is known. What B2 consumed is not.
func TestNoticeSaysHowManyBlocksItsCountLeavesOut(t *testing.T) {
	a, b := fallsUnread(t)
	if a.MessagesLost != 0 || a.BlocksUncounted != 0 || b.MessagesLost != 1 || b.BlocksUncounted != 1 {
		t.Errorf("of A it counts %d messages and leaves out %d blocks, and of B %d and %d", a.MessagesLost, a.BlocksUncounted, b.MessagesLost, b.BlocksUncounted)
	}
}
