package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// A's only node stays on an invalid block while A rebuilds it with the same log. C then consumes that log.
func TestNode_AFrozenOneFellsNoConsumerOfARebuiltLog(t *testing.T) {
	open := known.Table{
		"no_block_time_and_meaningless_timestamps": {Bug: "trailing-node", Failure: `sound C1 is invalid`},
	}
	cases := []string{"control", "no block time", "no block time and meaningless timestamps", "it thaws onto one old block"}
	eachCase(t, cases, func(t *testing.T, how string) {
		if open.Bug(t) {
			return
		}
		n, v := alone(t, func(v *node) {
			if !strings.HasPrefix(how, "no block time") {
				v.follows(v.A).BlockTime = 2 * time.Second
			}
		})
		v.hears(n.A)
		n.ticks(n.S)
		add := addNow
		if strings.HasSuffix(how, "meaningless timestamps") {
			add = (*chain).Add
		}
		b1 := add(n.B, hello)
		a1 := n.A.Add(hello, consume(b1.Message(0)))
		v.shows("cross-unsafe", a1)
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
		n.ticks(n.A)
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
	open := known.Table{"meaningless-timestamps": {Bug: "trailing-node", Failure: `WRONG`}}
	eachCase(t, []string{"control", "its first true timestamp", "meaningless-timestamps"}, func(t *testing.T, how string) {
		if !open.Bug(t) {
			oldVotersNodeCatchesUp(t, how)
		}
	})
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
	add := addNow
	if how == "meaningless-timestamps" {
		add = (*chain).Add
	}
	unseen := add(n.S)
	n.S.Finalize(addNow(n.S, takeover))
	n.ticks(n.S)
	fresh.halt("held by the new cluster")
	old.endpoints[n.S].Lag(unseen)
	old.neverSays(5*time.Second, "valid", final.Message(0), api.Finalized)
}

// A has only tags. After a restore its node comes back on an older disk, and catches up at several times A's pace.
func TestDerived_ARestoreShowsNoLowerFinalizedHeadWhileTheNodeCatchesUp(t *testing.T) {
	n, v := alone(t, func(v *node) { v.follows(v.A).Derived, v.follows(v.A).BlockTime = true, 2*time.Second })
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

	e.Lag(old[0])
	restore()
	v.confirm()
	for _, b := range old {
		e.Lag(b)
		time.Sleep(300 * time.Millisecond)
		if head := v.status().Chains[0].Heads.Finalized; head != nil && head.Number < final.Number {
			t.Fatalf("WRONG: %v was finalized, and now the finalized head is %v", final, n.A.NameOf(*head))
		}
	}
	e.Lag(nil)
	n.every(time.Second, func() { n.A.MakeSafe(n.A.Head()); n.A.Finalize(n.A.Head().Parent) })
	v.shows("finalized", final)
}
