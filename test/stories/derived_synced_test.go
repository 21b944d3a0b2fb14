package stories

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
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

// afterAnUnseenSync begins a story in which A's op-node has synced to an unposted block while the validator was down.
func afterAnUnseenSync(t *testing.T) (v *node, op *chaintest.RollupNode, synced chaintest.SyncStatus) {
	n, v, op := withOpNode(t, func(n *network) *chain { return n.A })
	a1 := addNow(n.A, hello)
	v.shows("cross-unsafe", a1)
	v.stop()
	final := addNow(n.S)
	n.S.Finalize(final)
	synced = chaintest.SyncStatus{CurrentL1: final, HeadL1: final, FinalizedL1: final, LocalSafe: a1, Safe: a1, Finalized: a1}
	op.Distort(func(s *chaintest.SyncStatus) { *s = synced })
	v.start()
	return v, op, synced
}

func TestDerived_AResetAfterAnUnseenSyncPostsNothing(t *testing.T) {
	v, op, synced := afterAnUnseenSync(t)
	reset := chaintest.SyncStatus{HeadL1: synced.HeadL1, FinalizedL1: synced.FinalizedL1, Finalized: synced.Finalized}
	for _, status := range []chaintest.SyncStatus{synced, reset, synced} {
		op.Distort(func(s *chaintest.SyncStatus) { *s = status })
		neverFor(t, 3*time.Second, "A1", "finalized", func() string { return v.standing(synced.Safe) })
	}
}

func TestDerived_TheStatusSaysWhatEndsTheWaitAfterAnUnseenLeap(t *testing.T) {
	v, op, synced := afterAnUnseenSync(t)
	const advice = "once the chain's next batch moves"
	waitFor(t, "the status to name the wait", func() bool { return v.diagnosisSays(advice) })

	a2 := addNow(v.A)
	op.Distort(func(s *chaintest.SyncStatus) { *s = synced; s.LocalSafe, s.Safe = a2, a2 })
	waitFor(t, "the wait to end", func() bool { return !v.diagnosisSays(advice) })
}

// A is ten hours behind, and catches up at four times its pace.
func TestDerived_TheStatusSaysThatAChainsHeadsAreOld(t *testing.T) {
	n, v, _ := withOpNode(t, func(n *network) *chain { return n.A }, func(v *node) { v.follows(v.A).BlockTime = 2 * time.Second })
	var caughtUp atomic.Bool
	built := time.Now().Add(-10 * time.Hour)
	n.every(time.Second/2, func() {
		if built = built.Add(2 * time.Second); caughtUp.Load() {
			built = time.Now()
		}
		n.A.Move(n.A.Head().ChildAt(uint64(built.Unix())))
	})
	const cause = "come to blocks that are already old"
	waitFor(t, "the status to name the cause", func() bool { return v.diagnosisSays(cause) })
	caughtUp.Store(true)
	waitFor(t, "the doubt to end", func() bool { return !v.diagnosisSays(cause) })
}

func (v *node) diagnosisSays(words string) bool {
	return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Text, words) })
}
