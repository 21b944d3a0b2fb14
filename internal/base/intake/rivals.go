package intake

import (
	"errors"
	"time"
)

// A race would go on dividing a full link for as long as its block takes. So a reply that trails another of the same
// transfer, and does not gain on it, is given up. Its sender is asked again if the one in front fails or slows down.

const (
	// A reply is tried for trialFor, and the link's delay. It goes on if it has come gainFactor times as quickly as the one in front.
	trialFor   = 500 * time.Millisecond
	gainFactor = 2
	// Replies that hold up even the quickest call by contendedDelay really wait for each other, and not for their senders.
	contendedDelay = leastDepth / 4
)

// ErrTrails ends a reply that only takes a full link from another with the same bytes.
var ErrTrails = errors.New("another reply is further on")

// trial is how a reply and the one in front stood when they were last compared.
type trial struct {
	began             time.Time
	front             *Reply
	bytes, frontBytes int64
}

// notePlace puts a reply in front once it is clearly so. Those that share a link evenly would pass each other all the time.
func (r *Reply) notePlace() {
	if t := r.transfer; !r.doubted && (t.front == nil || r.bytes > t.front.bytes+t.front.bytes/4) {
		t.front = r
	}
}

// Err is called before a read. It returns [ErrTrails] once the reply has lost a trial.
func (r *Reply) Err() error {
	if r == nil || r.transfer.link == nil || r.bytes == 0 {
		return nil
	}
	t, l, last, now := r.transfer, r.transfer.link, r.trial, time.Now()
	if now.Sub(last.began) < trialFor {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(last.began) < trialFor+l.delay {
		return nil
	}
	if t.front == nil || t.front == r || r.doubted {
		r.trial = trial{began: now}
		return nil
	}
	r.trial = trial{now, t.front, r.bytes, t.front.bytes}
	gains := last.front != t.front || r.bytes-last.bytes >= gainFactor*(t.front.bytes-last.frontBytes)
	if !gains && t.isExcused(now) && l.isContended(now) {
		r.trailed = true
		return ErrTrails
	}
	return nil
}

// Explain returns [ErrTrails] in place of whatever error a decoder has made of that.
func (r *Reply) Explain(err error) error {
	if err != nil && r.trailed {
		return ErrTrails
	}
	return err
}

func (l *Link) isContended(now time.Time) bool {
	return l.rate(now) > 0 && (l.delay >= contendedDelay || l.lossyTicks() > 0)
}

// Doubt says that a reply is probably false, so that no other is given up for it.
func (r *Reply) Doubt() {
	if r == nil || r.transfer.link == nil {
		return
	}
	t := r.transfer
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	if r.doubted = true; t.front == r {
		t.front = nil
	}
}

// MayResume reports whether the sender of a reply that trailed should be asked again.
func (t *Transfer) MayResume() bool {
	t.link.mu.Lock()
	hasFront := t.front != nil
	t.link.mu.Unlock()
	return !hasFront || t.MayRepeat()
}
