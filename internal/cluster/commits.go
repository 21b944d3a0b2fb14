package cluster

import (
	"sync"
	"time"
)

const (
	// slowCommit is how long a record may take to be agreed before an operator should know. It takes milliseconds.
	slowCommit = 2 * time.Second
	// retriedWithin is how soon a record that was not agreed is proposed again, if it is still wanted.
	retriedWithin = time.Second
)

// commitTimer times how long this validator has been proposing records with none agreed quickly.
// One proposal cannot show that, as its caller gives up after a few seconds and makes another.
type commitTimer struct {
	mu       sync.Mutex
	underWay int
	// since is when that began, and ended when a proposal last did.
	since, ended time.Time
}

func (c *commitTimer) idle(now time.Time) bool {
	return c.underWay == 0 && now.Sub(c.ended) > retriedWithin
}

func (c *commitTimer) begin(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle(now) {
		c.since = now
	}
	c.underWay++
}

func (c *commitTimer) end(began, now time.Time, agreed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay, c.ended = c.underWay-1, now
	if agreed && now.Sub(began) < slowCommit {
		c.since = now
	}
}

func (c *commitTimer) slow(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.idle(now) && now.Sub(c.since) >= slowCommit
}

// CommitsSlowly reports whether this validator's records are taking seconds to be agreed, or are not agreed at all.
// It is only for an operator.
func (r *Replica) CommitsSlowly() bool { return r.commits.slow(time.Now()) }
