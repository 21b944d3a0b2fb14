//go:build floods

package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// In these an abandoned chain has returned, and its consumer is read before that is agreed. `make attacks` runs them.

func TestAttackAnAbandonedChainReturnsDuringAnOutage(t *testing.T) {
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

func TestAttackOnlyOneVoterHearsAnAbandonedChainReturn(t *testing.T) {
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
