package blockstream

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// viewPause comes between two views of a topic, so that those who arrive together share one.
	viewPause = 10 * time.Millisecond
	// retryPause is how soon a feed or a subscriber tries again after a retry.
	retryPause = 100 * time.Millisecond
	// refreshPause is when a feed makes a view though the head has not moved, as the quorum or a chain may have fallen
	// silent. viewLife is how long a view may be used, should the next be late.
	refreshPause, viewLife = time.Second, 2 * time.Second
	// maxReadingAge is a little over the time between a watcher's own polls.
	maxReadingAge = 300 * time.Millisecond
)

// feed makes the views of one topic, while it has subscribers. It makes one when the head has moved, so however many
// wait for a block, they cost one round with the quorum, and are woken once.
type feed struct {
	latest latest.Value[sharedView]
	prompt latest.Prompt
	stop   context.CancelFunc
	// subscribers is guarded by [Source.mu].
	subscribers int
}

// sharedView has no View if the validator had no quorum.
type sharedView struct {
	*View
	// It may answer those who had asked by asOf.
	asOf, ended time.Time
}

// subscriber is one user of a feed.
type subscriber struct {
	*feed
	// since is when it joined. An earlier view might be older than what another validator has told its client.
	since time.Time
}

// FollowBlocks calls send with each event after a cursor, until that returns false or ctx ends. It waits through any
// retry, and fails only if the cursor has no place. The chain must be known.
func (s *Source) FollowBlocks(ctx context.Context, r api.BlocksRequest, send func(api.BlockEvent) bool) error {
	t := topic{r.ChainID, r.MinLevel}
	sub := s.join(t)
	defer s.leave(t)
	for {
		events, err := next(ctx, sub, func(view *View) ([]api.BlockEvent, error) { return s.eventsIn(ctx, view, r.After) })
		if len(events) == 0 {
			return err
		}
		for _, event := range events {
			if !send(event) {
				return nil
			}
			r.After = event.Cursor()
		}
	}
}

// next waits for a view of which read makes some news, or a definite error. It returns neither if ctx ends first.
// A view that is too old for the subscriber still shows whether a new one is worth making.
func next[T any](ctx context.Context, sub subscriber, read func(*View) ([]T, error)) ([]T, error) {
	for ctx.Err() == nil {
		view, replaced := sub.latest.Watch()
		var news []T
		var err error
		if view.View != nil {
			news, err = read(view.View)
		}
		refusal, _ := errors.AsType[*api.Error](err)
		hasAnswer := len(news) > 0 || (refusal != nil && refusal.Definite())
		isFresh := !view.asOf.Before(sub.since) && time.Since(view.ended) <= viewLife
		if hasAnswer && isFresh {
			return news, err
		}
		if hasAnswer {
			sub.prompt.Send()
		}
		awaitView(ctx, replaced, err != nil)
	}
	return nil, nil
}

// awaitView waits for the next view. After a retry it waits less, as the index may soon have what it lacked.
func awaitView(ctx context.Context, replaced <-chan struct{}, afterRetry bool) {
	defer admit.Pause(ctx).Resume()
	var due <-chan time.Time
	if afterRetry {
		due = time.After(retryPause)
	}
	select {
	case <-replaced:
	case <-due:
	case <-ctx.Done():
	}
}

func (s *Source) join(t topic) subscriber {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, since := s.feeds[t], time.Now()
	if f == nil {
		ctx, stop := context.WithCancel(context.Background())
		f = &feed{prompt: latest.NewPrompt(), stop: stop}
		if s.feeds == nil {
			s.feeds = map[topic]*feed{}
		}
		s.feeds[t] = f
		go func() { s.keepLooking(ctx, t, f) }()
	}
	f.subscribers++
	return subscriber{f, since}
}

func (s *Source) leave(t topic) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeds[t]
	if f.subscribers--; f.subscribers == 0 {
		f.stop()
		delete(s.feeds, t)
	}
}

func (s *Source) keepLooking(ctx context.Context, t topic, f *feed) {
	for asOf := time.Now(); ctx.Err() == nil; {
		seen := t.progressIn(s.Replica.Load().State)
		view, err := s.look(ctx, t, asOf)
		f.latest.Store(sharedView{view, asOf, time.Now()})
		if err == nil {
			seen = t.progressIn(view.State)
		}
		sleep.For(ctx, viewPause)
		pause := refreshPause
		if err != nil || view.Vouched != t.level {
			pause = retryPause
		}
		prompted := s.awaitNews(ctx, t, f, seen, time.After(pause))
		if asOf = time.Now(); !prompted && t.level == api.CrossSafe {
			asOf = s.settlementLastRead(asOf)
		}
	}
}

// settlementLastRead returns the time since which all of settlement's nodes that keep up have been asked. Cross-safe has
// no allowance, so a view as of now would wait for their next poll. Most subscribers had asked before the last one.
func (s *Source) settlementLastRead(now time.Time) time.Time {
	since := now
	if sources := s.Checker.Sources(); sources != nil {
		for _, r := range sources.Nodes(verdict.OfSettlement).Readings {
			if r.Asked.Before(since) && now.Sub(r.Asked) <= maxReadingAge {
				since = r.Asked
			}
		}
	}
	return since
}

// awaitNews waits for a reason to make a view, and reports whether a subscriber has asked for one.
func (s *Source) awaitNews(ctx context.Context, t topic, f *feed, seen progress, due <-chan time.Time) (prompted bool) {
	for {
		snapshot, changed := s.Replica.Watch()
		if t.progressIn(snapshot.State) != seen {
			return false
		}
		select {
		case <-changed:
		case <-f.prompt:
			return true
		case <-due:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// progress changes whenever a topic has news: a head that falls and rises again has had a notice.
type progress struct{ height, finalized, notice uint64 }

func (t topic) progressIn(state *safety.State) progress {
	i, known := state.IndexOf(t.chain)
	if !known {
		return progress{}
	}
	c := state.Chain(i)
	return progress{min(c.Height(t.level), c.Known()), c.Height(api.Finalized), c.LastNotice()}
}
