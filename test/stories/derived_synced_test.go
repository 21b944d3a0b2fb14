package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// While the validator is down, A's node syncs to the unposted A1, and settlement's finality passes its timestamp.
func TestDerived_ASyncThatNoValidatorSawPostsNothing(t *testing.T) {
	withAndWithout(t, "only tags", func(t *testing.T, onlyTags bool) {
		var op *chaintest.RollupNode
		n, v := alone(t, func(v *node) {
			op, v.follows(v.A).Derived = v.A.ServeRollupNode(t, v.S), true
			if !onlyTags {
				v.follows(v.A).RollupNodes = []string{op.URL}
			}
		})
		a1 := addNow(n.A, hello)
		v.shows("cross-unsafe", a1)
		v.stop()
		n.A.MakeSafe(a1)
		n.A.Finalize(a1)
		final := addNow(n.S)
		n.S.Finalize(final)
		op.Distort(func(s *chaintest.SyncStatus) { s.FinalizedL1, s.Finalized = final, a1 })
		v.start()
		neverFor(t, 4*time.Second, "A1", "finalized", func() string { return v.standing(a1) })

		n.every(time.Second, func() {
			b := addNow(n.A)
			addNow(n.S)
			n.finalizeByTags(b)
		})
		v.shows("finalized", a1)
	})
}
