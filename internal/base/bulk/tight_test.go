package bulk

import (
	"context"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

func TestOnATightLinkATurnLastsUntilItsWorkEnds(t *testing.T) {
	const pace = unfetchedLasts / 4
	for name, c := range map[string]struct {
		blocksWait bool
		atOnce     int
	}{"no block waits": {false, 2}, "published blocks wait": {true, 1}} {
		onBench(t, func(b *bench) {
			ctx, cancel := context.WithCancel(b.t.Context())
			defer cancel()
			note := func() { b.noteTightLink(); b.noteUnfetched(c.blocksWait) }
			note()
			admitted := make(chan struct{}, 8)
			for range cap(admitted) {
				go func() {
					_, end := b.awaitTurn(ctx, Awaited)
					defer end()
					admitted <- struct{}{}
					<-ctx.Done()
				}()
			}
			pass := func(d time.Duration) {
				for began := time.Now(); time.Since(began) < d; sleep.For(ctx, pace) {
					note()
				}
			}
			if pass(tightTurnLasts - turnLasts); len(admitted) != c.atOnce {
				b.t.Errorf("%s: %d pieces are under way", name, len(admitted))
			}
			if pass(4 * turnLasts); len(admitted) != 2*c.atOnce {
				b.t.Errorf("%s: once those have hung, %d have begun", name, len(admitted))
			}
		})
	}
}
