package stories

import (
	"testing"
	"time"
)

// One voter has read A1's batch, and has told the others. Settlement's node is back behind, and A leaves A1. That voter then restarts.
func TestABatchStaysSeenThoughTheVoterThatReadItRestarts(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	a1, b1 := n.startWithPair(voters...)
	voters[2].aloneReads(voters[:2], post(a1), post(b1))
	replace(a1)
	for _, v := range voters[:2] {
		waitFor(t, "the others to be told", v.hadItsChance())
	}
	voters[2].kill()
	voters[2].start()
	voters[0].outlasts(8*time.Second, b1)
}
