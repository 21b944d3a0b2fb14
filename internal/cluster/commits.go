package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
)

const (
	// slowCommit is how long a record may take to be agreed before an operator should know. It takes milliseconds.
	slowCommit = 2 * time.Second
	// retriedWithin is how soon a record that was not agreed is proposed again, if it is still wanted.
	retriedWithin = time.Second
	// StallAfter is how long the log may agree nothing before it counts as stalled. A halt is given up by then.
	StallAfter = 5 * time.Second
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

func (c *commitTimer) slow(now time.Time) bool { return c.tryingFor(now) >= slowCommit }

// tryingFor returns how long records have been proposed with none agreed quickly.
func (c *commitTimer) tryingFor(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle(now) {
		return 0
	}
	return now.Sub(c.since)
}

// Stalled reports whether this validator has been proposing records for [StallAfter], and the log has agreed none, nor any other's.
func (r *Replica) Stalled() bool {
	return r.commits.tryingFor(time.Now()) >= StallAfter && time.Since(r.Load().Applied) >= StallAfter
}

// Backlog says how the log's links are keeping up.
func (r *Replica) Backlog() raftlog.Backlog { return r.log.Backlog() }

// AwaitLeader is [raftlog.Log.AwaitLeader].
func (r *Replica) AwaitLeader(ctx context.Context) (waited bool) { return r.log.AwaitLeader(ctx) }

// CommitsSlowly reports whether this validator's records are taking seconds to be agreed, or are not agreed at all.
// It is only for an operator.
func (r *Replica) CommitsSlowly() bool { return r.commits.slow(time.Now()) }
