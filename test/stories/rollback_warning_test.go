package stories

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// warns waits until a chain's gate warns of some blocks, such as "[A1 B1]".
func (v *node) warns(c *chain, want string, sources ...*chain) {
	v.t.Helper()
	params := []any{c.ID}
	for _, source := range sources {
		params = append(params, []any{source.ID})
	}
	eventually(v.t, "the doubt", want, func() string {
		var gate api.Gate
		if err := v.client.Call(v.t.Context(), &gate, "belay_gate", params...); err != nil {
			return err.Error()
		}
		var names []string
		for _, b := range gate.Doubt {
			names = append(names, v.chain(b.ChainID).NameOf(b.Block))
		}
		return fmt.Sprint(names)
	})
}

func TestRollback_SequencersAreWarnedAndTheNewBranchIsReadWhileTheNoticeWaits(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.warns(n.B, "[]")
	saysSlowDown(v.endpoints[n.S])
	count(v.endpoints[n.A], chaintest.Receipts)
	rivals := extend(a1.Parent, 2)
	n.A.Move(rivals[1])
	v.warns(n.B, "[A1 B1]")
	v.warns(n.B, "[B1]", n.C)
	v.warns(n.C, "[A1]", n.A)
	v.meetsFault(n.A, int64(len(rivals)))
	v.told()

	v.endpoints[n.S].Heal()
	v.told("rollback A1: A0 B0")
	v.warns(n.B, "[]")
	v.shows("cross-unsafe", rivals...)
}
