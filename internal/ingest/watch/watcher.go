// Package watch follows the head of a chain, or of settlement, from headers alone.
//
// Every validator watches every chain. A [Watcher] polls, and keeps the reply as a
// [View]. A view is put to two uses: it is the witness without which no verdict
// goes out, and where it differs from the agreed state it is reported to the
// agreed log. Polling never waits for reporting.
package watch

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// pollPace is how often a head is polled when nothing prompts it.
	pollPace    = 100 * time.Millisecond
	pollTimeout = 2 * time.Second
	// failurePause keeps a refusing endpoint from being polled in a tight loop.
	failurePause = 25 * time.Millisecond
	// basePatience is how long a question waits for a poll, beyond the usual round trips.
	basePatience    = 25 * time.Millisecond
	hurriedPatience = time.Millisecond
)

// Watcher follows one head endpoint.
type Watcher struct {
	source  *ethrpc.Chain
	replica *cluster.Replica
	logger  *slog.Logger
	subject subject

	view       *latest.Value[*View]
	poll, tell latest.Prompt
	// unanswered is when the oldest poll began that has had no good reply since, or nil.
	unanswered atomic.Pointer[time.Time]
	// roundTrip is a moving average in nanoseconds, and quickTrip follows the quickest of late.
	roundTrip, quickTrip atomic.Int64
}

// subject is how a chain and settlement differ.
type subject interface {
	branch(*safety.State) branch
	// agrees is a cheap test that a view holds no news. It may err towards false.
	agrees(*safety.State, *View) bool
	lagPatience() time.Duration
	// record returns the record that reports a view.
	record(context.Context, *safety.State, *View) (safety.Record, error)
}

func newWatcher(from *ethrpc.Chain, r *cluster.Replica, logger *slog.Logger, of subject) *Watcher {
	return &Watcher{
		source: from, replica: r, logger: logger, subject: of,
		view: latest.New(new(View)), poll: latest.NewPrompt(), tell: latest.NewPrompt(),
	}
}

// Run watches until ctx ends. rank gives this validator's place in the queue to
// report a new block, from 0.
func (w *Watcher) Run(ctx context.Context, rank func() int) {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { w.keepReporting(ctx, rank) })

	pushes := w.source.Nodes().Nodes[0].Prompts(ctx)
	idle := time.NewTimer(0)
	defer idle.Stop()
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-idle.C:
		case <-pushes:
		case <-w.poll:
		}
		err := w.pollOnce(ctx)
		if (err != nil) != failing && ctx.Err() == nil {
			if failing = err != nil; failing {
				w.logger.Warn("head endpoint is silent", "error", err)
			} else {
				w.logger.Info("head endpoint is heard again")
			}
		}
		idle.Reset(pollPace)
		if err != nil {
			time.Sleep(failurePause)
		}
	}
}

func (w *Watcher) pollOnce(ctx context.Context) error {
	// The revision is taken before the question, so that a slow reply is known for stale.
	agreed := w.subject.branch(w.replica.Load().State)
	began := time.Now()
	w.unanswered.CompareAndSwap(nil, &began)
	asking, cancel := context.WithTimeout(ctx, pollTimeout)
	head, err := w.source.Nodes().Nodes[0].Head(asking)
	cancel()
	if err != nil {
		return err
	}
	w.noteRoundTrip(int64(time.Since(began)))

	last := w.View()
	view, err := last.moveTo(ctx, w.source, head, agreed)
	if view == nil {
		return err
	}
	view.succeed(last, began, agreed)
	w.unanswered.Store(nil)
	w.view.Store(view)
	if !w.subject.agrees(w.replica.Load().State, view) {
		w.tell.Send()
	}
	return nil
}

func (w *Watcher) noteRoundTrip(took int64) {
	w.roundTrip.Store((7*w.roundTrip.Load() + took) / 8)
	quick := cmp.Or(w.quickTrip.Load(), took)
	w.quickTrip.Store(min(took, quick+quick/16))
}

// View returns what was last heard.
func (w *Watcher) View() *View { return w.view.Load() }

// Poll asks for a poll, without waiting. All who ask at one time share it.
func (w *Watcher) Poll() { w.poll.Send() }

// Await waits briefly for a view that began at or after a time, and returns the
// newest view in any case. The caller has asked for a [Watcher.Poll] since that
// time. An endpoint that is already overdue is not waited for, so that a silent
// chain does not hold up the checks batched with one that concerns it. In a hurry,
// an endpoint is overdue as soon as it is slower than it can be.
func (w *Watcher) Await(ctx context.Context, since time.Time, hurry bool) *View {
	view := w.View()
	if !view.Began.Before(since) {
		return view
	}
	start := time.Now()
	if unanswered := w.unanswered.Load(); unanswered != nil {
		start = *unanswered
	}
	// One round trip for a poll that had already begun, and two for slack and our own.
	patience := basePatience + 3*time.Duration(w.roundTrip.Load())
	if hurry {
		patience = hurriedPatience + 3*time.Duration(w.quickTrip.Load())
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(patience))
	defer cancel()
	view, _ = w.view.Await(ctx, func(v *View) bool { return !v.Began.Before(since) })
	return view
}
