package stories

import (
	"testing"
	"time"
)

// A2 waits for B1, and has a sibling in a later batch. But A1 has already passed the forged message's timestamp.
func TestForgeryOfAFarBlockFallsThoughItsSourcesHeadWaitsForIt(t *testing.T) {
	withAndWithout(t, "sibling", func(t *testing.T, sibling bool) {
		n := newNetwork(t)
		v := n.configure("validator-0")
		far := n.A.Head().Foresee(0, hello)
		far.Identifier.BlockNumber, far.Identifier.Timestamp = 1000, genesisTime
		a1, b1 := n.A.Add(), n.B.Add(hello, consume(far))
		a2 := n.A.Add(consume(b1.Message(0)))
		n.S.Add(post(a1, a2))
		if sibling {
			n.S.Add(post(a1.Child(hello)))
		}
		n.keepProducing(n.S, 500*time.Millisecond)

		v.start().invalidatesAtAll(b1)
	})
}

// The posted A1 has passed the forged message's timestamp. A2 is unposted, and A builds no more.
func TestForgeryOfAFarBlockFallsThoughItsSourceIsIdle(t *testing.T) {
	n, v := alone(t)
	n.A.Pause()
	far := n.A.Head().Foresee(0, hello)
	far.Identifier.BlockNumber, far.Identifier.Timestamp = 1000, genesisTime
	n.S.Add(post(n.A.Add()))
	v.shows("cross-unsafe", addNow(n.A))
	v.invalidatesNewBlock(n.B.Add(consume(far)))
}
