package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// Each rival of A1 is gone before its receipts have been read twice.
func TestCascade_RivalsThatChangeFasterThanTheyAreReadHideNoLateConsumer(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	delay(v.endpoints[n.A], chaintest.Receipts, 600*time.Millisecond)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			replace(a1)
		}
	}()
	v.shows("rolled-back", a1)
	v.shows("invalid", n.B.Add(consume(a1.Message(0))))
}

// No rival of A1 can be read at all, so only A1's own fall can doom its consumer.
func TestCascade_RivalsThatAreNeverReadHideNoLateConsumer(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.A].Hold(chaintest.Receipts)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			replace(a1)
		}
	}()
	v.shows("rolled-back", a1)
	v.shows("invalid", n.B.Add(consume(a1.Message(0))))
}

func TestCascade_TheOnlyValidatorThatHearsASourceDecidesItsLateConsumer(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[2]
	for _, cut := range voters[:2] {
		cut.endpoints[n.A].Hold(chaintest.Everything)
	}
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	replace(a1)
	v.shows("rolled-back", a1)

	// A block's timestamp and chain decide whose turn comes first. Among these, v's comes last at least once.
	b0, c0 := n.B.Head(), n.C.Head()
	for later := range uint64(3) {
		late := consume(a1.Message(0))
		v.shows("invalid", n.B.Move(b0.ChildAt(a1.Time+later, late)), n.C.Move(c0.ChildAt(a1.Time+later, late)))
	}
}

func TestCascade_AConsumerSeenBeforeARollbackFallsWithNoFurtherWordFromTheSource(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", a1)
	v.shows("needs receipts B1", b1)
	v.shows("cross-unsafe", replace(a1))

	v.endpoints[n.A].Hold(chaintest.Everything)
	v.endpoints[n.S].Hold(chaintest.Everything)
	v.endpoints[n.B].Heal()
	v.told("rollback A1: A0", "rollback A1: B0")
}

// A has built the same logs again behind a frozen node, which then thaws block by block.
func TestCascade_ANodeThatCatchesUpBelowALateConsumersBlockRefutesNothing(t *testing.T) {
	n, v := alone(t)
	a1, a2, a3 := n.A.Add(hello), n.A.Add(hello), n.A.Add(hello)
	v.shows("cross-unsafe", a3)
	n.A.Move(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a3.End()))
	v.endpoints[n.A].Lag(a1.Parent)
	t1 := a1.Parent.ChildRepeating(a1)
	t2 := t1.ChildRepeating(a2)
	t3 := n.A.Move(t2.ChildRepeating(a3))
	b1 := n.B.Add(consume(t3.Message(0)))
	v.outlasts(10*time.Second, b1)
	v.endpoints[n.A].LagFor(500*time.Millisecond, t1)
	v.shows("cross-unsafe", b1)
}

// B is abandoned while B1 rests on A1. A1 is then rolled back, and the same log reappears. B returns, soon or after A has gone far on.
func TestCascade_AConsumerOfARolledBackBlockIsInvalidHoweverLateItReturns(t *testing.T) {
	for name, later := range map[string]int{"soon": 5, "late": pastWhatIsKept} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(heavy(t))
			a1, b1 := n.pair()
			v.shows("cross-unsafe", b1)
			v.endpoints[n.B].Hold(chaintest.Everything)
			succeeds(t, "the abandon", func() error { return v.abandon(n.B) })
			v.shows("rolled-back", b1)

			again := n.A.Move(a1.Parent.Child(hello))
			v.shows("rolled-back", a1)
			n.S.Finalize(n.S.Add(post(append([]*block{again}, grow(n.A, later)...)...)))
			v.shows("finalized", n.A.Head())

			v.endpoints[n.B].Heal()
			n.S.Finalize(n.S.Add(post(b1, n.B.Add(hello))))
			eventually(t, "B1", "invalid", func() string {
				standing := v.standing(b1)
				if standing == "finalized" {
					t.Fatal("B1 is finalized, though it was reported cross-unsafe on a block that a notice has rolled back")
				}
				return standing
			})
		})
	}
}

// A ignores its order to go back, and builds on. B1 consumes its newest block.
func TestCascade_AConsumerOfAChainThatHasLongBeenOffBranchFalls(t *testing.T) {
	for name, length := range map[string]int{"briefly": 100, "long": pastWhatIsKept} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(heavy(t))
			a1 := n.A.Add(hello)
			n.S.Add(post(a1))
			v.shows("cross-safe", a1)
			defer n.keepProducing(n.S, 500*time.Millisecond)()
			tip := n.A.Move(extend(a1.Parent, length)[length-1])
			v.owes(n.A, "A1")
			b1 := n.B.Add(consume(tip.Message(0)))
			n.A.KeepFilling(t)
			inTime(t, "B1 has not fallen", func() (string, bool) { standing := v.standing(b1); return standing, standing == "invalid" })
		})
	}
}

func TestCascade_NodesThatHoldALogsBlockRefuteNoConsumer(t *testing.T) {
	n, v, nodes, a1, _ := wentBack(t)
	n.A.Pause()
	nodes[0].Hold(chaintest.Everything)
	v.sees(n.A, "unreachable healthy healthy")
	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)

	n.A.Add()
	v.shows("cross-unsafe", b1)
}

// A low head is a rollback after 8 s, by when the node of a quick chain counts as frozen.
func TestCascade_ALateConsumerOfASourceThatHasRewoundAndStoppedFallsByAnAbandon(t *testing.T) {
	const blockTime = 500 * time.Millisecond
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = blockTime
	a1 := n.A.Add(hello)
	stop := n.keepProducing(n.A, blockTime)
	v.start().shows("cross-unsafe", a1)
	stop()
	n.A.Move(a1.Parent)
	v.told("rollback A1: A0")
	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)
	v.explains(api.ProblemSilent, "belay chains abandon")
	succeeds(t, "the abandon", func() error { return v.abandon(n.A) })
	v.shows("invalid", b1)
}

func TestCascade_ALateConsumerFallsOnceTheSourceRebuilds(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	n.A.Move(a1.Parent)
	v.told("rollback A1: A0")

	b1 := n.B.Add(consume(a1.Message(0)))
	v.keeps("needs source A1", b1)
	v.withholds(b1.Message(0))
	n.A.Add()
	v.told("rollback A1: A0", "rollback A1: B0")
}

func TestCascade_AConsumerOfNewBlocksStandsThoughItComesBeforeTheRollback(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)

	v.endpoints[n.A].Hold(chaintest.Heads)
	v.meetsFault(n.A, 1)
	other := n.A.Move(a1.Parent.Child(emit("other")))
	b1 := n.B.Add(consume(other.Message(0)))
	v.keeps("needs source A1", b1)
	v.withholds(other.Message(0))

	v.endpoints[n.A].Heal()
	v.shows("cross-unsafe", b1)
	v.told("rollback A1: A0")
}

// A rebuilds at once, and its new branch consumes from B1, which the notice of its rollback is about to undo. That
// branch is agreed only after the notice. B builds nothing more.
func TestCascade_ARivalThatWasShownBeforeTheNoticeFallsWithItsSource(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", a1, b1)
	n.B.Pause()
	n.A.Move(a1.Parent.Child(emit("rebuilt")).Child(consume(b1.Message(0))))
	v.told("rollback A1: A0 B0", "rollback A1: A1'")
}

// The rebuilt block has the log of the one that falls, and is slow to be read. Its child consumes that log.
func TestCascade_ARivalDoesNotFallWithTheBlockThatItsParentReplaces(t *testing.T) {
	n, v := alone(t, countSeconds)
	b1 := n.B.Add(hello)
	a1 := n.A.Add(hello, consume(b1.Message(0)))
	v.shows("cross-unsafe", a1)
	rebuilt := a1.Parent.Child(hello)
	v.endpoints[n.A].Tamper(chaintest.Calls(`Receipts","params":["`+rebuilt.Hash.Hex()), func(reply string) string {
		time.Sleep(4 * time.Second)
		return reply
	})
	child := n.A.Move(rebuilt.Child(consume(rebuilt.Message(0))))
	v.hears(n.A)
	announcesUnsent(t, v.sequencerOf(n.B), b1, b1, api.OutcomeRolledBack)
	v.shows("cross-unsafe", child)
}
