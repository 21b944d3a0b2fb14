package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// In these stories some evidence is missing for a while, and Belay must wait for it. A case named "control" lacks the fault.

// A1 and B1 are posted in a final block, and A then leaves A1.
func TestRollback_APostedBlockOutlastsAnOutageOfSettlement(t *testing.T) {
	cases := []string{"control", "control with quick 429s", "dead", "hanging", "slow 429s", "429s and then dead", "announced", "low head"}
	eachCase(t, cases, func(t *testing.T, how string) {
		n := newNetwork(t)
		v := n.configure("validator-0")
		a1, b1 := n.startWithPair(v)
		e := v.endpoints[n.S]
		switch how {
		case "control":
		case "control with quick 429s":
			saysSlowDown(e)
		case "hanging":
			e.Hold(chaintest.Everything)
		case "slow 429s":
			saysSlowDownAfter(e, 4500*time.Millisecond)
		case "429s and then dead":
			saysSlowDown(e)
			time.AfterFunc(2*time.Second, func() { refusesAll(e) })
		default:
			refusesAll(e)
		}
		n.S.Finalize(n.S.Add(post(a1), post(b1)))
		switch how {
		case "announced":
			v.announces(a1, a1)
		case "low head":
			n.A.Move(a1.Parent)
		default:
			replace(a1)
		}
		v.outlasts(16*time.Second, b1)
		e.Heal()
		v.shows("finalized", a1, b1)
	})
}

// The rollback is real. Its notice may wait for settlement, but no check that rests on it may stay valid.
func TestRollback_NoCheckStaysValidWhileANoticeWaitsForSettlement(t *testing.T) {
	eachCase(t, []string{"rival", "announced", "low head"}, func(t *testing.T, how string) {
		n, voters := threeVoters(t)
		a1, b1 := n.pair()
		c1 := n.C.Add(consume(b1.Message(0)))
		for _, v := range voters {
			v.shows("cross-unsafe", c1)
			refusesAll(v.endpoints[n.S])
		}
		cause, lastValid := time.Now(), time.Duration(0)
		switch how {
		case "announced":
			voters[0].announces(a1, a1)
		case "low head":
			n.A.Move(a1.Parent)
		default:
			replace(a1)
		}
		for ; time.Since(cause) < 16*time.Second; time.Sleep(100 * time.Millisecond) {
			for _, v := range voters {
				for _, b := range []*block{a1, b1, c1} {
					if sent := time.Since(cause); strings.HasPrefix(v.ask(checkOf(b.Message(0), api.LocalUnsafe)), "valid") {
						lastValid = sent
					}
				}
			}
		}
		if lastValid > 10*time.Second {
			t.Errorf("a check was valid %v after the rollback", lastValid)
		}
		voters[2].endpoints[n.S].Heal()
		healed := time.Now()
		voters[0].told("rollback A1: A0 B0 C0")
		t.Logf("last valid at %.1f s; told %.1f s after the outage", lastValid.Seconds(), time.Since(healed).Seconds())
	})
}

func TestRollback_SomeNoticesNeedNoSettlement(t *testing.T) {
	eachCase(t, []string{"unsent", "void", "derived rival"}, func(t *testing.T, how string) {
		var (
			n *network
			v *node
		)
		switch how {
		case "derived rival":
			n, v, _ = derived(t, 1)
			n.pair()
		default:
			n, v = alone(t)
			n.pair()
		}
		a1, b1, sequencer := n.A.Head(), n.B.Head(), v.sequencerOf(n.A)
		v.shows("cross-unsafe", b1)
		refusesAll(v.endpoints[n.S])
		time.Sleep(10 * time.Second)
		cause := time.Now()
		switch how {
		case "unsent":
			announcesUnsent(t, sequencer, a1, a1, api.OutcomeRolledBack)
		case "void":
			_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.A.ID, Hash: a1.Hash, Reason: "a story"})
			must(t, err)
		default:
			replace(a1)
		}
		v.invalidatesAtAll(b1)
		t.Logf("B1 fell after %.2f s", time.Since(cause).Seconds())
	})
}

// B1 is agreed before the notice, and read only after it.
func TestRollback_AnUnreadConsumerOfAnUnsentBlockFallsWithNoSettlement(t *testing.T) {
	n, v := alone(t)
	a1, sequencer := n.A.Add(hello), v.sequencerOf(n.A)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	b1 := n.B.Add(consume(a1.Message(0)))
	v.shows("needs receipts B1", b1)
	refusesAll(v.endpoints[n.S])
	n.A.Move(a1.Parent)
	announcesUnsent(t, sequencer, a1, a1, api.OutcomeRolledBack)
	cause := time.Now()
	v.endpoints[n.B].Heal()
	v.invalidatesAtAll(b1)
	t.Logf("B1 fell after %.2f s", time.Since(cause).Seconds())
}

// A1 becomes safe, and A's node then falls back one block.
func TestDerived_ASafeBlockOutlastsALowHeadBesideSilentRollupNodes(t *testing.T) {
	eachCase(t, []string{"control", "silent"}, func(t *testing.T, how string) {
		n, v, rollups := derived(t, 1)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		if how == "silent" {
			refusesAll(rollups[0].Endpoint)
		}
		n.derive(a1)
		time.Sleep(time.Second)
		v.endpoints[n.A].Lag(a1.Parent)
		v.outlasts(14*time.Second, b1)
		rollups[0].Heal()
		v.endpoints[n.A].Lag(nil)
		v.shows("cross-safe", a1)
		v.told()
	})
}

func TestAbandon_ForceInvalidatesNoPostedBlockThatWasNotRead(t *testing.T) {
	eachCase(t, []string{"control", "settlement is dead"}, func(t *testing.T, how string) {
		n := newNetwork(t)
		v := n.configure("validator-0")
		a1, b1 := n.startWithPair(v)
		time.Sleep(3 * time.Second) // A validator that has never read settlement refuses.
		if how != "control" {
			refusesAll(v.endpoints[n.S])
		}
		n.S.Finalize(n.S.Add(post(a1), post(b1)))
		_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
		t.Log("the abandon's error:", err)
		v.outlasts(time.Second, b1)
		v.endpoints[n.S].Heal()
		v.shows("finalized", a1, b1)
	})
}

// Settlement's node answers, but lacks the block that has A1's batch.
func TestRollback_APostedBlockOutlastsASettlementNodeThatIsBehind(t *testing.T) {
	const pace = 12 * time.Second
	cases := []string{"control", "cut off from its peers", "restarts on its old head"}
	eachCase(t, cases, func(t *testing.T, how string) {
		n, v := alone(t, settlesEvery(pace))
		v.hears(n.S)
		old, e := addNow(n.S), v.endpoints[n.S]
		next := time.Tick(pace)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		if how != "control" {
			e.Lag(old)
		}
		if <-next; how == "restarts on its old head" {
			refusesAll(e)
		}
		addNow(n.S, post(a1), post(b1))
		replace(a1)
		v.outlasts(2*time.Second, b1)
		e.Heal()
		v.outlasts(2*time.Second, b1)
		e.Lag(nil)
		v.shows("cross-safe", a1, b1)
	})
}

// A has left its posted A1. Settlement's URL turns to a dropped sibling of the batch's block, which Belay never saw.
func TestRollback_APostedBlockOutlastsATurnToADroppedBranchOfSettlement(t *testing.T) {
	eachCase(t, []string{"control", "it turns", "it is a real reorganization"}, func(t *testing.T, how string) {
		n, v := alone(t, settlesEvery(12*time.Second))
		v.hears(n.S)
		dropped := addNow(n.S).ChildAt(uint64(time.Now().Unix())+1, hello)
		a1, b1 := n.pair()
		addNow(n.S, post(a1), post(b1))
		v.shows("cross-safe", b1)
		replace(a1)
		switch how {
		case "it turns":
			v.endpoints[n.S].Lag(dropped)
		case "it is a real reorganization":
			n.S.Move(dropped)
			time.Sleep(5 * time.Second)
			n.S.KeepFilling(t)
			built := time.Now()
			v.invalidatesAtAll(b1)
			t.Logf("B1 had fallen %.2f s after settlement's next block", time.Since(built).Seconds())
			return
		}
		v.outlasts(11*time.Second, b1)
		v.endpoints[n.S].Lag(nil)
		addNow(n.S)
		v.shows("cross-safe", b1)
	})
}

// One voter has read A1's batch, and no node of settlement shows it any more. A leaves A1.
func TestBatchCountsThoughItsOnlyReaderCannotSaySo(t *testing.T) {
	const pace = 12 * time.Second
	eachCase(t, []string{"control", "it is cut off and dies"}, func(t *testing.T, how string) {
		n := newNetwork(t)
		voters, between := n.foundLinked(3, 0)
		for _, v := range voters {
			settlesEvery(pace)(v)
		}
		start(voters...)
		voters[0].seesMove(n.S)
		a1, b1 := n.pair()
		for _, v := range voters {
			v.shows("cross-unsafe", b1)
		}
		time.Sleep(pace)
		voters = leaderFirst(voters)
		if how != "control" {
			between.sever(voters[2], voters[0])
			between.sever(voters[2], voters[1])
		}
		voters[2].aloneReads(voters[:2], post(a1), post(b1))
		if how != "control" {
			voters[2].kill()
		}
		replace(a1)
		voters[0].outlasts(10*time.Second, b1)
	})
}
