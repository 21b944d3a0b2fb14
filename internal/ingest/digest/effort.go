package digest

import (
	"slices"
	"time"
)

// In a burst every validator's blocks are late, and one always finishes its share before another. If it then read the
// other's blocks as well, it would only repeat them, and the other would give up its share for having lost the race.
// So each heartbeat says how quickly its validator is hashing, and one that is working flat out is left to finish.

const (
	// effortSpan is the time over which a validator's pace is taken. It is shorter than a block's patience.
	effortSpan = 300 * time.Millisecond
	// A validator is flat out at one part in flatOutParts of what this one's workers can do. A slow link, disk or
	// processor keeps it well below that.
	flatOutParts = 3
)

// effort is how hard this validator and its peers have lately worked on published blocks.
type effort struct {
	// marks go back just over effortSpan, the oldest first.
	marks []effortMark
	// pace is this validator's, in bytes a second. burst is set while any validator is flat out, or backlogged.
	pace  uint64
	burst bool
}

type effortMark struct {
	at          time.Time
	hashedBytes uint64
}

func (e *effort) follow(v view) {
	for len(e.marks) > 1 && v.now.Sub(e.marks[1].at) >= effortSpan {
		e.marks = e.marks[1:]
	}
	if len(e.marks) == 0 || v.now.Sub(e.marks[len(e.marks)-1].at) >= pace {
		e.marks = append(e.marks, effortMark{v.now, v.hashedBytes})
	}
	span := max(effortSpan, v.now.Sub(e.marks[0].at))
	e.pace = uint64(float64(v.hashedBytes-e.marks[0].hashedBytes) / span.Seconds())
	busy := func(m member) bool { return m.backlogged || v.isFlatOut(m.pace) }
	e.burst = busy(member{backlogged: v.backlogged, pace: e.pace}) || slices.ContainsFunc(v.team, busy)
}

func (v view) isFlatOut(pace uint64) bool { return v.capacity > 0 && pace >= v.capacity/flatOutParts }

// isBusyWith reports whether a validator that is flat out has claimed a block.
func (v view) isBusyWith(t *task) bool {
	return slices.ContainsFunc(v.team, func(m member) bool { return m.claimed[t.id()] && v.isFlatOut(m.pace) })
}
