package intake

import "time"

// A link with a long queue loses no packet. It holds all of them up, and its replies then come in gusts, a round trip
// apart. So nothing is judged by less than that time. It is told by the small calls: one node may be slow, but when
// the quickest call of the moment is late, the reason is at this end.

// delayTicks span a round of polls.
const delayTicks = 6

// NoteCall takes how much longer a small call has just taken than the quickest one to the same host.
func (l *Link) NoteCall(extra time.Duration) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(time.Now())
	l.ago(0).noteCall(extra)
}

func (t *tally) noteCall(extra time.Duration) {
	if !t.timed || extra < t.delay {
		t.timed, t.delay = true, extra
	}
}

// leastDelay is that of the latest round of calls. While the delay grows, no call may end for a while.
func (l *Link) leastDelay() time.Duration {
	var least tally
	for k, end := 0, ticksKept; k < end; k++ {
		if t := l.ago(k); t.timed {
			end = min(end, k+delayTicks)
			least.noteCall(t.delay)
		}
	}
	return least.delay
}

// roundTicks is how many ticks show the effect of a window.
func (l *Link) roundTicks() int { return min(2+int(l.delay/tick), ticksKept/2) }

// Delay returns how long the link, or a want of CPU, has lately held up even the quickest call.
func (l *Link) Delay() time.Duration {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.advance(time.Now())
	return l.delay
}
