package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// Timestamps follow from the run's start, so that is fixed before any node is launched. But nobody
// can foretell how long a long history takes to make, or to archive. So such a run has two stages:
//
//  1. The history ends at the moment of launch, and the start is far off. The chains make their
//     history, and the validators archive it, all as fast as the machine allows.
//  2. Once that is done the start is fixed, and every node is launched again on what it has.
//
// The gap in the chains' timestamps, between the anchor and the next block, is then longer by stage 1.
const (
	farOff = 30 * 24 * time.Hour
	// A history that may take longer than quickHistory to make gets a stage of its own.
	quickHistory = 3 * time.Second
	// Generous guesses: to make a message and its other logs, to make a block, and to load one.
	makeMessage, makeBlock, loadBlock = 20 * time.Microsecond, 100 * time.Microsecond, 4 * time.Microsecond
)

func historicBlocks(w *workload.Workload) (blocks time.Duration) {
	for i := range w.Network.Chains {
		blocks += w.Network.History.Span / w.BlockTime(i)
	}
	return blocks
}

func historyTime(w *workload.Workload) time.Duration {
	past := w.Network.History
	return time.Duration(past.Span.Seconds()*past.MessagesPerSecond)*makeMessage + historicBlocks(w)*makeBlock
}

// needsPreparing reports whether the run has two stages. One that is spread over machines is told its start.
func (o *Options) needsPreparing() bool {
	return o.Hosts == nil && (historyTime(o.Workload) > quickHistory || o.Workload.Cluster.Archive != nil)
}

// makeHistory runs the first stage. It leaves the start fixed, and every process stopped.
func (r *run) makeHistory(ctx context.Context, warmUp time.Duration) error {
	w, began := r.Workload, time.Now()
	r.preparing = true
	r.startAt(began.Add(farOff))
	r.say = narrator(r.Progress, began)
	anchors, err := r.launchSimulated(ctx, slices.Concat(w.ChainNodes(), []workload.Node{workload.SettlementNode}, w.Replicas()))
	if err != nil {
		return err
	}
	r.say("the chains have made %v of history", w.Network.History.Span)
	if w.Cluster.Archive != nil {
		if err := r.launchValidators(ctx, anchors, true); err != nil {
			return err
		}
		r.founded = true
		if err := r.awaitArchive(ctx); err != nil {
			return err
		}
		r.say("the validators have archived it")
	}
	for _, n := range r.processes(w.Nodes()) {
		err = errors.Join(err, n.stop())
	}
	if r.store != nil {
		err = errors.Join(err, r.store.stop())
	}
	r.preparing = false
	r.startAt(time.Now().Add(warmUp + historicBlocks(w)*loadBlock).Truncate(time.Second))
	return err
}

func (r *run) startAt(start time.Time) {
	r.Start, r.plan, r.say = start, traffic.NewPlan(r.Workload, start), narrator(r.Progress, start)
}

// awaitArchive waits until no validator has history left to fetch, for as long as that makes progress.
func (r *run) awaitArchive(ctx context.Context) error {
	const patience, sayEvery = 3 * time.Minute, 30 * time.Second
	best, improved, said := 0.0, time.Now(), time.Now()
	for _, n := range r.local(r.Workload.Validators()) {
		for {
			share, done := r.archived(ctx, n)
			if done {
				break
			} else if share > best {
				best, improved = share, time.Now()
			}
			if time.Since(said) > sayEvery {
				r.say("%.0f%% of the expiry window is archived", 100*share)
				said = time.Now()
			}
			if time.Since(improved) > patience || n.crashes.Load() > 0 || !sleep.For(ctx, 200*time.Millisecond) {
				return n.notReady(ctx, fmt.Errorf("the archive stays at %.0f%% of the expiry window", 100*best))
			}
		}
	}
	return nil
}
