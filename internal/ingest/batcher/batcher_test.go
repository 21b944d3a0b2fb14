package batcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

func TestAFindingIsGivenUpOnlyOnceTheLogAgreesNothing(t *testing.T) {
	for _, agreesFor := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			b, began := New(cluster.NewReplica(nil, nil, nil)), time.Now()
			for range appendsAtOnce {
				b.appending <- struct{}{}
			}
			go func() {
				for time.Since(began) < agreesFor {
					time.Sleep(time.Second)
					b.replica.Apply([]raftlog.Entry{{Index: b.replica.Load().Index + 1}})
				}
			}()
			if err := b.Submit(t.Context(), &safety.Head{}); err == nil || time.Since(began) != agreesFor+cluster.StallAfter {
				t.Errorf("with records agreed for %v, it ended after %v with %v", agreesFor, time.Since(began), err)
			}
		})
	}
}
