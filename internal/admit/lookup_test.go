package admit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Two keys each wait for twelve transactions on every chain that has hung. One of them, and a third, ask about another chain.
func TestSourcesThatHangStopNoLookupAtAnother(t *testing.T) {
	for _, shared := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const hungChains, hangs, lasts = 2, 4 * time.Second, 20 * time.Second
			class, began := NewClass("all", Size{Cores: 1, Shared: shared}, nil), time.Now()
			lookUp := func(account *Account, chain int, read func()) {
				var turn Turn
				defer turn.End()
				turn.Take(t.Context(), account)
				if err := Lookup(turn.In(t.Context()), chain, read); err != nil {
					t.Error(err)
				}
			}
			first, second := class.Open(), class.Open()
			var waiting sync.WaitGroup
			var underWay [hungChains]atomic.Int64
			for k := range 2 * 12 * hungChains {
				account, chain := []*Account{first, second}[k%2], k/2%hungChains
				waiting.Go(func() {
					for time.Since(began) < lasts {
						lookUp(account, chain, func() {
							defer underWay[chain].Add(-1)
							if count := underWay[chain].Add(1); count > lookupsEach+1 {
								t.Errorf("one chain has %d lookups under way", count)
							}
							time.Sleep(hangs)
						})
					}
				})
			}
			for _, account := range []*Account{first, class.Open()} {
				waiting.Go(func() {
					for ; time.Since(began) < lasts; time.Sleep(70 * time.Millisecond) {
						asked := time.Now()
						if lookUp(account, hungChains, func() {}); time.Since(asked) > time.Second {
							t.Errorf("a lookup on the healthy chain waited %v", time.Since(asked))
							return
						}
					}
				})
			}
			if waiting.Wait(); len(class.sources.all) > 0 {
				t.Errorf("%d sources are still kept", len(class.sources.all))
			}
		})
	}
}
