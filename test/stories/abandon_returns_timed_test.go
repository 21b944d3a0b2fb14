//go:build timed

package stories

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// In these an abandoned chain has returned, and its consumer is read before that is agreed. `make attacks` runs them.

func TestAbandonedChainReturnsDuringAnOutage(t *testing.T) {
	for _, how := range []string{"restart", "pause"} {
		for _, away := range []time.Duration{0, 200, 400} {
			t.Run(fmt.Sprint(how, int(away)), func(t *testing.T) {
				n, v := alone(t)
				v.shows("cross-unsafe", n.A.Add(hello))
				v.abandonsOnceSilent(n.A)
				if how == "pause" {
					v.pause()
				} else {
					v.kill()
				}
				delay(v.endpoints[n.A], chaintest.Everything, away*time.Millisecond)
				grow(n.A, 5)
				time.Sleep(3 * time.Second)
				_, b1 := n.pair()
				if how == "pause" {
					v.wake()
				} else {
					v.start()
				}
				v.shows("cross-unsafe", b1)
			})
		}
	}
}

func TestAbandon_OnlyOneVoterHearsAnAbandonedChainReturn(t *testing.T) {
	for k := range 3 {
		t.Run(fmt.Sprint(k), func(t *testing.T) {
			n, voters := threeVoters(t)
			voters[0].shows("cross-unsafe", n.A.Add(hello))
			for _, v := range voters {
				dead(v.endpoints[n.A])
			}
			voters[0].abandonsOnceSilent(n.A)
			a2 := n.A.Add(hello)
			voters[k].endpoints[n.A].Heal()
			voters[k].hears(n.A)
			voters[k].shows("cross-unsafe", n.B.Add(consume(a2.Message(0))))
		})
	}
}

// abandonsOnceSilent kills a chain's node, and abandons the chain.
func (v *node) abandonsOnceSilent(c *chain) {
	dead(v.endpoints[c])
	waitFor(v.t, "an abandon", func() bool {
		_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story"})
		return err == nil
	})
}

// A1 is posted throughout, so the abandon must not touch it.
func TestAbandon_AReorganizationPostsAnAbandonedChainsBatchAgain(t *testing.T) {
	for _, how := range []string{"beside junk", "and a read fails"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			a1, b1 := n.pair()
			s0 := n.S.Head()
			n.S.Add(post(a1), post(b1))
			v.start().shows("cross-safe", b1)
			v.abandonsOnceSilent(n.A)
			c1, failures := n.C.Add(hello), new(atomic.Int64)
			if how == "beside junk" {
				n.S.Move(s0.Child().Child(post(c1), junk(c1.Child(), 40000), post(a1), post(b1)))
			} else {
				v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string {
					if failures.Add(1) == 1 {
						return `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":"busy"}}`
					}
					return reply
				})
				n.S.Move(s0.Child(post(c1), post(a1), post(b1)))
			}
			v.shows("cross-safe", c1)
			v.keeps("cross-safe", b1)
		})
	}
}

// A1 is posted throughout, so the abandon must not touch it.
func TestAbandon_AReorganizationSeemsToDropAnAbandonedChainsBatch(t *testing.T) {
	for _, how := range []string{"beside its own junk", "and a liar shows only the first block"} {
		t.Run(how, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0")
			nodes := n.threeNodes(n.S, v)
			a1, b1 := n.pair()
			s0 := n.S.Head()
			old := n.S.Add(post(a1), post(b1))
			v.start().shows("cross-safe", b1)
			v.abandonsOnceSilent(n.A)
			c1 := n.C.Add(hello)
			if how == "beside its own junk" {
				n.S.Move(s0.Child(post(c1), post(a1), junk(a1.Child(), 20000), post(b1)))
			} else {
				head := s0.Child().Child(post(c1), post(a1), post(b1))
				nodes[1].LagFor(600*time.Millisecond, old)
				nodes[2].Lag(head.Parent)
				n.S.Move(head)
			}
			v.shows("cross-safe", c1)
			v.keeps("cross-safe", b1)
		})
	}
}

// Until its next block, its node may be frozen.
func TestAbandonedChainReturnsBetweenTwoBlocks(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start().shows("cross-unsafe", n.A.Add(hello))
	v.abandonsOnceSilent(n.A)
	time.Sleep(17 * time.Second)
	a2 := n.A.Add(hello)
	v.endpoints[n.A].Heal()
	time.Sleep(2500 * time.Millisecond)
	b1 := n.B.Add(consume(a2.Message(0)))
	time.Sleep(1500 * time.Millisecond)
	defer n.keepProducing(n.A, 4*time.Second)()
	v.shows("cross-unsafe", b1)
}

func TestAbandonedChainsFrozenNodeAnswersAgain(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 12 * time.Second
	n.A.Pause()
	v.start().shows("cross-unsafe", n.A.Add(hello))
	v.abandonsOnceSilent(n.A)
	v.reboot()
	a2 := n.A.Add(hello)
	v.endpoints[n.A].Heal()
	v.start().hears(n.A)
	v.within(cascadeBound, "invalid", n.B.Add(consume(a2.Child(hello).Message(0))))
}
