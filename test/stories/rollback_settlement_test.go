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

// One voter last heard settlement before the reorganization that dropped A1's batch. Everyone has had the notice of that.
func TestRollback_ABatchThatIsKnownToBeDroppedHidesNoRollback(t *testing.T) {
	for _, trouble := range []string{"only that voter hears A", "settlement then dies"} {
		t.Run(trouble, func(t *testing.T) {
			n, voters := threeVoters(t)
			a1, b1 := n.pair()
			for _, v := range voters[1:] {
				delay(v.endpoints[n.S], chaintest.Receipts, 500*time.Millisecond) // So the first voter reads it too.
			}
			batch := n.S.Add(post(a1))
			for _, v := range voters {
				v.shows("cross-safe", a1)
				v.shows("cross-unsafe", b1)
			}
			refusesAll(voters[0].endpoints[n.S])
			time.Sleep(time.Second / 2)
			replace(batch)
			voters[1].shows("cross-unsafe", a1)
			lost := map[string]*chain{"only that voter hears A": n.A, "settlement then dies": n.S}[trouble]
			for _, v := range voters[1:] {
				refusesAll(v.endpoints[lost])
			}
			time.Sleep(time.Second / 2)
			replace(a1)
			if lost == n.S {
				voters[1].invalidatesOnceSettlementIsBack(b1)
			}
			voters[1].shows("invalid", b1)
		})
	}
}

// A's batch differs from A1, and settlement dies just after it is recorded. A then drops A1 for a third block. A1 is gone whatever became of the batch.
func TestRollback_AConflictThatWaitsForSettlementHidesNoRollback(t *testing.T) {
	inBothWays(t, func(t *testing.T, leaving func(*node, *block) func()) {
		n := newNetwork(t)
		v := n.configure("validator-0")
		v.follows(n.S).BlockTime = 12 * time.Second
		a1, b1 := n.pair()
		v.start()
		n.S.Add()
		v.shows("cross-unsafe", b1)
		leave := leaving(v, a1)
		n.S.Add(post(a1.Parent.Child(hello)))
		waitFor(t, "the batch to be recorded", func() bool { return v.ask(checkOf(a1.Message(0), api.LocalUnsafe)) == "retry not-seen" })
		refusesAll(v.endpoints[n.S])
		leave()
		defer n.keepProducing(n.S, time.Second)()
		v.invalidatesOnceSettlementIsBack(b1)
	})
}

// Belay halts. Notices go on once settlement is back on its final branch.
func TestRollbackIsReportedAfterSettlementHasBrokenItsFinality(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	c1 := n.C.Add(hello)
	final := n.S.Add(post(c1))
	n.S.Finalize(final)
	v.shows("finalized", c1)
	v.shows("cross-unsafe", b1)
	n.S.Finalize(replace(final))
	waitFor(t, "the halt", func() bool { return v.ask(checkOf(a1.Message(0), api.LocalUnsafe)) == "retry halted" })
	replace(a1)
	v.neverShows(5*time.Second, "invalid", b1) // The rival may have the batch.
	n.S.Finalize(n.S.Move(final))
	n.S.Add()
	v.shows("invalid", b1)
}

// A leaves A1, and settlement's newest block is slow to read. The next one posts A1, and only then does C consume it.
// There is no moment after C1's publication at which A1 was unposted.
func TestRollbackInvalidatesNoConsumerThatCameAfterTheBatch(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	first := n.S.Head().Child(hello)
	batch, served := first.Child(post(a1)), new(atomic.Bool)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
		if !served.Load() || strings.Contains(reply, batch.Hash.Hex()) {
			return ""
		}
		return reply
	})
	n.S.Move(first)
	replace(a1)
	time.Sleep(2 * time.Second)
	n.S.Move(batch)
	time.Sleep(1200 * time.Millisecond)
	c1 := n.C.Add(consume(a1.Message(0)))
	v.hears(n.C)
	served.Store(true)
	v.outlasts(2*time.Second, c1)
	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", c1)
}

// Settlement is dead. A reader's heartbeats keep coming, but all that is sent to it takes 4.5 s. So it has no quorum, and its word never comes in time.
func TestRollbackDoesNotWaitForAReaderThatIsTooFarAwayToHaveAQuorum(t *testing.T) {
	n := newNetwork(t)
	all, between := n.foundLinked(3, 1)
	a1, b1 := n.startWithPair(all...)
	between.slowToReach(4500*time.Millisecond, all[3], all[:3]...)
	for _, v := range all {
		refusesAll(v.endpoints[n.S])
	}
	replace(a1)
	all[0].invalidatesOnceSettlementIsBack(b1)
}

// This is TestRollbackInvalidatesNoConsumerThatCameAfterTheBatch, but C1 is slow to be read.
func TestRollbackInvalidatesNoConsumerThatCameAfterTheBatchAndIsReadLate(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	first := n.S.Head().Child(n.idleBatch())
	batch, served := first.Child(post(a1)), new(atomic.Bool)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
		if !served.Load() || strings.Contains(reply, batch.Hash.Hex()) {
			return ""
		}
		return reply
	})
	v.endpoints[n.C].Hold(chaintest.Receipts)
	n.S.Move(first)
	replace(a1)
	v.hears(n.A)
	time.Sleep(2 * time.Second)
	n.S.Move(batch)
	time.Sleep(1200 * time.Millisecond)
	c1 := n.C.Add(consume(a1.Message(0)))
	v.shows("needs receipts C1", c1)
	served.Store(true)
	v.outlasts(2*time.Second, c1)
	v.endpoints[n.C].Heal()
	v.outlasts(2*time.Second, c1)
	v.endpoints[n.S].Heal()
	v.shows("cross-unsafe", c1)
}

// A's nodes show a rival, and settlement's newest block cannot be read. Nothing new may be built on A1 or B1 meanwhile.
func TestRollbackThatWaitsForSettlementIsInDoubtAndSaysSo(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.endpoints[n.S].Hold(chaintest.Receipts)
	n.S.Add()
	replace(a1)
	v.hears(n.A)
	v.withholds(a1.Message(0), b1.Message(0))
	waitFor(t, "the status to name the wait, and the command that ends it", func() bool {
		return slices.ContainsFunc(v.status().Diagnosis, func(trouble api.Trouble) bool {
			return trouble.Kind == api.TroubleKind(api.ProblemAwaitsSettlement) && strings.Contains(trouble.Advice, "belay void 1 "+a1.Hash.Hex())
		})
	})
	v.told()
	v.endpoints[n.S].Heal()
	v.told("rollback A1: A0 B0")
}
