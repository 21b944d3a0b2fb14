package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// C prepares siblings that consume from A, and has them rolled back. Each also names a log that proves absent later.
// It then posts them all, just before A rolls back.
func TestCascade_PostedSiblingsPutOffNoOtherChainsRollback(t *testing.T) {
	n, v := alone(t, countSeconds)
	a1, b1 := n.pair()
	base, sequencer, at := n.C.Head(), v.sequencerOf(n.C), a1.Time+45
	early := b1.Foresee(0, hello)
	early.Identifier.BlockNumber, early.Identifier.Timestamp = 1<<40, at
	n.B.Pause()
	n.C.Pause()
	var batches []chaintest.Log
	for range 50 {
		sibling := n.C.Move(base.ChildAt(at, consume(a1.Message(0)), consume(early)))
		waitFor(t, "a sibling to be read", func() bool { return strings.HasPrefix(v.standing(sibling), "needs source B") })
		n.C.Move(base)
		announcesUnsent(t, sequencer, sibling, sibling, api.OutcomeRolledBack)
		batches = append(batches, post(sibling))
	}
	v.shows("cross-unsafe", n.B.Move(b1.ChildAt(at+1)))
	n.B.Resume()
	n.B.KeepFilling(t)
	delay(v.endpoints[n.C], chaintest.Receipts, 200*time.Millisecond)
	before := v.status().Notice
	n.S.Add(batches...)
	waitFor(t, "the first sibling's notice", func() bool { return v.status().Notice > before })

	replace(a1)
	v.fallsSoon(b1)
}

// A's rollup node derives a long batch, 20 blocks a second. The validators are so far apart that each record takes longer.
func TestCascade_AClimbingSafeHeadPutsOffNoNotice(t *testing.T) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	op := n.A.ServeRollupNode(t, n.S)
	for _, v := range voters {
		v.follows(n.A).Derived, v.follows(n.A).RollupNodes = true, []string{op.URL}
	}
	start(voters...)
	var backlog []*block
	for range 500 {
		backlog = append(backlog, n.A.Add())
	}
	v, source := voters[0], n.B.Add(hello)
	v.shows("cross-unsafe", n.A.Head(), source)
	between.slow(70*time.Millisecond, voters[0], voters[1:]...)
	between.slow(70*time.Millisecond, voters[1], voters[2])
	n.S.Add()
	n.every(50*time.Millisecond, func() {
		if len(backlog) > 0 {
			n.A.MakeSafe(backlog[0])
			backlog = backlog[1:]
		}
	})
	time.Sleep(time.Second)
	consumer := n.A.Add(consume(source.Message(0)))
	time.Sleep(time.Second)
	replace(source)
	v.fallsSoon(consumer)
}

// fallsSoon demands that a block is invalid within a cascade's 10 s, and half as long again.
func (v *node) fallsSoon(b *block) {
	v.t.Helper()
	build := v.awaitedSourceBuilds(b)
	for began := time.Now(); v.standing(b) != "invalid"; time.Sleep(lookPace) {
		if build(); time.Since(began) > 15*time.Second {
			v.t.Fatalf("%v is not invalid after 15 s, but %s", b, v.standing(b))
		}
	}
}
