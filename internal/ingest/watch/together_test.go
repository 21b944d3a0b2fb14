package watch

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChecksPollsWaitForEachOtherOnlyWhenTheyAreMany(t *testing.T) {
	for _, test := range []struct{ gap, mostDelay time.Duration }{
		{gap: pollSpacing},
		{gap: pollSpacing / 20, mostDelay: maxPollDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var queue pollQueue
			pollers, wanted, polls := make([]*poller, 100), map[*poller]time.Time{}, 0
			for k := range pollers {
				pollers[k] = newPoller(nil, nil)
			}
			const checks = 5000
			for k := 0; k < checks || len(wanted) > 0; k++ {
				time.Sleep(test.gap)
				if p := pollers[k%len(pollers)]; k < checks {
					queue.add([]*demand{&p.demand}, time.Now().Add(-1), time.Now())
					if wanted[p].IsZero() {
						wanted[p] = time.Now()
					}
				}
				synctest.Wait()
				for p, since := range wanted {
					if time.Since(since) > test.mostDelay {
						t.Fatalf("with checks %v apart, one has waited %v for its poll", test.gap, time.Since(since))
					}
					if len(p.prompt.Prompt) > 0 {
						<-p.prompt.Prompt
						p.prompt.begin()
						delete(wanted, p)
						polls++
					}
				}
			}
			if test.mostDelay > 0 && polls > checks/4 {
				t.Errorf("%d checks took %d polls", checks, polls)
			}
		})
	}
}
