package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// A's only node stays on an invalid block while A rebuilds it with the same log. C then consumes that log.
func TestNode_AFrozenOneInvalidatesNoConsumerOfARebuiltLog(t *testing.T) {
	cases := []string{"control", "no block time", "no block time and meaningless timestamps", "it thaws onto one old block"}
	eachCase(t, cases, func(t *testing.T, how string) {
		meaningless, begun := strings.HasSuffix(how, "meaningless timestamps"), genesisTime
		if meaningless {
			begun = savedGenesisTime
		}
		n := networkSince(t, begun)
		v := n.configure("validator-0")
		if v.follows(n.A).BlockTime = 2 * time.Second; strings.HasPrefix(how, "no block time") {
			v.follows(n.A).BlockTime = noBlockTime
		}
		v.start()
		standing := "cross-unsafe"
		if meaningless { // A counts seconds from 2023. Its neighbours do too, but for their fillers.
			countSeconds(v)
			n.A.SetMode(chaintest.History)
			standing = "not vouched for"
		}
		b1 := n.B.Add(hello)
		a1 := n.A.Add(hello, consume(b1.Message(0)))
		v.shows(standing, a1)
		v.endpoints[n.A].Lag(a1)
		a2 := n.A.Add()
		replace(b1)
		v.shows("invalid", a1)
		again := n.A.Move(a1.Parent.ChildAt(a1.Time, hello))
		c1 := n.C.Add(consume(again.Message(0)))
		v.outlasts(12*time.Second, c1)
		if how == "it thaws onto one old block" {
			v.endpoints[n.A].Lag(a2)
			v.outlasts(3*time.Second, c1)
		}
		v.endpoints[n.A].Lag(nil)
		n.every(time.Second, func() { addNow(n.A) })
		n.C.KeepFilling(t)
		v.shows("cross-unsafe", c1)
	})
}

// Settlement's node restarts, and catches up block by block. It has yet to reach the one with A1's batch.
func TestNode_OneOfSettlementThatCatchesUpUnpostsNothing(t *testing.T) {
	const pace = 12 * time.Second
	n, v := alone(t, settlesEvery(pace))
	v.hears(n.S)
	old, e := addNow(n.S), v.endpoints[n.S]
	next := time.Tick(pace)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	e.Lag(old)
	<-next
	addNow(n.S)
	<-next
	refusesAll(e)
	batch := addNow(n.S, post(a1), post(b1))
	replace(a1)
	v.outlasts(2*time.Second, b1)
	e.Heal()
	v.outlasts(2*time.Second, b1)
	e.Lag(batch.Parent)
	v.outlasts(4*time.Second, b1)
	e.Lag(nil)
	v.shows("cross-safe", a1, b1)
}

// The old voter's node of settlement is cut off. After the new cluster's halt it gets one block from before the takeover.
func TestTakeover_AnOldVoterSaysNothingValidAsItsNodeCatchesUp(t *testing.T) {
	eachCase(t, []string{"control", "one old block"}, oldVotersNodeCatchesUp)
}

// Such a node may be catching up, and hide a takeover. So not even a finalized log is valid.
func TestTakeover_NothingIsValidWhileSettlementsTimestampsAreMeaningless(t *testing.T) {
	n := networkSince(t, savedGenesisTime)
	n.goesLive.Do(func() {}) // Its chains count seconds from 2023.
	v := n.configure("validator-0").start()
	final := n.finalize(1, hello)[0]
	stop := n.keepProducing(n.S, time.Second)
	v.hears(n.S)
	v.neverSays(10*time.Second, "valid", final.Message(0), api.Finalized)
	stop()
	n.every(time.Second, func() { addNow(n.S) })
	v.says(final.Message(0), "valid finalized")
}

func oldVotersNodeCatchesUp(t *testing.T, how string) {
	n := newNetwork(t)
	old, fresh := n.configure("validator-0"), n.elsewhere()
	settlesEvery(3 * time.Second)(old)
	settlesEvery(3 * time.Second)(fresh)
	stop := n.keepProducing(n.S, time.Second)
	final, backup := old.start().finalizeAndBackUp()
	takeover := takeoverIn(t, fresh.takeOverUnseen(backup, old))
	fresh.start()
	old.outlives(final)
	stop()
	if how != "control" {
		old.endpoints[n.S].Lag(n.S.Head())
	} else {
		old.endpoints[n.S].Lag(addNow(n.S))
		old.hears(n.S)
	}
	unseen := n.S.Add()
	n.S.Finalize(addNow(n.S, takeover))
	n.ticks(n.S)
	fresh.halt("held by the new cluster")
	old.endpoints[n.S].Lag(unseen)
	old.neverSays(5*time.Second, "valid", final.Message(0), api.Finalized)
}

// After a restore A's node comes back on an older disk, and catches up at several times A's pace.
func TestDerived_ARestoreShowsNoLowerFinalizedHeadWhileTheNodeCatchesUp(t *testing.T) {
	n, v, op := withOpNode(t, chainA, func(v *node) { v.follows(v.A).BlockTime = 2 * time.Second })
	restore, e := v.backUp(), v.endpoints[n.A]
	var old []*block
	for ago := uint64(80); ago > 0; ago -= 2 {
		old = append(old, n.A.Move(n.A.Head().ChildAt(uint64(time.Now().Unix())-ago)))
	}
	final := n.A.Head()
	addNow(n.S) // A batch is newer than its blocks.
	n.S.Finalize(n.derive(final))
	n.A.Finalize(final)
	n.ticks(n.A)
	n.keepFinalizing()
	v.shows("finalized", final)

	lag := func(b *block) {
		e.Lag(b)
		op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1, s.LocalSafe, s.Safe, s.Finalized = n.anchors[n.S], b, b, b })
	}
	lag(old[0])
	restore()
	v.confirm()
	for _, b := range old {
		lag(b)
		time.Sleep(300 * time.Millisecond)
		if head := v.status().Chains[0].Heads.Finalized; head != nil && head.Number < final.Number {
			t.Fatalf("WRONG: %v was finalized, and now the finalized head is %v", final, n.A.NameOf(*head))
		}
	}
	e.Lag(nil)
	op.Distort(nil)
	v.shows("finalized", final)
}
