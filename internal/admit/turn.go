package admit

import (
	"context"
	"sync"
	"time"
)

// quantum is how long a turn goes on, where it could as well let others go first.
const quantum = 500 * time.Microsecond

// slots is a [queue] with a lock and a clock.
type slots struct {
	mu    sync.Mutex
	queue queue
	// alarmSet is true while a call of wake is scheduled, for the end of a rest.
	alarmSet bool
	spent    time.Duration
	// delayed counts the waits of over longWait, the last of which ended at delayedAt.
	delayed   int64
	delayedAt time.Time
}

// place is an account's lane in some slots.
type place struct {
	slots *slots
	lane  lane
}

// enter waits for a slot, and returns when it got it. That is zero if it had to wait, and ctx ended first.
func (p *place) enter(ctx context.Context, begun bool) time.Time {
	s, now := p.slots, time.Now()
	s.mu.Lock()
	w := s.queue.join(&p.lane, begun, now)
	if s.dispatchAndUnlock(now); w == nil {
		return now
	}
	if !s.await(ctx, w) {
		return time.Time{}
	}
	return time.Now()
}

func (s *slots) await(ctx context.Context, w *waiter) (granted bool) {
	defer s.queue.spare.Put(w)
	select {
	case <-w.granted:
		return true
	case <-ctx.Done():
	}
	s.mu.Lock()
	left := s.queue.leave(w)
	if s.mu.Unlock(); !left {
		<-w.granted
	}
	return !left
}

// exit frees a slot that has been held since some time.
func (p *place) exit(began time.Time) {
	s, now := p.slots, time.Now()
	s.mu.Lock()
	s.spent += now.Sub(began)
	s.queue.finish(&p.lane, now.Sub(began), now)
	s.dispatchAndUnlock(now)
}

// charge is for work that was done with no slot, since some time.
func (p *place) charge(began time.Time) {
	s, now := p.slots, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spent += now.Sub(began)
	s.queue.charge(&p.lane, now.Sub(began), now)
}

// dispatchAndUnlock gives out the free slots. It wakes their waiters only once it has unlocked: the kernel
// often runs a woken thread in its waker's place, and every request would wait for the lock meanwhile.
func (s *slots) dispatchAndUnlock(now time.Time) {
	granted := make([]*waiter, 0, 4)
	for w := s.queue.next(now); w != nil; w = s.queue.next(now) {
		if now.Sub(w.since) > longWait {
			s.delayed, s.delayedAt = s.delayed+1, now
		}
		granted = append(granted, w)
	}
	if s.queue.waiting > 0 && !s.alarmSet && s.queue.restUntil.After(now) {
		s.alarmSet = true
		time.AfterFunc(s.queue.restUntil.Sub(now), s.wake)
	}
	s.mu.Unlock()
	for _, w := range granted {
		w.granted <- struct{}{}
	}
}

func (s *slots) wake() {
	s.mu.Lock()
	s.alarmSet = false
	s.dispatchAndUnlock(time.Now())
}

// Turn is one goroutine's hold on a slot. All the time from [Turn.Take] to [Turn.End] is charged, whatever
// the goroutine does. The zero Turn holds none, and so does a nil one, whose methods do nothing.
type Turn struct {
	// mu lets any goroutine end the turn.
	mu      sync.Mutex
	account *Account
	// began is zero while no slot is held.
	began time.Time
}

// Take waits for one of an account's slots, unless it took one only a moment ago. It fails if ctx ends first.
func (t *Turn) Take(ctx context.Context, account *Account) bool { return t.take(ctx, account, false) }

func (t *Turn) take(ctx context.Context, account *Account, begun bool) bool {
	if on, began := t.state(); !began.IsZero() {
		if on == account && time.Since(began) < quantum {
			return true
		}
		if on == account && hasFewCores && account.class.Waiting() > 0 {
			yieldCore()
		}
		t.End()
	}
	var began time.Time
	if account != nil {
		if began = account.work.enter(ctx, begun); began.IsZero() {
			return false
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end() // net/http may have read on another goroutine meanwhile.
	t.account, t.began = account, began
	return true
}

func (t *Turn) state() (account *Account, began time.Time) {
	if t == nil {
		return nil, began
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.account, t.began
}

func (t *Turn) held() bool {
	_, began := t.state()
	return !began.IsZero()
}

// End frees the slot, if one is held.
func (t *Turn) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end()
}

func (t *Turn) end() {
	if !t.began.IsZero() {
		t.account.work.exit(t.began)
		t.began = time.Time{}
	}
}

// Resume takes a slot again, after [Pause]. It waits even if the client has gone: or a
// client could hang up on a thousand requests, and have them all finished at once.
func (t *Turn) Resume() {
	if account, _ := t.state(); account != nil {
		t.take(context.Background(), account, true)
	}
}

// Move goes on with the work in one of another account's slots. It waits as [Turn.Resume] does.
func (t *Turn) Move(account *Account) {
	if t != nil {
		t.take(context.Background(), account, true)
	}
}

type turnKey struct{}

// In returns a context for the work that is done in this turn, and on its goroutine.
func (t *Turn) In(ctx context.Context) context.Context { return context.WithValue(ctx, turnKey{}, t) }

// TurnOf returns the turn that the caller holds, or nil.
func TurnOf(ctx context.Context) *Turn {
	if t, _ := ctx.Value(turnKey{}).(*Turn); t.held() {
		return t
	}
	return nil
}

// Hold returns the caller's turn with a slot, even if that was given up along the way, as it is when a client closes its half of a connection.
// Each piece of work begins with it, so that none is ever done without a slot.
func Hold(ctx context.Context) *Turn {
	t, _ := ctx.Value(turnKey{}).(*Turn)
	t.Resume()
	return t
}

// Yield lets others go first, if the turn has been long. A loop whose length a client chooses calls it, holding no lock.
func (t *Turn) Yield() { t.Resume() }

// Pause ends the caller's turn, if it has one, for a wait that takes no CPU time:
//
//	defer admit.Pause(ctx).Resume()
//
// To forget it is safe for the validator. The wait is then charged, and delays that client's other requests.
func Pause(ctx context.Context) *Turn {
	t := TurnOf(ctx)
	t.End()
	return t
}
