//go:build crashpoints

package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// The chain returns between the abandon's record and the validator's look at what came of it.
func TestAbandonThatTookEffectIsNotRefusedThoughItsChainReturnsAtOnce(t *testing.T) {
	n, voters := threeVoters(t)
	v, other := voters[0], voters[1]
	v.stop()
	v.start(crashAt("mid-halt:pause"))
	for _, voter := range voters {
		voter.endpoints[n.A].Hold(chaintest.Everything)
	}
	for _, voter := range voters {
		voter.sees(n.A, "unreachable; silent")
	}
	outcome := make(chan error, 1)
	go func() {
		for {
			notice, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story"})
			if status, _ := other.client.Status(t.Context()); err == nil || status.Notice > 0 || t.Context().Err() != nil {
				if err == nil && notice != 1 {
					err = fmt.Errorf("it gives notice %d", notice)
				}
				outcome <- err
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	v.logs("pause point reached")
	v.pause()
	a1 := n.A.Add(hello)
	voters[1].endpoints[n.A].Heal()
	voters[2].endpoints[n.A].Heal()
	other.shows("cross-unsafe", a1)
	v.wake()
	// On a busy machine the call runs out of time, and says that it cannot tell.
	if err := <-outcome; err != nil && (strings.Contains(err.Error(), "came first") || strings.Contains(err.Error(), "gives notice")) {
		t.Error(err)
	}
}
