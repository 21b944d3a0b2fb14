package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// throttlePeriod is well under a validator's timeouts, so that a throttled one seems slow, and never dead.
const throttlePeriod = 20 * time.Millisecond

// slowCPU takes a share of a node's CPU time. It goes into the history as a slow link, as a slow disk does.
func (r *run) slowCPU(ctx context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	f.record.Do, f.record.How = string(workload.SlowLink), "cpu"
	return throttling(ctx, f, func(ctx context.Context) (string, error) {
		taken, err := n.throttle(ctx, f.Share)
		return fmt.Sprintf("%s was stopped for %.0f%% of the time", n.name, 100*taken), err
	}), nil
}

// throttling runs a throttle until its event is lifted, and records what it then says.
func throttling(ctx context.Context, f *firing, throttle func(context.Context) (detail string, err error)) (lift func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var running errgroup.Group
	var detail string
	running.Go(func() (err error) {
		detail, err = throttle(ctx)
		return err
	})
	return func() error {
		cancel()
		err := running.Wait()
		f.record.Detail = detail
		return err
	}
}

// throttle stops the node for a share of every period, until ctx ends, and returns the share that it took.
// A control group's quota does the same to a busy process, but needs root.
func (n *node) throttle(ctx context.Context, share float64) (taken float64, err error) {
	began, stopped := time.Now(), time.Duration(0)
	for alive := true; alive && err == nil; {
		wake, errStop := n.suspend(&n.throttles)
		stoppedAt := time.Now()
		sleep.For(ctx, time.Duration(share*float64(throttlePeriod)))
		stopped += time.Since(stoppedAt)
		err = errors.Join(errStop, wake())
		// Sleeps overrun, so the node runs until the share is right over the whole event.
		alive = sleep.Until(ctx, began.Add(time.Duration(float64(stopped)/share)))
	}
	return float64(stopped) / float64(time.Since(began)), err
}
