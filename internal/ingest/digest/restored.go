package digest

import (
	"context"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// presentTimeout bounds the wait for a chain or settlement that cannot be followed.
const presentTimeout = 5 * time.Second

// awaitPresent holds digesting back while a cluster that may have been restored from a backup
// catches up with the nodes. The backup's newest blocks may have been rolled back long ago. A block
// that drew on the same log in their replacements would be linked to them, and fall with them,
// though it may have been final. A restored cluster starts halted, so any other need not wait.
func (d *Digester) awaitPresent(ctx context.Context) {
	state := d.Replica.Load().State
	if len(state.HaltsInForce()) == 0 {
		return
	}
	for progressed := time.Now(); time.Since(progressed) < presentTimeout && !d.isPresent(state) && sleep.For(ctx, planPace); {
		before := verdict.AgreedSettlement(state).Revision
		if state = d.Replica.Load().State; state.SettlementBehind() && verdict.AgreedSettlement(state).Revision != before {
			progressed = time.Now()
		}
	}
}

// isPresent reports whether settlement is recorded, and every chain's nodes hold its highest live block.
func (d *Digester) isPresent(state *safety.State) bool {
	w := verdict.Lately(time.Now())
	for i, chain := range d.Chains() {
		if i < len(state.Network().Chains) {
			if agreed := verdict.AgreedChain(state.Chain(i)); !chain.Watcher.Nodes().Stands(agreed.At(agreed.Live), w) {
				return false
			}
		}
	}
	return d.Settlement.Nodes().Recorded(verdict.AgreedSettlement(state), w)
}
