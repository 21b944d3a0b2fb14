package client

import (
	"sync"
	"time"
)

const (
	// The retry budget holds maxRetries at most, and gains retriesPerSecond whatever else happens.
	maxRetries, retriesPerSecond = 1 << 14, 2000
	// reservedRetries are kept for checks on their first pass over the validators.
	reservedRetries = 2 * maxBatchChecks
	// retryReward is what a retry earns if it is the first to be answered or held. It is more than the retry cost, so
	// the checks that waited through a fault are sent at a rate that doubles with each round trip.
	retryReward = 2
	// Nothing is earned for overloadLasts after a check has ended its pass as overloaded.
	overloadLasts = 100 * time.Millisecond

	// Two passes of one check are apart by its age, within these bounds, even if nobody will hold it.
	minPassInterval, maxPassInterval = 10 * time.Millisecond, 500 * time.Millisecond
)

// retryBudget limits the attempts at checks after their first: hedges, moves to another validator, and later passes.
// Each new check earns one. So while nobody can answer, the client sends about twice what it is given, and no more.
// Other calls, such as a sequencer's gate and announcements, never draw on it. Its zero value is full.
type retryBudget struct {
	mu sync.Mutex
	// spent is how far it is from full, as of countedAt.
	spent     float64
	countedAt time.Time
	// overloadedUntil is zero unless the validators have lately been overloaded.
	overloadedUntil time.Time
}

func (b *retryBudget) earn(retries int) {
	if retries > 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.overloadedUntil.IsZero() || time.Now().After(b.overloadedUntil) {
			b.spent, b.overloadedUntil = max(0, b.spent-float64(retries)), time.Time{}
		}
	}
}

// backOff follows a check that no validator had room for. Each retry would now take a new check's place, so the budget
// loses what it had saved for them. It keeps only retriesPerSecond until the overload is over.
func (b *retryBudget) backOff(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.refill(now); b.overloadedUntil.IsZero() {
		b.spent = max(b.spent, maxRetries-reservedRetries)
	}
	b.overloadedUntil = now.Add(overloadLasts)
}

func (b *retryBudget) reward(successes int) { b.earn(retryReward * successes) }

// charge takes retries that are made in any case.
func (b *retryBudget) charge(now time.Time, retries int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refill(now)
	b.spent = min(maxRetries, b.spent+float64(retries))
}

// allows reports whether the budget has so many retries.
func (b *retryBudget) allows(now time.Time, retries int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refill(now)
	return b.spent+float64(retries) <= maxRetries
}

// payForLater takes retries for checks that have had their first pass, and returns how many it could spare.
func (b *retryBudget) payForLater(now time.Time, retries int) (paid int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refill(now)
	paid = min(retries, max(0, int(maxRetries-reservedRetries-b.spent)))
	b.spent += float64(paid)
	return paid
}

func (b *retryBudget) refill(now time.Time) {
	if now.After(b.countedAt) {
		b.spent, b.countedAt = max(0, b.spent-now.Sub(b.countedAt).Seconds()*retriesPerSecond), now
	}
}

// goOn ends a call with an outcome, or has it asked again if that is retry and its wait is not up.
// The attempt that gave the outcome was sent at some time.
func (c *Client) goOn(passed *call, last outcome, sent, now time.Time) {
	if passed.endsWith(last, now) {
		passed.done(last.answer, last.err)
	} else {
		c.askAgain(passed.sequel(last, sent), now)
	}
}

// askAgain starts a new pass for a call that no validator holds any more, once that is due and paid for.
// If its wait is up first, the call ends with the outcome that it has.
func (c *Client) askAgain(held *call, now time.Time) {
	interval := min(max(held.heldAt.Sub(held.began), minPassInterval), maxPassInterval)
	var err error
	switch due := held.heldAt.Add(interval); {
	case held.endsWith(held.outcome, now):
		held.done(held.answer, held.err)
	case c.closing.Err() != nil:
		err = ErrClosed
	case due.After(now):
		err = c.pause(held, &c.paused.early, due)
	case c.retries.payForLater(now, 1) > 0:
		c.enqueue(held.sequel(outcome{}, time.Time{}))
	default:
		err = c.pause(held, &c.paused.unpaid, held.deadline())
	}
	if err != nil {
		held.done(unanswered, err)
	}
}
