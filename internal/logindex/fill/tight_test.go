package fill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/sleep"
)

func TestOnATightLinkTheChainIsAskedOnlyOnceThePeersHaveFailed(t *testing.T) {
	for bytes, want := range map[int]time.Duration{0: peersPatience, 100_000: peerTimeout} {
		synctest.Test(t, func(t *testing.T) {
			f := &Filler{link: new(intake.Link)}
			asking, end := context.WithTimeout(t.Context(), peerTimeout)
			defer end()
			go func() {
				for other := f.link.Begin().On(asking, nil); sleep.For(asking, 5*time.Millisecond); {
					other.Count(bytes)
				}
			}()
			if began := time.Now(); !f.awaitPeersEnd(t.Context(), asking) || time.Since(began) != want {
				t.Errorf("it waited %v, and not %v", time.Since(began), want)
			}
		})
	}
}
