package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/test/chaintest"
)

// comesBack waits until some blocks that were invalid have a standing.
func (v *node) comesBack(want string, blocks ...*block) {
	v.t.Helper()
	for _, b := range blocks {
		sources := v.sourcesBuild()
		own := atFillPace(b.Chain.Fill) // A block is judged afresh only once its chain has shown a sign of life.
		v.eventually(b.String(), want, func() { sources(); own() }, func() string { return v.standing(b) })
	}
}

func TestDerived_ARivalUnpostsABlock(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	s1 := n.derive(a1)
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)

	rival := replace(a1)
	n.A.MakeSafe(rival)
	v.told("rollback A1: A0 B0")
	n.S.Finalize(s1)
	v.shows("finalized", rival)
	v.says(a1.Message(0), "invalid rolled-back")
}

func TestDerived_ARivalOfAFinalizedBlockHalts(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	n.S.Finalize(n.derive(a1))
	v.shows("finalized", a1)

	replace(a1)
	waitFor(t, "a halt", func() bool { return v.status().Halt != nil })
	v.says(c1.Message(0), "retry halted")
	v.shows("finalized", a1)
}

func TestDerived_ASafeConsumerStandsIfItsLogReappears(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	b2, c1 := n.B.Add(hello), n.C.Add(consume(a1.Message(0)))
	v.shows("cross-unsafe", b2, c1)
	again := n.A.Move(a1.Parent.Child(hello))
	v.told("rollback A1: A0 B0 C0")
	v.shows("cross-unsafe", again)
	v.says(b2.Message(0), "invalid invalid-block")

	n.S.Finalize(n.derive(again, b1))
	n.A.KeepFilling(t)
	n.B.KeepFilling(t)
	v.says(b1.Message(0), "valid finalized")
	v.keeps("cross-unsafe", b2)
	v.owes(n.B, "nothing")
	v.shows("invalid", c1)
	v.told("rollback A1: A0 B0 C0")
}

func TestDerived_ASafeConsumerFailsWithAnAlarmUntilItsSourceReturns(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.told("rollback A1: A0 B0")

	n.derive(b1)
	v.has(n.B, api.ProblemSafeInvalid)
	n.derive(n.B.Add())
	v.keeps("invalid", b1)
	v.says(b1.Message(0), "invalid invalid-block")
	v.told("rollback A1: A0 B0")

	// A's batcher had sent A1 too. Its nodes go back to it, and nothing is built on it.
	n.A.Move(a1)
	n.derive(a1)
	v.comesBack("cross-safe", a1, b1)
}

// B1 fell with A1, whose log has reappeared. But it also consumes from C1, which is not safe, and stays invalid.
func TestDerived_ASafeConsumerStaysInvalidUntilAllItsLogsAreBack(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1 := n.A.Add(hello)
	c1 := n.C.Add(consume(a1.Message(0)))
	b1 := n.B.Add(consume(a1.Message(0)), consume(c1.Message(0)))
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello)))

	n.derive(b1)
	v.has(n.B, api.ProblemSafeInvalid)
	v.keeps("invalid", b1)
	v.told("rollback A1: A0 B0 C0")

	n.derive(c1)
	v.comesBack("cross-unsafe", b1, c1)
	v.told("rollback A1: A0 B0 C0")
}

func TestDerived_ASafeConsumerStaysInvalidWhileItsReceiptsAreLate(t *testing.T) {
	n, v, rollups := derived(t, 1)
	b1 := n.B.Add(hello)
	a1 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a1)
	v.shows("cross-unsafe", replace(b1))

	v.stop()
	v.endpoints[n.A].Hold(chaintest.Receipts)
	n.derive(a1)
	v.start().has(n.A, api.ProblemSafeInvalid)
	a2 := a1.Child() // It is safe by the time that it is shown.
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = a2, a2 })
	v.keeps("invalid", a1)
	v.keeps("invalid", a1, n.A.Move(a2))
	v.told("rollback B1: A0 B0")
}

// B2 is judged afresh with its parent, and may fail.
func TestDerived_AnInvalidBlockIsNotShownLiveWhileItIsJudgedAfresh(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	_, b2 := n.pair()
	v.shows("cross-unsafe", b2)
	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello).Child()))

	n.derive(b1)
	n.A.KeepFilling(t)
	n.B.KeepFilling(t)
	waitFor(t, "B1 to stand, and B2 to fail", func() bool {
		head := v.status().Chains[1].Heads.LocalUnsafe
		report, err := v.client.BlockByHash(t.Context(), n.B.ID, b2.Hash)
		if (head != nil && *head == b2.Block) || (err == nil && report.Standing == api.Live) {
			t.Fatal("B2 is shown live")
		}
		return head != nil && *head == b1.Block
	})
	v.shows("invalid", b2)
}

func TestDerived_ABlockThatWasLeftAsToldIsNotReportedAgainWhenItsBatchLands(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	again := n.A.Move(a1.Parent.Child(hello))
	v.told("rollback A1: A0 B0")
	v.shows("cross-unsafe", again, replace(b1))

	n.derive(again, b1)
	n.B.Move(b1)
	v.comesBack("cross-safe", b1)
	v.told("rollback A1: A0 B0", "rollback B1': B0")
}

func TestDerived_AVoidedOrForgedBlockStaysInvalidThoughItIsSafe(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.B.ID, Hash: b1.Hash, Reason: "a story"})
	must(t, err)
	c1 := n.C.Add(consume(forged(a1.Message(0))))
	v.shows("invalid", c1)

	n.S.Finalize(n.derive(a1, b1, c1))
	v.has(n.B, api.ProblemSafeInvalid)
	v.has(n.C, api.ProblemSafeInvalid)
	v.keeps("invalid", b1, c1)
	v.told("voided B1: B0", "invalid-message C1: C0")
}

// The replicas keep the blocks. While the rollup node is in a reset, nothing shows that they are not safe.
func TestDerived_AnAnnouncementWaitsForTheSafeHead(t *testing.T) {
	n, v, rollups := derived(t, 1)
	a1, b1 := n.pair()
	a2, b2 := n.pair()
	v.shows("cross-unsafe", b2)
	rollups[0].Distort(func(s *chaintest.SyncStatus) { s.LocalSafe, s.Safe = nil, nil })
	n.derive(a1)

	n.ticks(n.S)
	v.announces(a1, a2)
	v.withholds(a1.Message(0))
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	v.told()

	rollups[0].Distort(nil)
	v.told("rollback A2: A1 B1")
	v.shows("cross-unsafe", b1)
}

// As under op-supernode, the chain replaces a block that it had called safe.
func TestDerived_ASafeBlockThatItsChainReplacesAsToldFallsOnlyOnce(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	n.derive(b1)
	v.shows("cross-unsafe", b1)
	waitFor(t, "B1 to be posted", func() bool {
		posted := v.status().Chains[1].Posted
		return posted != nil && *posted == b1.Block
	})

	n.B.MakeSafe(b1.Parent)
	replace(a1)
	v.keeps("invalid", b1)
	v.shows("cross-unsafe", replace(b1))
	v.told("rollback A1: A0 B0")
}

// A rival would un-post A1, and nobody would see it.
func TestDerived_WhatRestsOnASilentChainGetsRetryUntilThatIsHeard(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1, b1 := n.pair()
	s1 := n.derive(a1, b1)
	v.shows("cross-safe", b1)

	v.endpoints[n.A].Hold(chaintest.Everything)
	check := checkOf(b1.Message(0), api.CrossSafe)
	time.Sleep(time.Second) // A healthy node may trail by that much.
	if got := v.ask(check); got == "valid cross-safe" {
		t.Error("B1 is cross-safe, though A has been unheard for a second")
	}
	eventually(t, "the answer", "retry unconfirmed", func() string { return v.ask(check) })
	v.cannotAbandon(n.A)
	v.endpoints[n.A].Heal()
	v.says(b1.Message(0), "valid cross-safe")
	n.S.Finalize(s1)
	v.says(b1.Message(0), "valid finalized")
}

// No batch can show that the backup's A1 has been replaced.
func TestDerived_AnAbandonAfterARestoreLinksNothingToTheBackupsBranch(t *testing.T) {
	n, v, _ := derived(t, 1)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	restore := v.backUp()
	again := n.A.Move(a1.Parent.Child(hello))
	v.shows("cross-unsafe", again)
	b1 := n.B.Add(consume(again.Message(0)))
	n.S.Finalize(n.derive(again, b1))
	v.shows("finalized", b1)

	restore()
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.confirm()
	v.cannotAbandon(n.A)
	v.keeps(quorum.ErrCatchingUp.Error(), a1)

	v.endpoints[n.A].Heal()
	v.shows("rolled-back", a1)
	n.keepFinalizing()
	v.neverShowsLess(again, b1)
}

func TestAConsumerOfANewBlockStandsThoughAnAncestorOfTheInvalidOneFallsLater(t *testing.T) {
	n, v := alone(t)
	a1, a2 := n.A.Add(), n.A.Add(hello)
	v.shows("cross-unsafe", a2)
	void := func(b *block) {
		_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: b.Hash, Reason: "a story"})
		must(t, err)
		v.shows("invalid", b)
	}
	void(a2)

	v.endpoints[n.A].Hold(chaintest.Everything)
	again := n.A.Move(a1.Parent.Child().Child(hello))
	b1 := n.B.Add(consume(again.Message(0)))
	v.shows("needs source A2", b1)
	void(a1)
	v.keeps("needs source A2", b1)
	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
}
