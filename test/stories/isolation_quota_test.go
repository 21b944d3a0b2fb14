package stories

import (
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// B forges the same log of A again after each notice. A's provider may count every call.
func TestIsolation_AChainsForgeriesDoNotEachCostItsSourceAReading(t *testing.T) {
	if known.Bug(t, "forgeries-flood-a-node", `served one block \d+ times`) {
		return
	}
	const rounds = 8
	n, v := alone(t)
	source := n.finalize(1, hello)[0]
	v.says(source.Message(0), "valid finalized")
	count(v.endpoints[n.A], chaintest.Receipts)
	base := n.B.Head()
	for range rounds {
		forger := base.Child(consume(forged(source.Message(0))))
		n.B.Move(forger)
		v.shows("invalid", forger)
	}
	if readings := v.endpoints[n.A].Faulted(); readings >= rounds {
		t.Errorf("for %d forgeries, A's node served one block %d times", rounds, readings)
	}
}
