package digest

import (
	"slices"
	"time"
)

// The agreed log has one connection to each peer, and one more for a checkpoint. Second hashings and transfers have
// scores, and TCP shares a link by the connection. So while any validator's log waits for its links, all put those off.

const (
	// The log is pressed once its bytes have waited for pressedAfter without a break, and until they have not for relievedAfter.
	pressedAfter, relievedAfter = 200 * time.Millisecond, time.Second
	// A link that never catches up must not put all that off for ever. So pressure counts in only every other pressedSpan.
	pressedSpan = 30 * time.Second
)

// logPressure follows whether this validator's log is pressed.
type logPressure struct {
	// freeAt is when its bytes last did not wait. It has been pressed from began to last.
	freeAt, began, last time.Time
}

func (p *logPressure) follow(v view) (pressed bool) {
	switch {
	case !v.logBytesWait || p.freeAt.IsZero():
		p.freeAt = v.now
	case v.now.Sub(p.last) < relievedAfter:
		p.last = v.now
	case v.now.Sub(p.freeAt) >= pressedAfter:
		p.began, p.last = v.now, v.now
	}
	return v.now.Sub(p.last) < relievedAfter && v.now.Sub(p.began)/pressedSpan%2 == 0
}

// anyLogIsPressed takes whether this validator's is.
func (v view) anyLogIsPressed(own bool) bool {
	pressed := func(m member) bool { return m.logPressed }
	return own || slices.ContainsFunc(v.team, pressed) || slices.ContainsFunc(v.resting, pressed)
}
