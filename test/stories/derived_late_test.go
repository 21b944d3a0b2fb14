package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// Belay cannot read a derived chain's batches. Each of these stories shows a promised time that it misses for that.

// buildsSlowly configures a block time that outlasts every wait of a story.
func buildsSlowly(pick func(*network) *chain) func(*node) {
	return func(v *node) { v.follows(pick(v.network)).BlockTime = time.Minute }
}

func TestDerived_ARewindIsReportedInTimeThoughNoNodeGivesASafeHead(t *testing.T) {
	open := known.Table{
		"low-head":     {Bug: "silent-rollup-nodes", Failure: `LATE: B1 is invalid only after`},
		"announcement": {Bug: "silent-rollup-nodes", Failure: `LATE: B1 is invalid only after`},
	}
	eachCase(t, []string{"low-head", "announcement"}, func(t *testing.T, name string) {
		if open.Bug(t) {
			return
		}
		n, v, op := withOpNode(t, chainA)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		refusesAll(op.Endpoint)

		if name == "announcement" {
			v.announces(a1, a1)
		}
		n.A.Move(a1.Parent)
		v.showsInTime(cascadeTime, "invalid", b1, "the rollup node's return, and a rival", func() {
			op.Heal()
			n.A.Add() // After a stall of the machine, the low head alone would prove nothing.
		})
	})
}

func TestDerived_AForgeryOfASafeBlockFallsInTimeThoughItsChainIsSlow(t *testing.T) {
	if known.Bug(t, "slow-derived-chain", `LATE: B1 is invalid only after`) {
		return
	}
	n, v, _ := withOpNode(t, chainA, buildsSlowly(chainA))
	a1 := addNow(n.A, hello)
	n.derive(a1)
	v.shows("cross-safe", a1)

	b1 := addNow(n.B, consume(forged(a1.Message(0))))
	v.showsInTime(cascadeTime, "invalid", b1, "A's next block", func() { n.ticks(n.A) })
}

// B1 falls with A1, whose log reappears.
func TestDerived_ASafeBlockIsJudgedAfreshInTimeThoughItsChainIsSlow(t *testing.T) {
	if known.Bug(t, "slow-derived-chain", `LATE: B1 is cross-unsafe only after`) {
		return
	}
	n, v, _ := withOpNode(t, chainB, buildsSlowly(chainB))
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello)))
	v.shows("invalid", b1)

	n.derive(b1)
	n.A.KeepFilling(t)
	v.showsInTime(recoveryTime, "cross-unsafe", b1, "B's next block", func() { n.every(time.Second, func() { n.B.Add() }) })
}

// trailsSettlement has a rollup node give settlement's present head as current_l1, until the test heals it.
func (n *network) trailsSettlement(op *chaintest.RollupNode) (heal func()) {
	reached := n.S.Head()
	op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = reached })
	return func() { op.Distort(nil) }
}

func TestDerived_ASafeBlockIsCrossSafeInTime(t *testing.T) {
	if known.Bug(t, "late-credit", `LATE: A1 is cross-safe only after`) {
		return
	}
	n, v, rollups := derived(t, 1)
	a1, heal := n.A.Add(hello), n.trailsSettlement(rollups[0])
	v.shows("cross-unsafe", a1)

	n.derive(a1)
	v.showsInTime(recoveryTime, "cross-safe", a1, "its nodes have borne its batch out", heal)
}

// The batch lands as A announces the block, so the announcement does nothing. A's current_l1 trails.
func TestDerived_AnAnnouncedBlockThatIsSafeIsValidAgainInTime(t *testing.T) {
	if known.Bug(t, "announced-safe-block", `LATE: A1 is .* only after`) {
		return
	}
	n, v, rollups := derived(t, 1)
	a1, a2, heal := n.A.Add(hello), n.A.Add(hello), n.trailsSettlement(rollups[0])
	v.shows("cross-unsafe", a2)
	n.derive(a1)
	v.announces(a1, a2)

	replace(a2)
	vouched := func() bool { return strings.HasPrefix(v.ask(checkOf(a1.Message(0), api.LocalUnsafe)), "valid") }
	comesInTime(t, recoveryTime, "A1 is valid", vouched, "its nodes have borne its batch out", heal)
}

func TestDerived_ARestoredChainShowsItsHeadsInTime(t *testing.T) {
	open := known.Table{

		"dead": {Bug: "restored-derived-chain", Failure: `LATE: A shows its heads only after`},
	}
	eachCase(t, []string{"alive", "dead"}, func(t *testing.T, name string) {
		if open.Bug(t) {
			return
		}
		n, v, rollups := derived(t, 1)
		restore := v.backUp()
		a1 := n.A.Add(hello)
		n.S.Finalize(n.derive(a1))
		v.shows("finalized", a1)
		n.S.Add()

		restore()
		awaited, end := "settlement's finality", n.keepFinalizing
		if name == "dead" {
			refusesAll(v.endpoints[n.A])
			refusesAll(rollups[0].Endpoint)
			n.keepFinalizing()
			awaited, end = "its nodes' return", func() { v.endpoints[n.A].Heal(); rollups[0].Heal() }
		}
		v.confirm()
		shown := func() bool { return v.status().Chains[0].Heads.Finalized != nil }
		comesInTime(t, recoveryTime, "A shows its heads", shown, awaited, end)
	})
}

func TestDerived_TheConsumerOfADeadChainsFinalBatchIsFinalizedInTime(t *testing.T) {
	if known.Bug(t, "dead-derived-chain", `LATE: B1 is finalized only after`) {
		return
	}
	n, v, op := withOpNode(t, chainA)
	a1, b1 := n.pair()
	n.derive(a1)
	n.S.Add(post(b1))
	v.shows("cross-safe", b1)
	refusesAll(v.endpoints[n.A])
	refusesAll(op.Endpoint)
	v.has(n.A, api.ProblemSilent)

	n.keepFinalizing()
	_ = v.abandonByForce(n.A) // That would do for a chain that posts to the inbox.
	v.showsInTime(recoveryTime, "finalized", b1, "the return of A's nodes", func() { v.endpoints[n.A].Heal(); op.Heal() })
}
