package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

// While blocks wait for the CPU, a check of one can only get retry, and takes time from the block that it waits for. So
// a key whose checks mostly get retry is then held to a reserved share of the cores, and the rest are refused unread.
// A sequencer's are never refused. See journal/catching-up-before-checks.md.

const (
	// reservedShare is that share. The keys that are held to it have equal parts.
	reservedShare = 1.0 / 8
	// A key is given its part once in each reservePeriod. So the checks that are taken come together, and share their
	// rounds of the read barrier and their polls.
	reservePeriod = 100 * time.Millisecond
	// A deep rollback leaves a validator short of CPU for less than shortLasts. Its checks are better held.
	shortLasts = 2 * time.Second
	// maxRefusedFor bounds a key's debt, and how long all its checks are refused. It may have been charged for a pause.
	maxRefusedFor = time.Second
	// resultsKept is how much of a key's results still count after a period that has brought more.
	resultsKept = 7.0 / 8
)

// reserve decides when a key has had its share. It is passive: it is told the time. It is safe for concurrent use.
type reserve struct {
	cores float64
	// short reports whether blocks are waiting for the CPU. It may be nil.
	short func() bool

	mu sync.Mutex
	// period is when the present one began. keys counts those that are held to a part in it, and keysBefore in the last.
	period           time.Time
	keys, keysBefore int
	// shortSince is zero, unless each look since then has found the validator short of CPU.
	shortSince time.Time
}

// allowance is one key's part of a [reserve], whose lock guards all but the atomics.
type allowance struct {
	// These count results since the period began. A check that is held has a retry first.
	newRetries, newDefinite atomic.Int64
	retries, definite       float64

	// binds is set while the key is held to its part. left is what it may yet spend in the period, or its debt.
	binds           bool
	left            time.Duration
	period, takenAt time.Time
}

// mostlyWaits reports whether most of the key's checks have lately had retry, at least at first.
func (a *allowance) mostlyWaits() bool {
	if retries, definite := a.newRetries.Swap(0), a.newDefinite.Swap(0); retries+definite > 0 {
		a.retries, a.definite = resultsKept*a.retries+float64(retries), resultsKept*a.definite+float64(definite)
	}
	return 2*a.retries > a.definite
}

// refuses reports whether to refuse some checks of a key, which has spent some time since it last asked.
func (r *reserve) refuses(key *allowance, spent time.Duration, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.period) >= reservePeriod {
		r.beginPeriod(now)
	}
	if key.left -= spent; !key.period.Equal(r.period) {
		r.renew(key)
	}
	if key.binds && key.left <= 0 && now.Sub(key.takenAt) < maxRefusedFor {
		return true
	}
	key.takenAt = now
	return false
}

func (r *reserve) beginPeriod(now time.Time) {
	switch unwatched := now.Sub(r.period) > shortLasts; {
	case r.short == nil || !r.short():
		r.shortSince = time.Time{}
	case r.shortSince.IsZero() || unwatched:
		r.shortSince = now
	}
	r.period, r.keys, r.keysBefore = now, 0, r.keys
}

// renew brings a key into the present period.
func (r *reserve) renew(key *allowance) {
	part := time.Duration(float64(reservePeriod) * r.cores / float64(max(1, r.keysBefore)))
	if key.binds {
		periods := min(r.period.Sub(key.period), maxRefusedFor) / reservePeriod
		key.left = min(max(key.left, -part*(maxRefusedFor/reservePeriod))+part*periods, part)
	} else {
		key.left = part
	}
	isShort := !r.shortSince.IsZero() && r.period.Sub(r.shortSince) >= shortLasts
	if key.period, key.binds = r.period, key.mostlyWaits() && isShort; key.binds {
		r.keys++
	}
}

// hasHadItsShare is for a key that is no sequencer's, or nil. The public gives way to blocks by its own class's rule.
func (s *Server) hasHadItsShare(key *keyholder) bool {
	return key != nil && s.reserve.refuses(&key.allowance, key.account.TakeSpent(), time.Now())
}
