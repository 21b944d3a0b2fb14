package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func (v *node) abandon(c *chain) error {
	_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"})
	return err
}

func (v *node) refusesToAbandon(c *chain, why string) {
	v.t.Helper()
	waitFor(v.t, "a refusal, as "+why, func() bool {
		err := v.abandon(c)
		if err == nil {
			v.t.Fatalf("%s was abandoned", c.Name)
		}
		return strings.Contains(err.Error(), why)
	})
}

func TestAChainIsAbandonedOnlyIfNoVoterHearsItThoughSettlementIsHeard(t *testing.T) {
	n, voters := threeVoters(t)
	v := voters[0]
	a1, b1 := n.pair()
	for _, voter := range voters {
		voter.says(b1.Message(0), "valid cross-unsafe")
	}
	silence := func(v *node, c *chain) {
		v.endpoints[c].Hold(chaintest.Everything)
		v.sees(c, "unreachable; silent")
	}
	silence(voters[0], n.A)
	silence(voters[1], n.A)
	silence(v, n.S)
	v.refusesToAbandon(n.A, "validator-2 hears it")
	silence(voters[2], n.A)
	v.refusesToAbandon(n.A, "settlement is not heard")

	v.endpoints[n.S].Heal()
	waitFor(t, "the abandon", func() bool { return v.abandon(n.A) == nil })
	v.told("abandoned A1: B0")
	v.says(a1.Message(0), "invalid rolled-back")
	v.says(n.B.Move(b1.Parent.Child(hello)).Message(0), "valid cross-unsafe")
}

// abandoned begins a story in which A has been abandoned, with no operator, and its block A1 has fallen with B1.
func abandoned(t *testing.T) (n *network, v *node, a1 *block) {
	n = newNetwork(t)
	v = n.configure("validator-0")
	v.config.AbandonAfter = 5 * time.Second
	a1, b1 := n.pair()
	v.start().shows("cross-unsafe", b1)
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.told("abandoned A1: B0")
	return n, v, a1
}

func TestNoBlockWaitsForAnAbandonedChain(t *testing.T) {
	n, v, a1 := abandoned(t)
	v.shows("invalid", n.C.Add(consume(a1.Message(0))))
	unseen := n.A.Add(hello)
	v.withholds(unseen.Message(0))
	v.shows("invalid", n.B.Move(n.anchors[n.B].Child(consume(unseen.Message(0)))))
}

func TestAnAbandonedChainThatReturnsOnItsOldBranchCarriesOn(t *testing.T) {
	n, v, a1 := abandoned(t)
	v.endpoints[n.A].Heal()
	v.sees(n.A, "healthy")
	v.withholds(a1.Message(0))

	v.shows("cross-unsafe", n.A.Add(hello), n.C.Add(consume(a1.Message(0))))
	v.owes(n.A, "nothing")
	v.told("abandoned A1: B0")
}

func TestAnAbandonedChainsLateBatchBringsItsBlocksBack(t *testing.T) {
	n, v, a1 := abandoned(t)
	n.S.Add(post(a1))
	v.endpoints[n.A].Hold(chaintest.Heads)
	v.says(a1.Message(0), "valid cross-safe")
	v.shows("invalid", n.B.Head())
}

func TestARetiredChainDoesNotReturn(t *testing.T) {
	n, v, a1 := abandoned(t)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
	must(t, err)
	v.endpoints[n.A].Heal()
	a2 := n.A.Add(hello)
	v.withholds(a2.Message(0))
	v.shows("rolled-back", a1)
	v.shows("invalid", n.C.Add(consume(a2.Message(0))))
}
