package check

import "time"

const (
	// A queue that has had work to do for busyTooLong, without a break, is offered more than its client's share can decide.
	// A burst is over sooner. The queue is taken to be overloaded until it has refused nothing for as long.
	busyTooLong = 100 * time.Millisecond
	// LeastOverload is how much a client must have brought meanwhile. With less, the validator has only stalled.
	LeastOverload = 1 << 14
	// LongestStall is how long it may take to get over a stall, or over the checks that come again after a notice.
	// Until then, a queue is not overloaded by what it can decide in half of that time.
	LongestStall = time.Second
	// An overloaded queue keeps only as much as it can decide in backlogTime, but leastBacklog and leastBatches in any case.
	// That is as many batches as a client keeps under way when it checks a whole block.
	backlogTime, leastBacklog, leastBatches = 15 * time.Millisecond, 1024, 4
	// paceWindow is the time over which its pace is measured.
	paceWindow = 20 * time.Millisecond
)

// backlog decides when a queue refuses new checks, so that those which it takes are answered in time.
// Work is counted in messages. It is passive: it is told the time.
type backlog struct {
	undecided int
	// trip is how long checks wait for the quorum. That is no backlog, and is long wherever the voters are far apart.
	trip time.Duration
	// busySince is zero while there is nothing to decide. Since measuredAt, decided has been decided, and before that decidedEarlier.
	busySince, measuredAt   time.Time
	decided, decidedEarlier int
	// allowed is what is decided in one trip and backlogTime. It binds until overloadedUntil.
	allowed         int
	overloadedUntil time.Time
}

// rest notes that nothing can be decided for now.
func (b *backlog) rest() { b.busySince = time.Time{} }

// finish notes that some work has been decided.
func (b *backlog) finish(work int, arrived, now time.Time) {
	b.undecided, b.decided = b.undecided-work, b.decided+work
	if b.busySince.IsZero() {
		b.busySince, b.measuredAt, b.decided, b.decidedEarlier = now, now, 0, 0
		b.trip = min(now.Sub(arrived), 2*b.trip+time.Millisecond) // One long wait may have been a pause.
	}
	if took := now.Sub(b.measuredAt); took >= paceWindow {
		b.allowed = max(leastBacklog, int(time.Duration(b.decided)*(b.trip+backlogTime)/took))
		b.measuredAt, b.decided, b.decidedEarlier = now, 0, b.decidedEarlier+b.decided
		if b.isOverloadedAfter(now.Sub(b.busySince)) {
			b.overloadedUntil = now.Add(busyTooLong)
		}
	}
}

func (b *backlog) isOverloadedAfter(busy time.Duration) bool {
	isDeep := busy*time.Duration(b.undecided) > LongestStall/2*time.Duration(b.decidedEarlier)
	return busy >= LongestStall || (busy >= busyTooLong && isDeep && b.decidedEarlier+b.undecided > LeastOverload)
}

// refuses reports whether new work is to be refused.
func (b *backlog) refuses(now time.Time) bool {
	full := now.Before(b.overloadedUntil) && b.undecided > b.allowed
	if full {
		b.overloadedUntil = now.Add(busyTooLong)
	}
	return full
}

// Refuses reports whether the queue is too far behind for more checks. A transport on which a client can send
// without waiting asks this before it decodes them, and answers them as overloaded. Any goroutine may call it.
func (q *Queue) Refuses() bool {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.arrived) > leastBatches && q.backlog.refuses(now)
}
