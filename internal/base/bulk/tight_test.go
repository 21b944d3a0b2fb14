package bulk

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// Each job takes a millisecond, and each piece of work that can wait has a hundred.
func TestWorkThatCanWaitGetsATenthOfALongBurst(t *testing.T) {
	onBench(t, func(b *bench) {
		ctx, cancel := context.WithCancel(b.t.Context())
		var waiting sync.WaitGroup
		var pieces atomic.Int64
		b.noteUnfetched(true)
		for range 100 {
			waiting.Go(func() {
				work, end := b.awaitTurn(ctx, Awaited)
				defer end()
				if ctx.Err() == nil {
					pieces.Add(1)
					b.push(TaskOf(work), 100, &b.done, func() {})
				}
			})
		}
		const published = 10_000
		for range published {
			b.add(TaskOf(ctx), "")
			for b.noteUnfetched(true); b.published.Load() > 0; b.runNext() {
			}
			if synctest.Wait(); len(b.tasks) > 0 {
				b.runNext()
			}
		}
		cancel()
		if waiting.Wait(); pieces.Load() < 8 || pieces.Load() > 11 {
			b.t.Errorf("beside %d published bytes, it has had %d", published, 100*pieces.Load())
		}
	})
}

func TestWorkWithAPassWaitsBehindNoOtherOnATightLink(t *testing.T) {
	onBench(t, func(b *bench) {
		ctx, cancel := context.WithCancel(b.t.Context())
		defer cancel()
		b.noteTightLink()
		_, endSlow := b.awaitTurn(ctx, Awaited)
		defer endSlow()
		b.noteUnfetched(true)
		var passes atomic.Bool
		admitted, withPass := make(chan string, 3), WithPass(ctx, passes.Load)
		b.await(ctx, Awaited, "another slow one", admitted)
		if b.await(withPass, Awaited, "waiting", admitted); len(admitted) > 0 {
			b.t.Fatalf("%s is admitted with no pass", <-admitted)
		}
		passes.Store(true)
		b.noteTightLink()
		if b.await(withPass, Spare, "new", admitted); len(admitted) != 2 || <-admitted == "another slow one" || <-admitted == "another slow one" {
			b.t.Error("not just those with a pass are admitted")
		}
	})
}

// After a burst the link may look like the limit, and every chain's second hashings then get their passes at once.
func TestABacklogWithPassesBeginsAFewAtATime(t *testing.T) {
	onBench(t, func(b *bench) {
		ctx, cancel := context.WithCancel(b.t.Context())
		defer cancel()
		b.noteUnfetched(true)
		var passes atomic.Bool
		ends := make(chan func(), 100)
		for range cap(ends) {
			go func() {
				_, end := b.awaitTurn(WithPass(ctx, passes.Load), Spare)
				ends <- end
			}()
		}
		want := func(underWay int, when string) {
			if synctest.Wait(); len(ends) != underWay {
				b.t.Fatalf("%s, %d are under way", when, len(ends))
			}
		}
		want(0, "with no passes")
		b.add(NewDraft(), "")
		passes.Store(true)
		b.noteTightLink()
		want(0, "while a job waits for a worker")
		b.runNext()
		b.noteTightLink()
		want(2*b.workers, "with passes")
		(<-ends)()
		want(2*b.workers, "once one has ended")
		time.Sleep(turnLasts)
		if synctest.Wait(); len(ends) < 4*b.workers {
			b.t.Errorf("once those have hung, only %d have begun", len(ends))
		}
	})
}
