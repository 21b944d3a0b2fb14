package obey

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// defaultHold is how long the agent has to keep a new block from the batcher.
const defaultHold = 10 * time.Second

func TestASilentConductorHoldsUpNoStop(t *testing.T) {
	t.Parallel()
	silent := optest.Serve(t, func(optest.Call) (any, error) { <-t.Context().Done(); return nil, nil })
	r := newRig(t, patientWithBatches, func(r *rig) {
		r.config.Obey.Conductors = append([]string{silent.URL}, r.config.Obey.Conductors...)
	})
	ctx, cancel := context.WithTimeout(t.Context(), defaultHold)
	defer cancel()
	for r.obeyer.wait.stoppedAt.IsZero() && ctx.Err() == nil {
		_ = r.obeyer.pass(ctx)
	}
	r.wantBatcherStopped()
}

// watchedProxy is [proxied] for an agent that makes its own passes.
type watchedProxy struct{ from atomic.Uint64 }

func (p *watchedProxy) Withhold(number uint64) { p.from.Store(number) }
func (p *watchedProxy) StopWithholding()       {}

func TestANewOrderDoesNotWaitForTheEndOfTheLastRebuild(t *testing.T) {
	t.Parallel()
	r, proxy := newRig(t), new(watchedProxy)
	r.heldUpBy("waiting for the rollup node to reset")
	var hung atomic.Bool
	during(r.batcher.Server, "admin_startBatcher", func() { hung.Store(true); <-t.Context().Done() })
	r.obeyer.holdback = proxy
	var running sync.WaitGroup
	running.Go(func() { r.obeyer.Run(t.Context()) })
	t.Cleanup(running.Wait)
	eventually.Holds(t, "the batcher hangs", hung.Load)

	invalid, began := r.seal(), time.Now()
	r.order(invalid)
	eventually.Holds(t, "the block is withheld", func() bool { return proxy.from.Load() == uint64(invalid.Number) })
	if took := time.Since(began); took >= defaultHold {
		t.Errorf("the block was withheld after %v", took)
	}
}
