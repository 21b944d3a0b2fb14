package stories

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// waitsForSettlement demands that a doomed block neither falls nor stays valid while settlement is unread.
func (v *node) waitsForSettlement(b *block) {
	v.t.Helper()
	v.neverShows(10*time.Second, "invalid", b)
	v.neverSays(time.Second, "valid", b.Message(0), api.LocalUnsafe)
}

// invalidatesOnceSettlementIsBack demands the same. It then heals some nodes of settlement, by default the validator's own,
// and demands the notice in time.
func (v *node) invalidatesOnceSettlementIsBack(b *block, nodes ...*chaintest.Endpoint) {
	v.t.Helper()
	v.waitsForSettlement(b)
	if len(nodes) == 0 {
		nodes = append(nodes, v.endpoints[v.S])
	}
	for _, e := range nodes {
		e.Heal()
		e.Lag(nil)
	}
	back := time.Now()
	if v.shows("invalid", b); time.Since(back) > 10*time.Second {
		v.t.Errorf("LATE: %v is invalid %v after settlement came back", b, time.Since(back))
	}
}
