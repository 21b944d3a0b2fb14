package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// Only a derived chain's nodes know which of its blocks are posted. In these stories they are unheard, or behind.

// triesToAbandon asks for some seconds. A refusal is no wrong answer.
func (v *node) triesToAbandon(c *chain) {
	for began := time.Now(); v.abandon(c) != nil && time.Since(began) < 6*time.Second; {
		time.Sleep(100 * time.Millisecond)
	}
}

// inEachAbandon runs a story with each way to abandon A, and once with none.
func inEachAbandon(t *testing.T, story func(t *testing.T, option, abandon func(*node))) {
	t.Parallel()
	nothing := func(*node) {}
	t.Run("control", func(t *testing.T) { story(t, nothing, func(*node) { time.Sleep(3 * time.Second) }) })
	t.Run("operator", func(t *testing.T) { story(t, nothing, func(v *node) { v.triesToAbandon(v.A) }) })
	t.Run("force", func(t *testing.T) {
		story(t, nothing, func(v *node) { time.Sleep(3 * time.Second); _ = v.abandonByForce(v.A) })
	})
	t.Run("abandon_after", func(t *testing.T) {
		story(t, func(v *node) { v.config.AbandonAfter = 5 * time.Second }, func(*node) { time.Sleep(9 * time.Second) })
	})
}

func TestDerived_AnAbandonVouchesForNoBlockThatItsChainReplacesUnheard(t *testing.T) {
	inEachAbandon(t, func(t *testing.T, option, abandon func(*node)) {
		n, v, op := withOpNode(t, chainA, option)
		a1 := n.A.Add(hello)
		n.derive(a1)
		v.shows("cross-safe", a1)

		refusesAll(v.endpoints[n.A])
		refusesAll(op.Endpoint)
		rival := n.A.Move(a1.Parent.Child(emit("other"), hello))
		child := n.A.Add(hello)
		n.derive(child)
		abandon(v)

		v.neverSays(2*time.Second, "valid", a1.Message(0), api.LocalUnsafe)
		v.neverSays(2*time.Second, "invalid", rival.Message(1), api.LocalUnsafe)
		b1 := n.B.Add(consume(child.Message(0)))
		v.neverShows(7*time.Second, "invalid", b1)
		n.S.Finalize(n.S.Add())
		v.neverShows(3*time.Second, "finalized", a1)
	})
}

// A's batcher goes on while Belay is cut off from A. So A1 and A2 are posted before any abandon, and nothing is replaced.
func TestDerived_AnAbandonUndoesNoBlockThatBecameSafeUnheard(t *testing.T) {
	inEachAbandon(t, func(t *testing.T, option, abandon func(*node)) {
		n, v, op := withOpNode(t, chainA, option)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)

		refusesAll(v.endpoints[n.A])
		refusesAll(op.Endpoint)
		a2 := n.A.Add(hello)
		c1 := n.C.Add(consume(a2.Message(0)))
		n.S.Finalize(n.derive(a2))
		abandon(v)

		v.neverSays(4*time.Second, "invalid", a1.Message(0), api.LocalUnsafe)
		v.neverShows(2*time.Second, "invalid", b1)
		v.neverShows(2*time.Second, "invalid", c1)
	})
}

// A block that needs an abandoned chain's posted logs must wait for them, or for a void.
func TestDerived_AForcedAbandonInvalidatesNoConsumerOfABlockThatTheNodesCallSafe(t *testing.T) {
	t.Parallel()
	story := func(n *network, v *node, posts func(*block)) {
		v.shows("cross-unsafe", n.C.Add(hello))
		if err := v.abandonByForce(n.A); err != nil {
			v.t.Logf("the abandon is refused: %v", err)
		}
		a1 := n.A.Add(hello)
		posts(a1)
		waitFor(v.t, "the validator to have had its chance", v.hadItsChance())
		v.neverShows(10*time.Second, "invalid", n.B.Add(consume(a1.Message(0))))
	}
	t.Run("control", func(t *testing.T) {
		n, v := alone(t)
		story(n, v, func(b *block) { n.S.Add(post(b)) })
	})
	t.Run("derived", func(t *testing.T) {
		n, v, _ := withOpNode(t, chainA)
		story(n, v, func(b *block) { n.derive(b) })
	})
}

// This is the operator's way out, whether or not a dead derived chain can be abandoned.
func TestDerived_AVoidFreesTheOthersFromADeadChain(t *testing.T) {
	n, v, op := withOpNode(t, chainA)
	a1, b1 := n.pair()
	n.derive(a1)
	n.S.Add(post(b1))
	v.shows("cross-safe", b1)
	refusesAll(v.endpoints[n.A])
	refusesAll(op.Endpoint)
	v.has(n.A, api.ProblemSilent)

	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a1.Hash, Reason: "a story"})
	must(t, err)
	v.shows("invalid", b1)
	succeeds(t, "the retirement", func() error { return v.retireByForce(n.A) })
	rebuilt := n.B.Move(b1.Parent.Child(hello))
	v.says(rebuilt.Message(0), "valid cross-unsafe")
	n.S.Finalize(n.S.Add(post(rebuilt)))
	v.says(rebuilt.Message(0), "valid finalized")
}

// A's sequencer is dead, and its rollup node goes on reading settlement. Its safe blocks need no void.
func TestDerived_ADeadSequencersSafeBlocksAreFinalizedByItsRollupNode(t *testing.T) {
	n, v, _ := withOpNode(t, chainA, func(v *node) { v.follows(v.A).BlockTime = time.Second })
	a1, b1 := n.pair()
	n.derive(a1)
	n.S.Add(post(b1))
	v.shows("cross-safe", b1)
	v.has(n.A, api.ProblemSilent)
	v.triesToAbandon(n.A)

	n.keepFinalizing()
	v.says(b1.Message(0), "valid finalized")
}

// Settlement drops A1's batch. A's nodes go on taking unsafe blocks, but have stopped deriving.
func TestDerived_NodesThatHaveStoppedDerivingPostAndFinalizeNothing(t *testing.T) {
	t.Parallel()
	paced := func(v *node) { v.follows(v.A).BlockTime, v.follows(v.S).BlockTime = time.Second, time.Second }
	story := func(n *network, v *node, stall func(at *block)) {
		v.seesMove(n.S)
		stopFilling := n.S.KeepFilling(v.t) // If a chain stood still, one slow moment would make it overdue for good.
		a1 := n.A.Add(hello)
		n.keepProducing(n.A, 500*time.Millisecond)
		v.shows("cross-unsafe", a1)
		stopFilling()
		s1 := n.derive(a1)
		stall(s1)
		v.hears(n.S)
		replace(s1)
		n.keepProducing(n.S, 500*time.Millisecond)
		v.told("settlement-reorg S1:")
		v.neverShows(6*time.Second, "cross-safe", a1)
		n.S.Finalize(n.S.Head())
		v.neverShows(6*time.Second, "cross-safe", a1)
		n.S.Finalize(n.S.Head())
		v.neverShows(6*time.Second, "finalized", a1)
	}
	t.Run("control", func(t *testing.T) {
		n, v, _ := withOpNode(t, chainA, paced)
		story(n, v, func(*block) { v.hears(n.A); n.A.MakeSafe(n.anchors[n.A]) })
	})
	t.Run("op-node that names settlement's head", func(t *testing.T) {
		n, v, _ := withOpNode(t, chainA, paced)
		story(n, v, func(*block) {})
	})
	t.Run("op-node that names the dropped block", func(t *testing.T) {
		n, v, op := withOpNode(t, chainA, paced)
		story(n, v, func(at *block) { op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = at }) })
	})
}

// B1 fell with A1. Its log has reappeared, and it is safe, so it stands. Belay cannot hear A, and so cannot know.
func TestDerived_ASafeBlockIsNotCalledInvalidWhileItsSourceIsUnheard(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "unheard"} {
		t.Run(name, func(t *testing.T) {
			n, v, _ := withOpNode(t, chainB)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			v.shows("cross-unsafe", replace(a1))
			if name != "control" {
				refusesAll(v.endpoints[n.A])
			}
			n.A.Move(a1.Parent.Child(hello))
			n.derive(b1)
			time.Sleep(12 * time.Second)

			v.neverSays(2*time.Second, "invalid", b1.Message(0), api.LocalUnsafe)
			c1 := n.C.Add(consume(b1.Message(0)))
			v.neverShows(6*time.Second, "invalid", c1)
			v.endpoints[n.A].Heal()
			v.comesBack("cross-unsafe", b1)
		})
	}
}

// No cure of the last story may cost this: the source is heard, and still lacks the log.
func TestDerived_AConsumerOfASafeBlockFallsWhileThatBlocksSourceStillLacksItsLog(t *testing.T) {
	n, v, _ := withOpNode(t, chainB)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", replace(a1))
	n.derive(b1)
	v.has(n.B, api.ProblemSafeInvalid)
	v.says(b1.Message(0), "invalid invalid-block")
	v.fallsInTime(n.C.Add(consume(b1.Message(0))))
}

func (v *node) retireByForce(c *chain) error {
	request := api.AbandonRequest{ChainID: c.ID, Reason: "for good", Retire: true, Force: true}
	_, err := v.admin.AbandonChain(v.t.Context(), request)
	return err
}

// cannotAbandon waits until an abandon is refused because its chain is derived.
func (v *node) cannotAbandon(c *chain) {
	v.t.Helper()
	waitFor(v.t, "the refusal", func() bool {
		err := v.abandon(c)
		return err != nil && strings.Contains(err.Error(), "is derived")
	})
}
