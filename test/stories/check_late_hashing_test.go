package stories

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/test/chaintest"
)

// A block's second hashing takes 1.3 s from the first check that needs it. Another check comes after 0.8 s.
func TestCheck_AForgeryHasItsWholeWaitForAHashingThatIsUnderWay(t *testing.T) {
	n, voters := threeVoters(t)
	v, source := voters[0], n.A.Head().Child(hello)
	var served atomic.Bool
	release := make(chan struct{})
	for _, v := range voters {
		v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
			if strings.Contains(reply, source.Hash.Hex()) && served.Swap(true) {
				sleep.Unless(t.Context(), patience, release)
			}
			return reply
		})
	}
	v.shows("cross-unsafe", n.A.Move(source))
	check := checkOf(forged(source.Message(0)), api.LocalUnsafe)
	go func() { _, _ = v.client.Check(t.Context(), check) }()
	time.AfterFunc(1300*time.Millisecond, func() { close(release) })
	time.Sleep(800 * time.Millisecond)
	if got := v.ask(check); got != "invalid no-such-log" {
		t.Errorf("the later check got %s", got)
	}
}
