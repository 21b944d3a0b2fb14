package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// B's old block was on its way to settlement when B and A rolled back.
func TestBatch_AnInvalidBatchThatWasInFlightDisplacesNothing(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, old := n.pair()
	v.shows("cross-unsafe", old)
	good := n.B.Move(old.Parent.Child(emit("good")))
	v.shows("rolled-back", old)
	replace(a1)
	c1 := n.C.Add(consume(good.Message(0)))
	v.shows("cross-unsafe", c1)
	v.shows("rolled-back", a1)

	n.S.Add(post(old))
	v.shows("invalid", old)
	n.S.Add(post(good), post(c1))
	v.shows("cross-safe", good, c1)
	v.told("rollback B1: B0", "rollback A1: A0")
}

func TestBatch_AForgedBatchIsARollbackAndIsThenSkipped(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, good := n.A.Add(hello), n.B.Add(emit("good"))
	c1 := n.C.Add(consume(good.Message(0)))
	v.shows("cross-unsafe", c1)

	forgery := good.Parent.Child(consume(forged(a1.Message(0))))
	n.S.Add(post(forgery))
	v.told("settlement-conflict B1: B1' C0", "invalid-message B1': B0")
	v.shows("invalid", forgery, c1)

	// The published block returns with the chain's next, and the chain's next batch counts.
	v.shows("cross-unsafe", n.B.Add(), good)
	n.S.Add(post(good))
	v.says(good.Message(0), "valid cross-safe")
	v.says(a1.Message(0), "valid cross-unsafe")
	v.told("settlement-conflict B1: B1' C0", "invalid-message B1': B0")
}

// In each of these, judgments once waited for each other for ever. Every posted block here is invalid, and both chains must go on.
func TestBatch_BatchesThatNeedEachOtherOrWhatTheyDisplaceStopNoChain(t *testing.T) {
	for name, rivals := range map[string]func(a1, b1 *block) []*block{
		"its own log forged": func(a1, _ *block) []*block { return []*block{a1.Parent.Child(consume(forged(a1.Message(0))))} },
		"each other's forged": func(a1, b1 *block) []*block {
			return []*block{a1.Parent.Child(consume(forged(b1.Message(0)))), b1.Parent.Child(consume(forged(a1.Message(0))))}
		},
		"what the other displaces": func(a1, b1 *block) []*block {
			return []*block{a1.Parent.Child(consume(b1.Message(0))), b1.Parent.Child(consume(a1.Message(0)))}
		},
		"a consumer of what it displaces": func(a1, b1 *block) []*block { return []*block{a1.Parent.Child(consume(b1.Message(0)))} },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t, countSeconds)
			a0, b0 := n.A.Head(), n.B.Head()
			a1 := n.A.Add(hello, consume(b0.Foresee(0, hello)))
			b1 := n.B.Add(hello, consume(a1.Message(0)))
			v.shows("cross-unsafe", a1, b1)

			var batches []chaintest.Log
			posted := rivals(a1, b1)
			for _, b := range posted {
				batches = append(batches, post(b))
			}
			n.S.Add(batches...)
			waitFor(t, "a notice", func() bool { return v.status().Notice > 0 })

			a1, b1 = n.A.Move(a0.Child(emit("rebuilt"))), n.B.Move(b0.Child(emit("rebuilt")))
			n.S.Finalize(n.S.Add(post(a1), post(b1)))
			v.shows("finalized", a1, b1)
			v.shows("invalid", posted...)
		})
	}
}

// A1 cannot be sound until B1 is judged. B1 names a log that only the sibling of A1 has, which is posted behind it.
func TestBatch_AConsumerOfAWaitingBatchFallsThoughThePostedBlockDependsOnIt(t *testing.T) {
	n, v := alone(t, countSeconds)
	a0, b0 := n.A.Head(), n.B.Head()
	sibling := a0.Child(emit("sibling"))
	a1 := n.A.Add(hello, consume(b0.Foresee(0, hello)))
	n.S.Add(post(a1), post(sibling))
	v.shows("needs source B1", a1)
	b1 := n.B.Add(hello, consume(sibling.Message(0)))
	v.shows("invalid", b1, a1)
}

// Belay hears of both batches before it hears of the blocks that the chains published.
func TestBatch_TwoForgedBatchesThatComeFirstAndNameEachOtherStopNoChain(t *testing.T) {
	n, v := alone(t)
	a0, b0 := n.A.Head(), n.B.Head()
	postedA := a0.Child(consume(forged(b0.Foresee(0, hello))))
	postedB := b0.Child(consume(forged(a0.Foresee(0, hello))))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	n.S.Add(post(postedA), post(postedB))
	v.shows("needs receipts A1", postedA)

	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	v.owes(n.A, "nothing")
	v.owes(n.B, "nothing")
	v.endpoints[n.A].Heal()
	v.endpoints[n.B].Heal()
	waitFor(t, "a refutation", func() bool { return v.standing(postedA) == "invalid" || v.standing(postedB) == "invalid" })
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", a1, b1)
	v.shows("invalid", postedA, postedB)
}

// Each refutation waits for a sign that B's node has not frozen, so the batches are dealt with one by one.
func TestBatch_ForgedBatchesInARowAreEachReportedAndTheRealOneRises(t *testing.T) {
	const blockTime = 500 * time.Millisecond
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.B).BlockTime = blockTime
	b1, a1 := n.B.Add(hello), n.A.Add(hello)
	n.keepProducing(n.B, blockTime)
	v.start().shows("cross-unsafe", a1, b1)

	first := a1.Parent.Child(consume(forged(b1.Message(0))))
	second := a1.Parent.Child(hello, consume(forged(b1.Message(0))))
	n.S.Add(post(first), post(second), post(a1))
	c1 := n.C.Add(consume(forged(a1.Message(0))))
	v.shows("cross-safe", a1)
	v.shows("invalid", first, second, c1)
}

func TestBatch_AChainThatWasToldToRebuildOnAForgedBlockIsToldAgain(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)
	posted := a1.Parent.Child(emit("other"))
	forgery := posted.Child(consume(forged(b1.Message(0))))
	n.S.Add(post(posted, forgery))
	v.shows("invalid", forgery)
	v.owes(n.A, "A1'")
}

// Each is known to be forged only once the one before has been skipped, and it has been read.
func TestBatch_AHundredForgedBatchesOnADistantNodeEndInTime(t *testing.T) {
	if known.Bug(t, "C-many-forged-batches", `20 s after its batch, the real block is not cross-safe`) {
		return
	}
	n, v := alone(t)
	source, genesis := n.C.Add(hello), n.A.Head()
	delay(v.endpoints[n.A], chaintest.Receipts, 250*time.Millisecond)
	var batches []chaintest.Log
	for range 100 {
		batches = append(batches, post(genesis.Child(consume(forged(source.Message(0))))))
	}
	sound := genesis.Child(hello)
	n.S.Add(append(batches, post(sound))...)
	if v.outlasts(20*time.Second, sound); v.standing(sound) != "cross-safe" {
		t.Error("20 s after its batch, the real block is not cross-safe")
	}
}
