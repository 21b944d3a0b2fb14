package validator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/logindex/fill"
)

func TestTheHistoriesOfManyChainsAreWorkedOutOnceForAllWhoAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f following
		want := func(times, chains int, when string) {
			t.Helper()
			worked := 0
			for range 10 {
				lately := f.historiesLately(chains, func() []fill.Progress { worked++; return make([]fill.Progress, chains) })
				if len(lately.History) != chains || len(lately.Backfill) != chains {
					t.Fatalf("%s, %d chains have %d histories", when, chains, len(lately.History))
				}
			}
			if worked != times {
				t.Errorf("%s, ten calls worked them out %d times", when, worked)
			}
		}
		want(10, manyChains-1, "with few chains")
		want(1, 100, "with many")
		want(1, 101, "once one is added")
		time.Sleep(time.Second)
		want(1, 101, "a second later")
	})
}
