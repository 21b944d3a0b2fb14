package verdict

import "time"

// Every length of time that a promise rests on. All are measured by one validator's monotonic clock.
// The other timers in Belay only pace work: a wrong one costs time, and never gives a wrong answer.
const (
	// MaxLag is how far a healthy node may trail its chain. So a node that is asked that long after
	// a block was published has it, and one that has not answered for that long is not heard.
	MaxLag = time.Second
	// BlockAllowance is how long an unposted log stays valid after its chain was last heard.
	BlockAllowance = time.Second
	// SupportAllowance is the same for everything that the log depends on, and is how long a block
	// stays valid while it waits for a source. With MaxLag it must stay under the cascade's 10 s.
	SupportAllowance = 8 * time.Second
	// RivalLasts is how long a block must be absent. An OP Stack node rewinds by first
	// making a sibling of the target its head, for up to 30 ms.
	RivalLasts = 50 * time.Millisecond
	// dipLasts is how long a head must stay low, with no rival, to count as a rollback.
	// A node that has restarted behind begins to catch up sooner.
	dipLasts = 8 * time.Second
	// frozenAfterBlocks is how many block times a head may stand still.
	frozenAfterBlocks = 4
	// quickBlockTime is the longest for which a wait for the next block fits in the cascade's 10 s, with MaxLag before it and some slack.
	quickBlockTime = 7 * time.Second
	// settlementPatience is how long a rollback waits for a settlement block that cannot be read, in
	// case it posts the blocks. It is half of the cascade's 10 s.
	settlementPatience = 5 * time.Second
	// backlogPatience is how long it waits for settlement's nodes to serve the headers that an outage has
	// left unread. It has a bound only because a liar, beside a dead node, could make up any number.
	backlogPatience = time.Minute
	// AbandonedLogsPatience is how long the peers and the archive get to provide an abandoned
	// chain's logs, before a block that needs them falls. It is also half of the 10 s.
	AbandonedLogsPatience = 5 * time.Second
)

// Stopwatch adds up the time for which something was watched. A longer gap between two looks than the
// caller expects counts only for that much: the validator was paused or cut off, and saw nothing.
type Stopwatch struct {
	Total  time.Duration
	looked time.Time
}

// Look counts the time since the last look, if there was one.
func (s *Stopwatch) Look(now time.Time, maxGap time.Duration) {
	if !s.looked.IsZero() {
		s.Total += min(max(0, now.Sub(s.looked)), maxGap)
	}
	s.looked = now
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
