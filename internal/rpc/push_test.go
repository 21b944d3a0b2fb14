package rpc

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSubscribersThatStopReadingDelayTheOthersPushesLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck = keyedSubscriptions - 1
		all, began := make([]*subscriber, stuck+1), time.Now()
		for k := range all {
			all[k] = &subscriber{after: uint64(k)}
		}
		var pushed sync.WaitGroup
		pushed.Add(len(all))
		inOrder(all, func(s *subscriber) {
			defer pushed.Done()
			if s.after < stuck {
				time.Sleep(10 * time.Second)
			} else if took := time.Since(began); took > 10*pushPatience {
				t.Errorf("the last was pushed to after %v", took)
			}
		})
		pushed.Wait()
	})
}
