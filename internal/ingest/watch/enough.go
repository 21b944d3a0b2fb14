package watch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/verdict"
)

// A question needs only `agree` nodes, and polls are much of what checks cost a validator and its nodes.
// So the quickest nodes are asked first, and the spare ones only if those are late or do not concur.
// See journal/polls.md.

// The first nodes are late after spareTrips of their usual round trips, and spareSlack.
const (
	spareTrips = 2
	spareSlack = 2 * time.Millisecond
	// maxSpareWait keeps a node that fails from taking a check over its 50 ms.
	// Slower nodes are all asked at once.
	maxSpareWait = 20 * time.Millisecond
)

// PollEnough asks just enough nodes for a reading since a time. It returns when they are late.
// The caller must pass that to [Watcher.AwaitEnough].
func (w *Watcher) PollEnough(since time.Time) (late time.Time) {
	now, watched := time.Now(), w.watched.Load()
	first, wait := watched.quickest(now)
	return w.forChecks.add(watched.demands(first), since, now).Add(wait)
}

// quickest returns the `agree` nodes to ask first, and how long to give them. It returns all if too few are fit.
func (w *watched) quickest(now time.Time) (first []*poller, wait time.Duration) {
	for k, p := range w.pollers {
		asked := p.unanswered.Load()
		onTime := asked == nil || now.Sub(*asked) < p.usualWait()
		inStep := w.Readings[k].InStep() && w.Heard(w.Readings[k], verdict.Lately(now))
		if onTime && inStep && p.usualWait() <= maxSpareWait {
			first = append(first, p)
		}
	}
	if len(first) < w.Agree {
		return w.pollers, 0
	}
	// Nodes that are about as quick keep their order, so that questions share polls.
	slices.SortStableFunc(first, func(a, b *poller) int {
		return cmp.Compare(a.usualWait()/(maxSpareWait/2), b.usualWait()/(maxSpareWait/2))
	})
	for _, p := range first[:w.Agree] {
		wait = max(wait, p.usualWait())
	}
	return first[:w.Agree], wait
}

func (p *poller) usualWait() time.Duration {
	return spareTrips*time.Duration(p.roundTrip.Load()) + p.watcher.interval() + spareSlack
}

// AwaitFirst follows [Watcher.PollEnough]. It reports whether the nodes that were asked concur before they are late.
func (w *Watcher) AwaitFirst(ctx context.Context, since, late time.Time) bool {
	for {
		now, replaced := w.watched.Watch()
		if now.enoughSince(since) {
			return true
		}
		if left := time.Until(late); left <= 0 || !sleep.Unless(ctx, left, replaced) {
			return false
		}
	}
}

// AwaitEnough is [Watcher.Await] after [Watcher.PollEnough]. It asks the spare nodes once the first are late.
func (w *Watcher) AwaitEnough(ctx context.Context, since, late time.Time) {
	if w.AwaitFirst(ctx, since, late) {
		return
	}
	if now := w.watched.Load(); !now.concurSince(since) {
		for _, p := range now.pollers {
			p.prompt.since(since)
		}
	}
	w.Await(ctx, since, false)
}

func (w *watched) concurSince(since time.Time) bool {
	return w.Concur(verdict.Window{Since: since, Now: since}, (*verdict.Reading).InStep)
}

// Replies reports whether `agree` nodes have answered a request since a time. Its count grows with each further node that
// does, and with each that then reaches the agreed head.
func (w *Watcher) Replies(since time.Time) (count int, enough bool) {
	nodes, answered := w.Nodes(), 0
	for _, r := range nodes.Readings {
		if r.Asked.Before(since) {
			continue
		}
		if answered++; r.InStep() {
			count++
		}
	}
	if nodes.Safe != nil {
		for _, r := range nodes.Safe.Readings {
			if !r.Asked.Before(since) {
				count++
			}
			if !r.LatestAsked.Before(since) {
				count++
			}
		}
	}
	return count + answered, answered >= nodes.Agree
}
