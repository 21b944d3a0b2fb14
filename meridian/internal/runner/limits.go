package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	bytesPerMbit = 1e6 / 8
	// capLook is how often a capped node's CPU time is read.
	capLook = 10 * time.Millisecond
	// capSavings is how much of its time a capped node may save up. It is a container's usual period.
	capSavings = 100 * time.Millisecond
)

// holdLimits keeps the validators within the workload's limits until ctx ends. These are no fault, and excuse nothing.
func (r *run) holdLimits(ctx context.Context) {
	limits := r.Workload.Cluster.Limits
	if limits == nil || !sleep.Until(ctx, r.Start.Add(limits.From)) {
		return
	}
	var holding errgroup.Group
	for _, n := range r.local(r.Workload.Validators()) {
		if limits.Mbit > 0 {
			holding.Go(func() error {
				_, err := r.network.Narrow(n.program.Host, fault.Width{BytesPerSecond: limits.Mbit * bytesPerMbit, Queue: limits.Queue})
				return err
			})
		}
		if limits.Cores > 0 {
			holding.Go(func() error {
				_, err := n.capCPU(ctx, limits.Cores)
				return err
			})
		}
	}
	if err := holding.Wait(); err != nil {
		r.say("THE LIMITS DID NOT HOLD: %v", err)
		r.record.Write(&history.Event{Do: "limits", Start: history.Now(), Unplanned: true, Detail: err.Error()})
	}
}

// narrowLink goes into the history as a slow link.
func (r *run) narrowLink(_ context.Context, f *firing) (func() error, error) {
	if r.network == nil || !r.Workload.NarrowsLinks() {
		return nil, errNoMachine
	}
	n := r.nodes[f.cast.of(f.Node)]
	f.record.Do, f.record.How = string(workload.SlowLink), "narrow"
	width := fault.Width{BytesPerSecond: f.Mbit * bytesPerMbit, Queue: f.Queue}
	heal, err := r.network.Narrow(n.program.Host, width)
	began := time.Now()
	before, _, errBefore := n.program.Host.Carried()
	return func() error {
		after, _, err := n.program.Host.Carried()
		received, took := float64(after-before), time.Since(began).Seconds()
		f.record.Detail = fmt.Sprintf("%s received %.1f Mbit/s", n.name, received/took/bytesPerMbit)
		// The second is for what the link had saved up.
		if received > width.BytesPerSecond*(took+1) {
			err = errors.Join(err, errors.New(f.record.Detail))
		}
		return errors.Join(err, heal())
	}, errors.Join(err, errBefore)
}

// capCPU too goes into the history as a slow link.
func (r *run) capCPU(ctx context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	f.record.Do, f.record.How = string(workload.SlowLink), "cpu"
	return throttling(ctx, f, func(ctx context.Context) (string, error) {
		used, err := n.capCPU(ctx, f.Cores)
		return fmt.Sprintf("%s used %.2f cores", n.name, used), err
	}), nil
}

// capCPU stops the node whenever it has used more than some cores give, until ctx ends, and returns the cores that it
// used. Unlike [node.throttle], it never stops a node that needs less.
func (n *node) capCPU(ctx context.Context, cores float64) (used float64, err error) {
	began, usedSince := time.Now(), n.cpuMeter()
	// paid is when the cores will have given all that the node has used.
	paid, total := began, time.Duration(0)
	for looked := began; err == nil && sleep.For(ctx, capLook); looked = time.Now() {
		if oldest := looked.Add(-capSavings); paid.Before(oldest) {
			paid = oldest
		}
		spent := usedSince()
		paid, total = paid.Add(time.Duration(float64(spent)/cores)), total+spent
		if time.Until(paid) > 0 {
			wake, errStop := n.suspend(&n.throttles)
			sleep.Until(ctx, paid)
			err = errors.Join(errStop, wake())
		}
	}
	return float64(total) / float64(time.Since(began)), err
}

// cpuMeter returns a function that gives the CPU time which the node has used since the last call, through restarts.
func (n *node) cpuMeter() func() time.Duration {
	var last *fault.Process
	var before time.Duration
	usedSince := func() time.Duration {
		p := n.current()
		if p == nil {
			return 0
		}
		now, err := p.CPUTime()
		if err != nil { // It has just ended.
			return 0
		}
		if p != last {
			last, before = p, 0
		}
		used := now - before
		before = now
		return used
	}
	usedSince()
	return usedSince
}
