package stories

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// The lost log judged B1 afresh, by a log that had reappeared, and B2 with it. C1 then consumed from them.
func TestDerived_ARestoreUndoesNoSafeBlockByItsOldLink(t *testing.T) {
	cases := []string{"control", "the backup has the first judgment", "and B1 is safe but not verified"}
	eachCase(t, cases, func(t *testing.T, name string) {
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

// The backup holds B1 invalid. The lost log judged it afresh once it was safe. Its source is slow to be read again.
func TestDerived_ARestoreRefutesNothingByABlockThatIsSafeButNotVerified(t *testing.T) {
	withAndWithout(t, "not verified", func(t *testing.T, unverified bool) {
		n, v, op := withOpNode(t, chainB)
		a1, b1 := n.pair()
		v.shows("cross-unsafe", b1)
		v.shows("cross-unsafe", replace(a1))
		restore := v.backUp()
		if unverified {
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

// A's nodes are deriving again from an old block of settlement, as after a restart.
func TestDerived_ARestoreShowsNoLowerFinalizedHeadWhileTheNodesDeriveAgain(t *testing.T) {
	n, v, op := withOpNode(t, chainA)
	restore := v.backUp()
	a1 := n.A.Add(hello)
	n.S.Finalize(n.derive(a1))
	n.A.Finalize(a1)
	n.keepFinalizing()
	v.shows("finalized", a1)

	op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = n.anchors[n.S] })
	n.A.MakeSafe(a1.Parent)
	n.A.Finalize(a1.Parent)
	restore()
	v.confirm()
	neverFor(t, 8*time.Second, "A1 was finalized, and now the finalized head", "A0", func() string {
		if head := v.status().Chains[0].Heads.Finalized; head != nil {
			return n.A.NameOf(*head)
		}
		return "not shown"
	})
	n.A.MakeSafe(a1)
	n.A.Finalize(a1)
	op.Distort(nil)
	v.shows("finalized", a1)
}

// The forgery is published after the restore, so no lost log can have finalized it.
func TestDerived_ARestoredChainIsToldOfANewForgeryBeforeSettlementIsFinal(t *testing.T) {
	withAndWithout(t, "restored", func(t *testing.T, restored bool) {
		n, v, _ := withOpNode(t, chainB)
		n.ticks(n.S)
		a1, b1 := n.A.Add(hello), n.B.Add(hello)
		n.derive(b1)
		v.shows("cross-safe", b1)
		if restored {
			v.backUp()()
			v.confirm()
			v.resumeEveryHalt()
		}
		v.keeps("cross-unsafe", a1)

		v.shows("invalid", n.B.Add(consume(forged(a1.Message(0)))))
		inTime(t, "B2 is invalid", func() (string, bool) {
			gate, err := v.client.Gate(t.Context(), n.B.ID)
			return "B's gate has no rebuild", err == nil && gate.Rebuild != nil
		})
	})
}

// B's rollup node trails, so nobody knows yet how much of B the lost log held safe.
func TestDerived_ARestoredGateDeniesNoRebuildThatItWithholds(t *testing.T) {
	n, v, op := withOpNode(t, chainB)
	n.ticks(n.S)
	a1 := n.A.Add(hello)
	v.keeps("cross-unsafe", a1)
	op.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1 = n.anchors[n.S] })
	v.backUp()()
	v.confirm()
	v.resumeEveryHalt()
	v.keeps("cross-unsafe", a1)

	v.shows("invalid", n.B.Add(consume(forged(a1.Message(0)))))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if gate, err := v.client.Gate(ctx, n.B.ID); err == nil && gate.Rebuild == nil {
		t.Error("WRONG: B1 is invalid, and B's gate says that it owes nothing")
	}
	op.Distort(nil)
	v.owes(n.B, "B0")
}
