package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/known"
)

// B1 forges a message of C, whose only node is down, so that cannot be proven. It also consumes from A, which is healthy.
func TestForgery_ABlockFallsWithItsSourceThoughItsForgeryOfADeadChainCannotBeProven(t *testing.T) {
	for name, down := range map[string]func(*chaintest.Endpoint){
		"dead":   func(e *chaintest.Endpoint) { e.Tamper(chaintest.Everything, func(string) string { return "" }) },
		"paused": func(e *chaintest.Endpoint) { e.Hold(chaintest.Everything) },
	} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a1, c1 := n.A.Add(hello), n.C.Add(hello)
			n.S.Finalize(n.S.Add(post(c1)))
			v.shows("finalized", c1)
			v.shows("cross-unsafe", a1)
			down(v.endpoints[n.C])
			b1 := n.B.Add(consume(forged(c1.Message(0))), consume(a1.Message(0)))
			v.hears(n.B)
			time.Sleep(time.Second)
			replace(a1)
			v.fallsInTime(b1)
		})
	}
}

func TestForgeryFallsThoughOneVoterReadsItsChainAndAnotherSettlement(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	voters[0].shows("cross-unsafe", a1)
	for k, unheard := range [][]*chain{{n.B}, {n.S}, {n.B, n.S}} {
		for _, c := range unheard {
			voters[k].endpoints[c].Hold(chaintest.Everything)
		}
	}
	voters[0].sees(n.B, "unreachable; silent")
	voters[1].sees(n.S, "unreachable; silent")
	n.B.Add(consume(forged(a1.Message(0))))
	voters[0].told("invalid-message B1: B0")
}

func TestForgeryThatNamesAPrunedBlockDoesNotWaitForEver(t *testing.T) {
	n := newNetwork(t)
	pruned := grow(n.A, 2)
	n.A.Forget(pruned...)
	a3 := n.A.Move(pruned[1].ChildAt(genesisTime+1000, hello))
	a4 := grow(n.A, 2)[0]
	v := n.configure("validator-0").start()

	// A1 cannot be later than A3, but for all that Belay knows they share a timestamp.
	later, asLate := a4.Message(0), a3.Message(0)
	later.Identifier.BlockNumber, asLate.Identifier.BlockNumber = 1, 1
	v.shows("invalid", n.B.Add(consume(later)))
	v.withholds(pruned[0].Message(0), asLate)
}

// Nothing that is stuck keeps a block, and nothing falls only because it was stuck.

// withPausedChain begins a story in which a forgery of C cannot be proven, as C's only node is paused.
func withPausedChain(t *testing.T) (n *network, v *node, unprovable chaintest.Log) {
	n, v = alone(t)
	c1 := n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(c1)))
	v.says(c1.Message(0), "valid finalized")
	v.endpoints[n.C].Hold(chaintest.Everything)
	return n, v, consume(forged(c1.Message(0)))
}

func TestForgeryFallsThoughAnEarlierOneInItsBlockCannotBeProven(t *testing.T) {
	n, v, unprovable := withPausedChain(t)
	a1 := n.A.Add(hello)
	v.shows("invalid", n.B.Add(unprovable, consume(forged(a1.Message(0)))))
}

// A's node no longer has the older block, as if it had pruned it.
func TestForgeryFallsThoughAnEarlierOneOfTheSameSourceCannotBeProven(t *testing.T) {
	n, v := alone(t)
	a := n.finalize(2, hello)
	v.says(a[0].Message(0), "valid finalized")
	v.says(a[1].Message(0), "valid finalized")
	n.A.Forget(a[0])
	v.shows("invalid", n.B.Move(n.B.Head().ChildAt(a[1].Time, consume(forged(a[0].Message(0))), consume(forged(a[1].Message(0))))))
}

func TestForgery_ABlockWithAForgeryThatCannotBeProvenFallsWithASourceThatCameLater(t *testing.T) {
	n, v, unprovable := withPausedChain(t)
	a1 := n.A.Head().Child(hello)
	b1 := n.B.Add(unprovable, consume(a1.Message(0)))
	v.hears(n.B)
	v.shows("cross-unsafe", n.A.Move(a1))
	replace(a1)
	v.shows("invalid", b1)
}

// A message that is right gets the same replies.
func TestForgeryFallsThoughNobodyHasItsAbandonedSourcesPostedLogs(t *testing.T) {
	if known.Bug(t, "C-lost-logs", `10 s after its publication, B1 is not invalid`) {
		return
	}
	n, voters, old := withLogsUnread(t)
	succeeds(t, "the abandon", func() error { return voters[0].abandon(n.A) })
	voters[0].invalidatesNewBlock(n.B.Move(n.B.Head().ChildAt(old.Time, consume(forged(old.Message(0))))))
}
