package protocol

import (
	"slices"
	"time"
)

// Every record makes a round trip from the leader to a quorum, and a notice takes several records. So a leader with a slow
// link delays every validator, and hands over to a voter that is much nearer to a quorum.

const (
	// tripsKept is how many round trips to a peer are remembered. The shortest counts, so that a burst of load moves no leader.
	tripsKept = 16
	// A successor must be twice as near, and nearer by minGain as well.
	minGain = 20 * time.Millisecond
	// Full links make any leader look distant, and each hand-over holds the log up. So the pause after one doubles, up to so many times.
	maxPauseDoublings = 5
)

// trips measures the round trip to a peer. Each status carries its sender's clock, and the receiver's next ones echo that.
type trips struct {
	// theirMicros is the clock in the peer's latest status, and heardMicros ours when that came.
	theirMicros, heardMicros uint64
	recentMicros             []uint64
}

// clockMicros is the time since the engine first read its clock. It is never zero.
func (e *Engine) clockMicros() uint64 {
	if e.clockFrom.IsZero() {
		e.clockFrom = e.now
	}
	return uint64(max(0, e.now.Sub(e.clockFrom).Microseconds())) + 1
}

func (t *trips) hear(s *Status, nowMicros uint64) {
	t.theirMicros, t.heardMicros = s.ClockMicros, nowMicros
	// An echo from the future was meant for this validator's last process.
	if s.EchoMicros != 0 && s.EchoMicros <= nowMicros {
		t.recentMicros = append(t.recentMicros[max(0, len(t.recentMicros)-tripsKept+1):], nowMicros-s.EchoMicros+1)
	}
}

func (t *trips) known() bool { return len(t.recentMicros) == tripsKept }

// echo is the peer's clock, plus the time for which we have held it.
func (t *trips) echo(nowMicros uint64) uint64 {
	if t.theirMicros == 0 {
		return 0
	}
	return t.theirMicros + nowMicros - t.heardMicros
}

// quorumMicros gives the round trip to the nearest quorum, or 0 if that is not known.
// pick chooses among each peer's recent round trips.
func (e *Engine) quorumMicros(pick func([]uint64) uint64) uint64 {
	var near []uint64
	voters := 0
	for _, other := range e.member.roster.Members {
		if !other.Votes {
			continue
		}
		voters++
		if other.ID == e.member.id {
			near = append(near, 0)
		} else if e.linked(other.Name) != nil && e.peer(other.Name).trips.known() {
			near = append(near, pick(e.peer(other.Name).trips.recentMicros))
		}
	}
	if len(near) <= voters/2 {
		return 0
	}
	slices.Sort(near)
	return near[voters/2]
}

func isMuchNearer(s *Status, thanMicros uint64) bool {
	return s.QuorumMicros != 0 && 2*micros(s.QuorumMicros)+minGain < micros(thanMicros)
}

// handOverIfDistant holds the leader's best round trip against the others' worst, so that jitter moves no leader.
// Behind streams that are backed up, no hand-over would end in time. That case is resign.go's.
func (e *Engine) handOverIfDistant() {
	own := e.quorumMicros(slices.Min[[]uint64])
	if micros(own) <= minGain || e.backlog().WaitMS > 0 {
		return
	}
	quickDisk := writesWithin(e.cfg.Timeout / 4)
	nearer := func(s *Status) bool { return isMuchNearer(s, own) && quickDisk(s) }
	m := e.member
	pause, last := time.Duration(stuckTimeouts)<<min(max(0, m.distantTries-1), maxPauseDoublings), m.handingAt
	if e.handOver(pause, nearer); m.handingAt.Equal(last) {
		return
	}
	if e.now.Sub(last) > 2*pause*e.cfg.Timeout {
		m.distantTries = 0
	}
	m.distantTries++
}
