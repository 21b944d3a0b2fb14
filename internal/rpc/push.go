package rpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

// A notice wakes every watcher and every held check, and Go runs goroutines in the order that they woke. So subscribers
// that each waited for the notice, for the quorum and for a turn would queue behind all that three times. Instead, one
// goroutine waits for all who share a cursor, and itself writes to those with keys. See journal/cascade-path.md.

const (
	// awaitInterval paces a subscription whose backend cannot serve it for now.
	awaitInterval = 10 * time.Millisecond
	// A goroutine that has been pushing for pushPatience is joined by two more, as a client may have stopped reading.
	pushPatience = time.Millisecond
	// pushesFirst has room for the quorum's word, and for a push to each of 120 chains.
	pushesFirst = 5 * time.Millisecond
)

// subscriber is only a cursor into the backend's notices, so one that falls behind holds no queue.
type subscriber struct {
	*session
	// life ends with the subscription, and has turn.
	life    context.Context
	turn    admit.Turn
	opening []byte
	chain   *message.ChainID
	// These belong to the subscriber's goroutine, except from when that joins a feed until it is handed back.
	after      uint64
	keyed      bool
	handedBack chan delivery
	// feed is nil unless it waits in one. The lock of all the feeds guards it.
	feed *noticeFeed
}

// delivery is what the backend gave for a cursor.
type delivery struct {
	notices []api.Notice
	err     error
}

// noticeFeeds has a feed for each cursor at which subscribers wait. Nearly all are at the latest.
type noticeFeeds struct {
	mu       sync.Mutex
	byCursor map[uint64]*noticeFeed
	// ended is nil, or the last feed that was taken out of those.
	ended *noticeFeed
}

type noticeFeed struct {
	after       uint64
	subscribers map[*subscriber]struct{}
	stop        context.CancelFunc
	// pushed is closed once each of them has had its delivery begun.
	pushed chan struct{}
}

// AwaitPushes lets the notice after a number reach its subscribers, before the caller wakes others who would compete
// for the cores. It waits for pushesFirst at most.
func (s *Server) AwaitPushes(ctx context.Context, after uint64) {
	s.feeds.mu.Lock()
	f := cmp.Or(s.feeds.byCursor[after], s.feeds.ended)
	s.feeds.mu.Unlock()
	if f != nil && f.after == after {
		sleep.Unless(ctx, pushesFirst, f.pushed)
	}
}

// push sends notices until ctx ends.
func (c *session) push(ctx context.Context, opening []byte, after uint64, chain *message.ChainID) {
	s := &subscriber{session: c, opening: opening, chain: chain, after: after, handedBack: make(chan delivery, 1)}
	_, s.keyed = c.server.backend.Key(c.caller.token)
	s.life = s.turn.In(ctx)
	defer s.turn.End()
	defer c.server.feeds.leave(s)
	for alive := true; alive; {
		c.server.feeds.join(s)
		select {
		case given := <-s.handedBack:
			alive = s.take(given)
		case <-ctx.Done():
			return
		}
	}
}

// take handles a delivery on the subscriber's own goroutine, and reports whether the subscription goes on.
func (s *subscriber) take(given delivery) bool {
	switch {
	case cursorTooOld(given.err):
		// A notification cannot carry an error. Subscribing again will give it.
		_ = s.conn.Close(websocket.StatusPolicyViolation, "the subscriber fell behind the notices that are kept")
		return false
	case given.err == errPanicked: //nolint:errorlint // Nothing has wrapped it.
		_ = s.conn.Close(websocket.StatusInternalError, errPanicked.Message)
		return false
	case given.err != nil:
		return sleep.For(s.life, awaitInterval)
	}
	// A validator that has just started may have learned of the key only since the subscription began.
	account, key := s.server.accountOf(s.caller)
	s.keyed = key != nil
	for i := range given.notices {
		// It waits for its turn, so that the public's subscribers cannot delay a sequencer's.
		sent := s.turn.Take(s.life, account) && s.pushNotice(account, &given.notices[i])
		if s.turn.End(); !sent {
			return false
		}
	}
	return true
}

func (s *subscriber) pushNotice(account *admit.Account, notice *api.Notice) bool {
	s.after = uint64(notice.Number)
	return s.life.Err() == nil && s.pushOne(s.life, account, s.opening, s.server.notices.prepare(notice).textFor(s.chain))
}

func (c *session) pushOne(ctx context.Context, account *admit.Account, opening, text []byte) bool {
	// Subscribers that keep up share one text, but each that has stopped reading may hold its own.
	memory := account.Borrow(admit.Memory)
	defer memory.Resize(0)
	if !memory.Resize(len(text)) {
		c.end()
		return false
	}
	if len(text) <= smallBytes {
		return c.write(ctx, slices.Concat(opening, text, []byte("}}")))
	}
	return c.write(ctx, opening, text, []byte("}}"))
}

// join has a subscriber wait for the notices after its cursor, unless it has ended.
func (all *noticeFeeds) join(s *subscriber) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if s.life.Err() != nil {
		return
	}
	if s.feed = all.byCursor[s.after]; s.feed == nil {
		if all.byCursor == nil {
			all.byCursor = map[uint64]*noticeFeed{}
		}
		ctx, stop := context.WithCancel(context.Background())
		s.feed = &noticeFeed{after: s.after, subscribers: map[*subscriber]struct{}{}, stop: stop, pushed: make(chan struct{})}
		all.byCursor[s.after] = s.feed
		go s.server.runFeed(ctx, s.feed)
	}
	s.feed.subscribers[s] = struct{}{}
}

func (all *noticeFeeds) leave(s *subscriber) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if f := s.feed; f != nil {
		if delete(f.subscribers, s); len(f.subscribers) == 0 {
			f.stop()
			delete(all.byCursor, f.after)
		}
	}
}

// end returns a feed's subscribers.
func (all *noticeFeeds) end(f *noticeFeed) []*subscriber {
	all.mu.Lock()
	defer all.mu.Unlock()
	if f.stop(); all.byCursor[f.after] == f {
		delete(all.byCursor, f.after)
		all.ended = f
	}
	subscribers := make([]*subscriber, 0, len(f.subscribers))
	for s := range f.subscribers {
		s.feed, subscribers = nil, append(subscribers, s)
	}
	f.subscribers = nil
	return subscribers
}

// Place says which of how many voters a validator is, counting from zero.
type Place struct{ Index, Of int }

// byUrgency returns subscribers in the order in which to serve them. First come the sequencers that a notice lists, by
// their chains' places in it. A sequencer has a key, and wants only its chain.
//
// Each sequencer follows three validators, and acts on the first copy. So each voter begins at another part of the
// notice, and three have told every chain by the time that one alone would have told a third.
func byUrgency(all []*subscriber, notice *preparedNotice, own Place) []*subscriber {
	start := len(notice.falls) * own.Index / max(1, own.Of)
	byPlace := make([][]*subscriber, len(notice.falls))
	var spared, keyed, public []*subscriber
	for _, s := range all {
		switch {
		case !s.keyed:
			public = append(public, s)
		case s.chain == nil:
			keyed = append(keyed, s)
		default:
			if place, isListed := notice.places[*s.chain]; isListed {
				byPlace[place] = append(byPlace[place], s)
			} else {
				spared = append(spared, s)
			}
		}
	}
	return slices.Concat(slices.Concat(byPlace[start:], byPlace[:start], [][]*subscriber{spared, keyed, public})...)
}

func (s *Server) runFeed(ctx context.Context, f *noticeFeed) {
	defer close(f.pushed)
	given := delivery{err: errPanicked}
	first, own := new(preparedNotice), Place{}
	s.survive("belay_subscribe", func() {
		notices, err := s.backend.AwaitNotices(ctx, f.after)
		if len(notices) > 0 {
			first = s.notices.prepare(&notices[0])
		}
		if s.place != nil {
			own = s.place()
		}
		given = delivery{notices, err}
	})
	inOrder(byUrgency(s.feeds.end(f), first, own), func(one *subscriber) {
		if !s.survive("belay_subscribe", func() { one.deliver(given) }) {
			one.handedBack <- delivery{err: errPanicked}
		}
	})
}

// deliver writes a lone notice at once if the subscriber has a key, and its own goroutine sleeps on. That is charged
// afterwards. Keys have few subscriptions, so it is little work. Any other delivery waits for its turn.
func (s *subscriber) deliver(given delivery) {
	if s.keyed && len(given.notices) == 1 && given.err == nil {
		if account, key := s.server.accountOf(s.caller); key != nil {
			if s.pushNotice(account, &given.notices[0]) {
				s.server.feeds.join(s)
			}
			return
		}
	}
	s.handedBack <- given
}

// inOrder does something for each subscriber. One for which that blocks delays the rest by about pushPatience.
func inOrder(all []*subscriber, do func(*subscriber)) {
	var next atomic.Int64
	var work func()
	work = func() {
		if next.Load() >= int64(len(all)) {
			return
		}
		relief := time.AfterFunc(pushPatience, func() {
			go work()
			work()
		})
		defer relief.Stop()
		for k := next.Add(1) - 1; k < int64(len(all)); k = next.Add(1) - 1 {
			do(all[k])
		}
	}
	work()
}
