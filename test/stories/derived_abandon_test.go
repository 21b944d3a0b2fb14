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
func TestDerived_AForcedAbandonFellsNoConsumerOfABlockThatTheNodesCallSafe(t *testing.T) {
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
	waitFor(t, "the retirement", func() bool { return v.retireByForce(n.A) == nil })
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
		a1 := n.A.Add(hello)
		v.shows("cross-unsafe", a1)
		n.keepProducing(n.A, 500*time.Millisecond)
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
	t.Run("tag", func(t *testing.T) {
		n, v := alone(t, paced, func(v *node) { v.follows(v.A).Derived = true })
		story(n, v, func(*block) {})
	})
	t.Run("op-node that names the dropped block", func(t *testing.T) {
		n, v, op := withOpNode(t, chainA, paced)
		story(n, v, func(at *block) { op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = at }) })
	})
}

// The lost log judged B1 afresh, by a log that had reappeared, and B2 with it. C1 then consumed from them.
func TestDerived_ARestoreUndoesNoSafeBlockByItsOldLink(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "the backup has the first judgment", "and B1 is safe but not verified"} {
		t.Run(name, func(t *testing.T) {
			n, v, op := withOpNode(t, chainB)
			restore := v.backUp()
			a1, b1 := n.pair()
			b2 := n.B.Add(consume(n.A.Add(hello).Message(0)))
			v.shows("cross-unsafe", b2)
			if name != "control" {
				restore = v.backUp()
			}
			if strings.HasPrefix(name, "and") {
				op.Distort(func(s *chaintest.SyncStatus) { s.Safe = b1.Parent })
			}
			v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello).Child(hello)))
			v.shows("invalid", b1)
			n.derive(b1)
			v.comesBack("cross-unsafe", b1, b2)
			c1 := n.C.Add(consume(b2.Message(0)))
			v.shows("cross-unsafe", c1)

			restore()
			v.confirm()
			n.keepFinalizing()
			v.neverShows(10*time.Second, "invalid", c1)
			op.Distort(nil)
			n.derive(b2)
			if !t.Failed() {
				v.keeps("cross-unsafe", b1, b2, c1)
			}
		})
	}
}

// The backup holds B1 invalid. The lost log judged it afresh once it was safe. Its source is slow to be read again.
func TestDerived_ARestoreRefutesNothingByABlockThatIsSafeButNotVerified(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "not verified"} {
		t.Run(name, func(t *testing.T) {
			n, v, op := withOpNode(t, chainB)
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			v.shows("cross-unsafe", replace(a1))
			restore := v.backUp()
			if name != "control" {
				op.Distort(func(s *chaintest.SyncStatus) { s.Safe = b1.Parent })
			}
			n.A.Move(a1.Parent.Child(hello))
			n.derive(b1)
			v.comesBack("cross-unsafe", b1)
			c1 := n.C.Add(consume(b1.Message(0)))
			v.shows("cross-unsafe", c1)

			restore()
			v.endpoints[n.A].Hold(chaintest.Everything)
			v.confirm()
			v.neverShows(10*time.Second, "invalid", c1)
			v.endpoints[n.A].Heal()
			op.Distort(nil)
			n.keepFinalizing()
			if !t.Failed() {
				v.keeps("cross-unsafe", c1)
			}
		})
	}
}

// A's nodes are deriving again from an old block of settlement, as after a restart.
func TestDerived_ARestoreShowsNoLowerFinalizedHeadWhileTheNodesDeriveAgain(t *testing.T) {
	t.Parallel()
	story := func(n *network, v *node, behind func(at *block)) {
		restore := v.backUp()
		a1 := n.A.Add(hello)
		n.derive(a1)
		n.A.Finalize(a1)
		n.keepFinalizing()
		v.shows("finalized", a1)

		behind(n.anchors[n.S])
		n.A.MakeSafe(a1.Parent)
		n.A.Finalize(a1.Parent)
		restore()
		v.confirm()
		neverFor(v.t, 8*time.Second, "A1 was finalized, and now the finalized head", "A0", func() string {
			if head := v.status().Chains[0].Heads.Finalized; head != nil {
				return n.A.NameOf(*head)
			}
			return "not shown"
		})
		n.A.MakeSafe(a1)
		n.A.Finalize(a1)
		behind(nil)
		v.shows("finalized", a1)
	}
	t.Run("control", func(t *testing.T) {
		n, v, op := withOpNode(t, chainA)
		story(n, v, func(at *block) {
			if op.Distort(nil); at != nil {
				op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = at })
			}
		})
	})
	t.Run("tag", func(t *testing.T) {
		n, v := alone(t, func(v *node) { v.follows(v.A).Derived = true })
		story(n, v, func(*block) {})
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

// The forgery is published after the restore, so no lost log can have finalized it.
func TestDerived_ARestoredChainIsToldOfANewForgeryBeforeSettlementIsFinal(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "restored"} {
		t.Run(name, func(t *testing.T) {
			n, v, _ := withOpNode(t, chainB)
			a1, b1 := n.A.Add(hello), n.B.Add(hello)
			n.derive(b1)
			v.shows("cross-safe", b1)
			if name != "control" {
				v.backUp()()
				v.confirm()
				v.resumeEveryHalt()
			}
			v.keeps("cross-unsafe", a1)

			v.shows("invalid", n.B.Add(consume(forged(a1.Message(0)))))
			for began := time.Now(); ; time.Sleep(lookPace) {
				gate, err := v.client.Gate(t.Context(), n.B.ID)
				if err == nil && gate.Rebuild != nil {
					return
				} else if time.Since(began) > 15*time.Second {
					t.Fatalf("LATE: 15 s after the notice, B's gate has the rebuild %v and the halts %v (%v)", gate.Rebuild, gate.Halts, err)
				}
			}
		})
	}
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
