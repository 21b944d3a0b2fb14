package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestAbandonedChainThatReturnsOnItsOldBranchCarriesOn(t *testing.T) {
	n, v, a1 := abandoned(t)
	v.endpoints[n.A].Heal()
	v.sees(n.A, "healthy")
	v.withholds(a1.Message(0))

	v.shows("cross-unsafe", n.A.Add(hello), n.C.Add(consume(a1.Message(0))))
	v.owes(n.A, "nothing")
	v.told("abandoned A1: B0")
}

// Blocks that fell return only after a second, and the consumer is read sooner.
func TestAbandon_AConsumerOfAChainThatIsReturningDoesNotFall(t *testing.T) {
	n, v, _ := abandoned(t)
	a2 := n.A.Add(hello)
	v.endpoints[n.A].Heal()
	v.hears(n.A)
	v.shows("cross-unsafe", n.C.Add(consume(a2.Message(0))))
}

func TestAbandonedChainsLateBatchBringsItsBlocksBack(t *testing.T) {
	n, v, a1 := abandoned(t)
	n.S.Add(post(a1))
	v.endpoints[n.A].Hold(chaintest.Heads)
	v.says(a1.Message(0), "valid cross-safe")
	v.shows("invalid", n.B.Head())
}

func TestAbandon_ARetiredChainDoesNotReturn(t *testing.T) {
	n, v, a1 := abandoned(t)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
	must(t, err)
	v.endpoints[n.A].Heal()
	a2 := n.A.Add(hello)
	v.withholds(a2.Message(0))
	v.shows("rolled-back", a1)
	v.shows("invalid", n.C.Add(consume(a2.Message(0))))
}

func TestAbandon_AForcedAbandonLastsUntilTheChainIsReadmitted(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	v.told("abandoned A1: B0")
	a2 := n.A.Add(hello)
	v.shows("invalid", n.C.Add(consume(a2.Message(0))))
	v.withholds(a2.Message(0))

	must(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}))
	v.shows("cross-unsafe", a1, a2)
	wantCode(t, v.admin.ReadmitChain(t.Context(), api.ReadmitRequest{ChainID: n.A.ID}), api.CodeRefused)
}

// A is abandoned with A1 posted. One reorganization posts A1 again, so it is posted throughout.
func TestAbandon_NoFalseNoticeIfAnAbandonedChainsBatchIsPostedAgain(t *testing.T) {
	for _, how := range []string{"in the 301st block", "in a block that is slow to read", "while a node restarts and another trails"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			head := n.S.Head().Child()
			n.S.Add(post(a1), post(b1))
			v.start().shows("cross-safe", b1)
			v.abandonsDead(n.A)
			span := 12 * time.Second
			switch how {
			case "in the 301st block":
				for range 299 {
					head = head.Child()
				}
			case "in a block that is slow to read":
				for _, e := range nodes {
					e.Hold(chaintest.Receipts)
				}
			default:
				refusesAll(nodes[0])
				nodes[1].Lag(head)
				span = 3 * time.Second
			}
			c1 := n.C.Add(hello)
			n.S.Move(head.Child(post(a1), post(b1), post(c1)))
			v.outlasts(span, b1)
			for _, e := range nodes {
				e.Heal()
			}
			v.shows("cross-safe", c1, b1)
		})
	}
}

// A comes back just after a block, and B consumes that. Its next block is on time.
func TestAbandon_NoFalseNoticeForAConsumerOfAChainThatHasReturned(t *testing.T) {
	for _, c := range []struct {
		voters    int
		blockTime time.Duration
	}{{1, 6 * time.Second}, {1, 12 * time.Second}, {3, 6 * time.Second}} {
		t.Run(fmt.Sprint(c.voters, " voters, ", c.blockTime), func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(c.voters)
			for _, v := range voters {
				v.follows(n.A).BlockTime = c.blockTime
			}
			start(voters...)
			v := voters[0]
			v.shows("cross-unsafe", n.A.Add(hello))
			v.abandonsDead(n.A, voters...)
			time.Sleep(4*c.blockTime + time.Second)
			a2 := n.A.Add(hello)
			v.endpoints[n.A].Heal() // The other voters still do not hear it.
			v.hears(n.A)
			b1, c1 := n.B.Add(consume(a2.Message(0))), n.C.Add(consume(a2.Message(0))) // Two validators digest these.
			v.outlasts(c.blockTime-time.Second/2, b1)
			defer n.keepProducing(n.A, c.blockTime)()
			v.shows("cross-unsafe", b1, c1)
		})
	}
}
