package stories

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// A is abandoned in the backup, and came back. Its node is down again across the restore, which is no cause to undo its consumer.
func TestARestoreDoesNotUpholdTheAbandonOfAChainThatCameBack(t *testing.T) {
	n, v := alone(t)
	v.abandonsDead(n.A, v)
	restore := v.backUp()
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", n.A.Add(hello))
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { return "" })
	restore()
	v.status()
	if err := v.admin.ConfirmChains(t.Context(), votersStopped); err == nil || !strings.Contains(err.Error(), "belay chains readmit") {
		t.Fatalf("confirming the chains with A abandoned gives %v", err)
	}
	must(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}))
	must(t, v.admin.ConfirmChains(t.Context(), votersStopped))
	v.shows("needs source A2", b1)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
}
