package intake

import (
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
)

// Races that began before the link showed that it is full would go on dividing it, for as long as their blocks take.
// So a reply that trails another of the same transfer, and does not gain on it, is left unread, and TCP stops its sender.
// It is not given up: the one in front may be false, or may slow down.

const (
	// A reply is tried for trialFor, and the link's delay. It is then left for sparePause times as long, unless it
	// has come gainFactor times as quickly as the one in front.
	trialFor   = 300 * time.Millisecond
	gainFactor = 2
)

// trial is how a reply and the one in front stood when they were last compared.
type trial struct {
	began             time.Time
	bytes, frontBytes int64
}

// GiveWay is called before a read. It waits while that could only take a tight link from another reply with the same bytes.
func (r *Reply) GiveWay() {
	if r == nil || r.transfer.link == nil {
		return
	}
	until := r.judgeTrial()
	if until.IsZero() {
		return
	}
	for time.Now().Before(until) && r.trails() && sleep.For(r.ctx, tick) {
	}
	r.trial = trial{}
}

// judgeTrial returns when a reply that has just lost its trial is to have the next, or else zero.
func (r *Reply) judgeTrial() (next time.Time) {
	t, l, last := r.transfer, r.transfer.link, r.trial
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if !last.began.IsZero() && now.Sub(last.began) < trialFor+l.delay {
		return next
	}
	r.trial = trial{now, r.bytes, t.frontBytes}
	if last.began.IsZero() || r.bytes-last.bytes >= gainFactor*(t.frontBytes-last.frontBytes) {
		return next
	}
	return now.Add(sparePause * trialFor)
}

// trails reports whether another reply is in front, and getting as much as the link allows.
func (r *Reply) trails() bool {
	t, l, now := r.transfer, r.transfer.link, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	return r.bytes < t.frontBytes && t.isExcused(now) && l.rate(now) > 0
}

// Doubt says that a reply is probably false, so that no other gives way to it.
func (r *Reply) Doubt() {
	if r == nil || r.transfer.link == nil {
		return
	}
	t := r.transfer
	t.link.mu.Lock()
	defer t.link.mu.Unlock()
	if !r.doubted && r.bytes >= t.frontBytes {
		t.frontBytes = 0 // The next bytes of each other reply tell it again.
	}
	r.doubted = true
}
