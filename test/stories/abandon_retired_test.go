package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

func TestAbandon_ARetiredChainsNewLogsAreNeverValid(t *testing.T) {
	n, v := alone(t)
	old := n.finalize(1, hello)[0]
	v.shows("finalized", old)
	succeeds(t, "the retirement", func() error { return v.retireByForce(n.A) })
	v.neverSays(15*time.Second, "valid", n.finalize(1, hello)[0].Message(0), api.LocalUnsafe)
	v.says(old.Message(0), "valid finalized")
}

func TestAbandon_ARetiredChainsBatchStillCountsIfSettlementMovesIt(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	batch := n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	succeeds(t, "the retirement", func() error { return v.retireByForce(n.A) })
	a2 := n.A.Add(hello)
	n.S.Finalize(n.S.Move(batch.Parent.Child(post(a1, a2), post(b1))))
	v.shows("finalized", b1)
	v.neverSays(2*time.Second, "valid", a2.Message(0), api.LocalUnsafe)
}
