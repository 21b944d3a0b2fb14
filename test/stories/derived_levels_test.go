package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

// allDerived makes every chain derived, with no inbox. It gives them no rollup nodes.
func allDerived(v *node) {
	v.config.Network.Settlement.Inbox = common.Address{}
	for i := range v.config.Network.Chains {
		v.config.Network.Chains[i].Derived = true
	}
}

// derived begins a story in which A has so many rollup nodes, and B and C have one each.
func derived(t *testing.T, count int) (n *network, v *node, rollups []*chaintest.RollupNode) {
	n, v = alone(t, allDerived, func(v *node) {
		for _, c := range []*chain{v.B, v.C} {
			v.follows(c).RollupNodes = []string{c.ServeRollupNode(t, v.S).URL}
		}
		for range count {
			rollups = append(rollups, v.A.ServeRollupNode(t, v.S))
			v.follows(v.A).RollupNodes = append(v.follows(v.A).RollupNodes, rollups[len(rollups)-1].URL)
		}
	})
	return n, v, rollups
}

// derive adds a block to settlement, from which the chains derive some blocks.
func (n *network) derive(blocks ...*block) (in *block) {
	in = n.S.Add()
	for _, b := range blocks {
		b.Chain.MakeSafe(b)
	}
	return in
}

func TestDerivedChainsRiseThroughAllFourLevelsWithNoInbox(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)

	s1 := n.derive(b1, c1)
	v.says(c1.Message(0), "valid cross-safe")
	n.S.Finalize(s1)
	v.says(c1.Message(0), "valid finalized")
	v.keeps("cross-unsafe", b1)

	s2 := n.derive(a1)
	v.keeps("cross-safe", a1, b1)
	n.S.Finalize(s2)
	v.says(b1.Message(0), "valid finalized")
	v.told()
}

func TestDerived_AConsumerRisesAndFallsWithItsSource(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	n.S.Finalize(n.derive(b1, c1))
	v.says(c1.Message(0), "valid finalized")
	v.keeps("cross-unsafe", b1)
	n.S.Finalize(n.derive(a1))
	v.says(b1.Message(0), "valid finalized")

	a2, b2 := n.pair()
	v.shows("cross-unsafe", b2)
	replace(a2)
	v.told("rollback A2: A1 B1")
}

func TestDerivedChainsIgnoreTheInbox(t *testing.T) {
	n, v, _ := withOpNode(t, chainA)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1)

	n.S.Finalize(n.S.Add(post(a1.Parent.Child()), post(a1), post(c1)))
	v.shows("finalized", c1)
	v.keeps("cross-unsafe", a1)
	v.told()
}

// The node's current_l1 trails its safe head, and the block that it names is final.
func TestDerivedBlocksAreNotCreditedToTheBlockThatTheirNodeNames(t *testing.T) {
	n, v, rollups := derived(t, 1)
	s1 := n.S.Add()
	n.S.Finalize(s1)
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = s1 })
	a1 := n.A.Add(hello)

	s2 := n.derive(a1)
	v.keeps("cross-unsafe", a1)
	rollups[0].Distort(nil)
	v.keeps("cross-safe", a1)
	n.S.Finalize(s2)
	v.shows("finalized", a1)
}

func TestDerived_AResetOrARestartUndoesNothing(t *testing.T) {
	n, v, rollups := derived(t, 1)
	a1, b1 := n.pair()
	s1 := n.derive(a1, b1)
	v.shows("cross-safe", b1)

	rollups[0].Distort(func(s *chaintest.SyncStatus) { *s = chaintest.SyncStatus{} })
	n.B.MakeSafe(nil)
	v.has(n.A, api.ProblemNoSafeHead)
	v.keeps("not vouched for", a1, b1)

	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = a1.Parent, a1.Parent })
	n.B.MakeSafe(b1.Parent)
	n.S.Finalize(s1)
	v.keeps("not vouched for", a1, b1)

	rollups[0].Distort(nil)
	n.B.MakeSafe(b1)
	v.shows("finalized", b1)
	v.told()
}

func TestDerived_UnderASupernodeFinalityWaitsForTheVerifiedHead(t *testing.T) {
	n, v, rollups := derived(t, 1)
	a := grow(n.A, 2)
	n.derive(a[0])
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.Safe = a[0] })

	n.S.Finalize(n.derive(a[1]))
	v.shows("finalized", a[0])
	v.keeps("cross-safe", a[1])
	rollups[0].Distort(nil)
	v.shows("finalized", a[1])
}

func TestDerived_OneRollupNodeOfThreeNeitherPostsNorHoldsBack(t *testing.T) {
	n, v, rollups := derived(t, 3)
	a1 := n.A.Add(hello)
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = a1, a1 })
	v.keeps("cross-unsafe", a1)

	rollups[0].Hold(chaintest.Everything)
	n.S.Finalize(n.derive(a1))
	v.shows("finalized", a1)
}

func TestDerived_ANodeThatHasMissedAReorganizationPostsNothingAgain(t *testing.T) {
	n, v, rollups := derived(t, 1)
	a1, b1 := n.pair()
	n.derive(b1)
	s2 := n.derive(a1)
	v.shows("cross-safe", b1)

	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = s2 })
	n.S.Finalize(replace(s2))
	v.told("settlement-reorg S2:")
	v.keeps("cross-unsafe", a1, b1)
	v.keeps("cross-unsafe", a1, b1) // A credit that has to wait takes longer than a notice.

	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = nil, nil })
	n.derive(a1)
	rollups[0].Distort(nil)
	v.shows("cross-safe", b1)
	v.told("settlement-reorg S2:")
}

// The node is slow to see a reorganization, and gives settlement's head as current_l1 meanwhile.
func TestDerived_ABlockWhoseBatchIsGoneIsNeverFinalized(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1 := n.A.Add(hello)
	s1 := n.derive(a1)
	v.shows("cross-safe", a1)
	n.S.Finalize(replace(s1))
	v.told("settlement-reorg S1:")
	v.keeps("cross-unsafe", a1)
	v.keeps("cross-unsafe", a1)

	n.S.Finalize(n.derive(a1))
	v.shows("finalized", a1)
}

func TestDerivedChainsArePostedWhileTheyCatchUp(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	allDerived(v)
	v.follows(n.A).RollupNodes = []string{n.A.ServeRollupNode(t, n.S).URL}
	a := grow(n.A, 4200)
	n.derive(n.A.Head())

	// A validator reads 2,048 blocks at a time, and can get no further than the first lot.
	n.A.Forget(a[2100])
	v.start()
	// It then has no fresh reading of A, and so vouches for no level.
	waitFor(t, "the first lot to be posted", func() bool {
		posted := v.status().Chains[0].Posted
		return posted != nil && posted.Number > 0
	})
}

func TestDerived_AChainWithNoSafeHeadIsATroubleThatNamesItsConsumers(t *testing.T) {
	n, v, rollups := derived(t, 1)
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = nil, nil })
	_, b1 := n.pair()
	n.derive(b1)
	n.keepProducing(n.S, 500*time.Millisecond)

	waitFor(t, "A to be blamed for B's wait", func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(trouble api.Trouble) bool {
			return trouble.ChainID == n.A.ID && slices.Contains(trouble.HoldsUp, n.B.ID)
		})
	})
}

func TestDerivedChainsCanBeAdded(t *testing.T) {
	var added config.Chain
	n, v := alone(t, func(v *node) {
		added, v.config.Network.Chains = *v.follows(v.C), v.config.Network.Chains[:2]
		delete(v.endpoints, v.C)
	}, allDerived)
	c1 := n.C.Add(hello)
	n.S.Finalize(n.derive(c1))
	request := api.ChainRequest{
		ChainID: n.C.ID, Endpoints: []string{added.RPC},
		Anchor: c1.Parent.Block, AnchorTimestamp: hexutil.Uint64(c1.Parent.Time),
	}
	add := func() error { return v.admin.Call(t.Context(), nil, "admin_addChain", request) }
	waitFor(t, "a refusal", func() bool { return strings.Contains(fmt.Sprint(add()), "the network has no inbox") })

	request.Derived = true
	waitFor(t, "a refusal", func() bool { return strings.Contains(fmt.Sprint(add()), "the chain has no rollup node") })

	request.RollupNodes = []string{n.C.ServeRollupNode(t, n.S).URL}
	n.S.Finalize(n.S.Add())
	// The call fails if the chain's node is slow to answer.
	waitFor(t, "C to be added", func() bool { return add() == nil || len(v.status().Chains) == 3 })
	v.says(c1.Message(0), "valid finalized")
}

// The node is in a reset when the chains are confirmed, and says by current_l1 that it has yet to catch up.
func TestDerivedChainsShowNoLowerFinalizedHeadAfterARestore(t *testing.T) {
	n, v, rollups := derived(t, 1)
	restore := v.backUp()
	a1 := n.A.Add()
	s1 := n.derive(a1)
	a2, b1 := n.pair()
	n.S.Finalize(n.derive(a2, b1))
	v.shows("finalized", a2, b1)

	restore()
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.CurrentL1, s.LocalSafe, s.Safe = s1, a1, a1 })
	n.ticks(n.S)
	v.confirm()
	v.keeps("cross-unsafe", n.C.Add())
	if heads := v.status().Chains[0].Heads; heads.Finalized != nil {
		t.Fatalf("A's finalized head is %v, and was A2", heads.Finalized)
	}
	rollups[0].Distort(nil)
	v.neverShowsLess(a2, b1)
}

func TestDerived_OneNodeThatIsResettingLowersNoHeadAfterARestore(t *testing.T) {
	n, v, rollups := derived(t, 3)
	restore := v.backUp()
	a1 := n.A.Add()
	n.S.Finalize(n.derive(a1))
	v.shows("finalized", a1)

	restore()
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = a1.Parent, a1.Parent })
	rollups[1].Hold(chaintest.Everything)
	n.ticks(n.S)
	v.confirm()
	v.neverShowsLess(n.B.Head())
	v.keeps("cross-unsafe", n.B.Add())
	if heads := v.status().Chains[0].Heads; heads.Finalized != nil {
		t.Fatalf("A's finalized head is %v, and was A1", heads.Finalized)
	}
	rollups[1].Heal()
	v.neverShowsLess(a1)
}

// A's nodes have frozen while they call A1 safe. As they thaw, their new head is heard before their new safe head.
func TestDerived_ASafeHeadFromBeforeASignOfLifeRaisesNothing(t *testing.T) {
	for _, level := range []string{"cross-unsafe", "cross-safe"} {
		t.Run(level, func(t *testing.T) {
			var rollup *chaintest.RollupNode
			n, v := alone(t, allDerived, func(v *node) {
				rollup = v.A.ServeRollupNode(t, v.S)
				v.follows(v.A).RollupNodes, v.follows(v.A).BlockTime = []string{rollup.URL}, time.Hour
			})
			if level == "cross-unsafe" { // A node that names no block of settlement posts nothing.
				rollup.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1, s.HeadL1 = nil, nil })
			} else { // It froze before it could finalize A1.
				rollup.Distort(func(s *chaintest.SyncStatus) { s.Finalized = n.anchors[n.A] })
			}
			a1 := n.A.Add(hello)
			v.keeps("cross-unsafe", a1)
			n.S.Finalize(n.derive(a1))
			v.keeps(level, a1)
			waitFor(t, "the nodes to be asked again", v.waitedForNodes())

			rollup.Hold(chaintest.Everything)
			n.A.MakeSafe(a1.Parent)
			n.keepProducing(n.A, 500*time.Millisecond)
			if level == "cross-safe" { // It is no longer posted. A finalized block would be vouched for all the same.
				v.keeps("not vouched for", a1)
				n.A.MakeSafe(a1)
				rollup.Heal()
			}
			v.keeps(level, a1)
		})
	}
}

func TestDerived_LogsFromBeforeTheActivationAreNoMessages(t *testing.T) {
	n, v := alone(t, countSeconds, func(v *node) { v.follows(v.A).Activation = genesisTime + 2 })
	a := grow(n.A, 3)

	v.says(a[2].Message(0), "valid cross-unsafe")
	v.says(a[0].Message(0), "invalid not-activated")
	v.shows("invalid", n.B.Add(consume(a[0].Message(0))))
}
