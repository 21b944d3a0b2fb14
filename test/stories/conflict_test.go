package stories

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// has waits until the status gives a chain a problem.
func (v *node) has(c *chain, kind api.ProblemKind) {
	v.t.Helper()
	waitFor(v.t, fmt.Sprintf("%s to be %s", c.Name, kind), func() bool {
		chains := v.status().Chains
		problems := chains[slices.IndexFunc(chains, func(s api.ChainStatus) bool { return s.ChainID == c.ID })].Problems
		return slices.ContainsFunc(problems, func(p api.Problem) bool { return p.Kind == kind })
	})
}

// voidsAsAdvised waits until the diagnosis gives the command that voids a block, and then does that.
func (v *node) voidsAsAdvised(b *block) {
	v.t.Helper()
	command := fmt.Sprintf("`belay void %v %v ", b.Chain.ID, b.Hash.Hex())
	waitFor(v.t, "the advice "+command, func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Advice, command) })
	})
	_, err := v.admin.VoidBlock(v.t.Context(), api.VoidRequest{ChainID: b.Chain.ID, Hash: b.Hash, Reason: "a story"})
	must(v.t, err)
}

// B's old block was on its way to settlement when B and A rolled back.
func TestAnInvalidBatchThatWasInFlightDisplacesNothing(t *testing.T) {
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

func TestAForgedBatchIsARollbackAndIsThenSkipped(t *testing.T) {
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
func TestBatchesThatNeedEachOtherOrWhatTheyDisplaceStopNoChain(t *testing.T) {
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
			n, v := alone(t)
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

// Belay hears of both batches before it hears of the blocks that the chains published.
func TestTwoForgedBatchesThatComeFirstAndNameEachOtherStopNoChain(t *testing.T) {
	n, v := alone(t)
	a0, b0 := n.A.Head(), n.B.Head()
	postedA := a0.Child(consume(forged(b0.Foresee(0, hello))))
	postedB := b0.Child(consume(forged(a0.Foresee(0, hello))))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	n.S.Add(post(postedA), post(postedB))
	v.shows("needs receipts A1", postedA)

	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.owes(n.A, "A1")
	v.owes(n.B, "B1")
	v.endpoints[n.A].Heal()
	v.endpoints[n.B].Heal()
	waitFor(t, "a refutation", func() bool { return v.standing(postedA) == "invalid" || v.standing(postedB) == "invalid" })
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", a1, b1)
	v.shows("invalid", postedA, postedB)
}

// Each refutation waits for a sign that B's node has not frozen, so the batches are dealt with one by one.
func TestForgedBatchesInARowAreEachReportedAndTheRealOneRises(t *testing.T) {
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

func TestABatchIsARollbackWhetherOrNotItCanBeRead(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", b1, c1)

	posted := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(posted), post(c1))
	v.told("settlement-conflict A1: A1' B0")
	v.withholds(posted.Message(0))
	v.says(c1.Message(0), "valid cross-safe")
	v.shows("cross-unsafe", n.B.Move(b1.Parent.Child(hello)))

	v.endpoints[n.A].Heal()
	v.says(posted.Message(0), "valid cross-safe")
	v.told("settlement-conflict A1: A1' B0")
}

// The chain rewinds while its batch is on its way, and its node drops the block.
func TestABatchThatNoNodeServesEndsWithAVoid(t *testing.T) {
	n, v := alone(t)
	dropped := n.A.Head().Child(emit("dropped"))
	n.A.Forget(dropped)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	n.S.Add(post(dropped))
	v.shows("not vouched for", a1, b1)
	v.voidsAsAdvised(dropped)
	a2 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1, a2), post(b1)))
	v.shows("finalized", a2, b1)
}

func TestAChainThatWasToldToRebuildOnAForgedBlockIsToldAgain(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)
	posted := a1.Parent.Child(emit("other"))
	forgery := posted.Child(consume(forged(b1.Message(0))))
	n.S.Add(post(posted, forgery))
	v.shows("invalid", forgery)
	v.owes(n.A, "A1'")
}

func TestAPublishedConsumerOfAConflictingBatchStands(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	rival := a1.Parent.Child(emit("other"))
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.S.Add(post(rival))
	b1 := n.B.Add(consume(rival.Message(0)))
	v.keeps("needs source A1", b1)

	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
	v.told("settlement-conflict A1: A1'")
}

func TestBatchesThatConsumeFromEachOtherRiseTogether(t *testing.T) {
	n, v := alone(t)
	a0, b0 := n.A.Head(), n.B.Head()
	published := []*block{n.A.Add(), n.B.Add()}
	v.shows("cross-unsafe", published...)

	a1 := a0.Child(hello, consume(b0.Foresee(0, hello)))
	b1 := b0.Child(hello, consume(a1.Message(0)))
	n.S.Add(post(a1), post(b1))
	v.shows("cross-safe", a1, b1)
	v.shows("rolled-back", published...)
	v.owes(n.A, "A1'")
	v.owes(n.B, "B1'")
}

// The batch is read, and settlement drops it, before the chain publishes anything at that height.
func TestABatchDisplacesNothingWhileSettlementIsUnheard(t *testing.T) {
	n, v := alone(t)
	dropped := n.B.Head().Child(emit("posted"))
	s1 := n.S.Add(post(dropped))
	v.shows("cross-safe", dropped)

	v.endpoints[n.S].Hold(chaintest.Everything)
	replace(s1)
	good := n.B.Add(emit("good"))
	c1 := n.C.Add(consume(good.Message(0)))
	v.withholds(good.Message(0))
	v.keeps("needs source B1", c1)
	v.told()
	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", good, c1)
}

func TestAnOrderToRebuildOnASettledHeadIsWithdrawnWithIt(t *testing.T) {
	n, v := alone(t)
	b1 := n.B.Add(hello)
	s1 := n.S.Add(post(b1))
	v.shows("cross-safe", b1)
	next := replace(b1)
	v.owes(n.B, "B1")

	// B's nodes can say nothing more, so only settlement can withdraw the order.
	v.endpoints[n.B].Hold(chaintest.Everything)
	replace(s1)
	v.owes(n.B, "nothing")

	v.endpoints[n.B].Heal()
	v.shows("cross-unsafe", n.B.Add(hello), next)
}

// misnumbered returns a batch that extends a parent with real blocks, of other heights.
func misnumbered(parent *block, real ...*block) chaintest.Log {
	blocks := make([]*block, len(real))
	for k, b := range real {
		blocks[k] = &block{Chain: parent.Chain, Parent: parent, Block: api.Block{Number: parent.Number + 1, Hash: b.Hash}}
	}
	return post(blocks...)
}

// The batcher skips a block by mistake, and then posts the right batch. Every node serves every block.
func TestABatchThatIsOffByOneIsSkipped(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	a2 := n.A.Add(hello)
	v.shows("cross-unsafe", b1, a2)
	n.S.Add(misnumbered(a1.Parent, a2))
	n.S.Finalize(n.S.Add(post(a1, a2), post(b1)))
	v.shows("finalized", a2, b1)
	v.told()
}

// Each of these blocks was once fetched again and again, for ever.
func TestABatchOfOldHashesAtNewHeightsEnds(t *testing.T) {
	n, v := alone(t)
	old := grow(n.A, 128)
	n.S.Add(post(old...))
	v.shows("cross-safe", n.A.Head())

	n.S.Add(misnumbered(n.A.Head(), old...))
	next := n.A.Head().Child(hello)
	n.S.Finalize(n.S.Add(post(next)))
	v.shows("finalized", next)
	v.told()
}

// Settlement is heard throughout. It finalizes each block as it makes it.
func TestASecondBatchUndoesNoSettledBlockWhereFinalityIsQuick(t *testing.T) {
	n, v := alone(t)
	_, b1 := n.pair()
	c1 := n.C.Add(consume(b1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("cross-unsafe", c1)
	waitFor(t, "finality", func() bool { return *v.status().Settlement.Finalized == n.S.Head().Block })

	// The second batch is final by the time that it is first seen.
	v.kill()
	sibling := b1.Parent.Child(hello)
	n.S.Finalize(n.S.Add(post(sibling)))
	n.B.Move(sibling)
	v.start().told("settlement-conflict B1': B1")
	n.B.Move(b1)
	v.shows("cross-unsafe", b1, c1)
}

// junk returns a batch of made-up blocks on a parent.
func junk(parent *block, count int) chaintest.Log {
	blocks := make([]*block, count)
	for k := range blocks {
		blocks[k] = &block{Chain: parent.Chain, Parent: parent, Block: api.Block{Number: parent.Number + 1, Hash: common.Hash{1, byte(k >> 16), byte(k >> 8), byte(k)}}}
	}
	return post(blocks...)
}

func TestAHugeBatchOfJunkStopsNoChain(t *testing.T) {
	n, v := alone(heavy(t))
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)

	// The junk extends nothing, so A's real batch behind it counts too.
	n.S.Add(junk(a1.Child().Child(), 140_000), post(a1), post(b1))
	v.shows("cross-safe", b1, a1)
	v.told()
}

func TestJunkThatExtendsItsChainStopsNoOther(t *testing.T) {
	n, v := alone(heavy(t))
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	n.S.Add(post(a1), junk(a1, 140_000))
	v.shows("cross-safe", a1)

	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))
	v.shows("finalized", a1, b1)
	v.has(n.A, api.ProblemBacklog)
}

// The digester once took the second for the first, whose place it had already refused.
func TestAHashThatIsMisplacedTwiceStopsNothing(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	v.shows("cross-unsafe", a[1])
	next := a[1].Child(hello)
	n.S.Add(post(a...), misnumbered(a[1], a[0], a[1]), misnumbered(a[1], a[1]), misnumbered(a[1], next.Child(), next), post(next))
	v.shows("cross-safe", next)
	v.told()
}

// The misplaced block is so new that the chain's node does not serve it yet.
func TestABatchThatIsOffByOneWaitsForANodeThatTrails(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	a2, first := a1.Child(hello), new(atomic.Bool)
	v.endpoints[n.A].Tamper(chaintest.Calls(a2.Hash.Hex()), func(reply string) string {
		if first.CompareAndSwap(false, true) {
			return half(reply)
		}
		return reply
	})
	n.S.Add(misnumbered(a1.Parent, a2), post(a1, a2))
	v.shows("cross-safe", a2)
	v.told()
}

func TestAForgeryFallsThoughOneVoterReadsItsChainAndAnotherSettlement(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	voters[0].shows("cross-unsafe", a1)
	for k, unheard := range [][]*chain{{n.B}, {n.S}, {n.B, n.S}} {
		for _, c := range unheard {
			voters[k].endpoints[c].Hold(chaintest.Everything)
		}
	}
	voters[0].sees(n.B, "unreachable; silent")
	voters[1].sees(n.S, "unreachable; silent")
	n.B.Add(consume(forged(a1.Message(0))))
	voters[0].told("invalid-message B1: B0")
}
