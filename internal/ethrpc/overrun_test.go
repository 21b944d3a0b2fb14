package ethrpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

func TestAReadThatRanOutOfTimeGetsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		last := new(Progress)
		try := func(takes time.Duration) (ended bool) {
			last = &Progress{Overruns: last.NextOverruns()}
			ctx, end := WithTimeFor(WithProgress(t.Context(), last), time.Minute)
			defer end(new(error))
			return sleep.For(ctx, takes)
		}
		const long = 3 * time.Minute
		if try(time.Second); last.NextOverruns() > 0 {
			t.Error("one that ended in time gets longer")
		}
		if first, second, third := try(long), try(long), try(long); first || second || !third {
			t.Errorf("that its tries end is %v, %v and %v", first, second, third)
		}
	})
}
