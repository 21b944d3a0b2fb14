package stories

import (
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestDigest_ABlockMayConsumeOnlyItsOwnEarlierLogs(t *testing.T) {
	n, v := alone(t)
	v.shows("cross-unsafe", n.A.Add(hello, consume(n.A.Head().Foresee(0, hello))))
	n.B.Add(consume(n.B.Head().Foresee(1, hello)), hello)
	v.told("cycle B1: B0")
}

func TestDigest_AReadErrorHidesNoCycle(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.B].Tamper(chaintest.Receipts, half)
	fromA, fromB := n.A.Head().Foresee(1, hello), n.B.Head().Foresee(1, hello)
	a1, b1 := n.A.Add(consume(fromB), hello), n.B.Add(consume(fromA), hello)
	v.keeps("needs source B1", a1)

	v.endpoints[n.B].Heal()
	v.shows("invalid", a1, b1)
}

func TestDigest_ASoundRingRisesThoughItsMembersGoToDifferentValidators(t *testing.T) {
	n, voters := threeVoters(t)
	countSeconds(voters[0])
	from := func(c *chain) chaintest.Log { return consume(n.anchors[c].Foresee(0, hello)) }
	a1, b1 := n.A.Add(hello, from(n.B)), n.B.Add(hello, from(n.C))
	voters[0].keeps("needs source C1", b1)

	c1 := n.C.Add(hello, from(n.A))
	for _, v := range voters {
		v.shows("cross-unsafe", a1, b1, c1)
	}
}
