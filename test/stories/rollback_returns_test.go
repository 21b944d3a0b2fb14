package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/known"
)

// A goes back to a block that it had left, while the only validator is down. It makes no further block.
func TestRollback_ASlowChainsReturnIsReportedAfterARestart(t *testing.T) {
	if known.Bug(t, "C-slow-chain", `B1 is\s+not vouched for\s+and not\s+invalid`) {
		return
	}
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = time.Minute
	v.start().hears(n.A)
	old := n.A.Add(emit("old"))
	v.shows("cross-unsafe", old)
	n.A.Move(old.Parent)
	_, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()
	n.A.Pause()
	n.A.Move(old)
	v.start().shows("invalid", b1)
}

// While Belay cannot hear A, it builds, announces that it has dropped all that, and goes back to it. A new block on top ends the announcement.
func TestRollback_AChainReturnsToAnnouncedBlocksHoweverManyWereUnseen(t *testing.T) {
	for name, length := range map[string]int{"some": 100, "many": 2 * pastWhatIsKept} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(heavy(t))
			a := extend(n.A.Head(), length)
			must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a[0].Block, a[length-1].End()))
			n.A.Move(a[length-1].Child(hello))
			inTime(t, "A1 has not returned", func() (string, bool) { standing := v.standing(a[0]); return standing, standing == "cross-unsafe" })
		})
	}
}

// What follows holds today. It crosses the same bounds.

func TestRollback_AChainReturnsToABranchLongerThanIsReadAtOnce(t *testing.T) {
	n, v := alone(heavy(t))
	a := extend(n.A.Head(), 2*pastWhatIsKept)
	tip := n.A.Move(a[len(a)-1])
	v.shows("cross-unsafe", tip)
	b1 := n.B.Add(consume(tip.Message(0)))
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", replaceBranch(a[0]))
	v.shows("invalid", b1)
	v.shows("cross-unsafe", n.A.Move(tip.Child(hello)))
	v.shows("cross-unsafe", n.B.Move(b1.Parent.Child(consume(tip.Message(0)))))
	v.keeps("invalid", b1)
	v.told("rollback A1: A0 B0", "rollback A1': A0")
}

func TestRollback_OnAReturnToAnOldBranchOnlyNewConsumersStand(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(emit("other"))))

	// The old block returns only under a new one. Until then its log is neither valid nor invalid.
	n.A.Move(a1)
	v.hears(n.A)
	v.withholds(a1.Message(0))
	v.told("rollback A1: A0 B0")
	v.shows("cross-unsafe", n.A.Add(), a1)
	v.says(a1.Message(0), "valid cross-unsafe")
	v.shows("cross-unsafe", n.C.Add(consume(a1.Message(0))))
	v.shows("invalid", b1)
	v.told("rollback A1: A0 B0", "rollback A1': A0")
}

func TestRollback_AReappearingLogIsValidAgainButItsConsumerIsNot(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	v.shows("cross-unsafe", n.A.Move(a1.Parent.Child(hello)))
	v.says(a1.Message(0), "valid cross-unsafe")
	v.shows("invalid", b1)
}
