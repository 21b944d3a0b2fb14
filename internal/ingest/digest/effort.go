package digest

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
)

// In a burst every validator's blocks are late, and one always finishes its share before another. If it then read the
// other's blocks as well, it would only repeat them, and the other would give up its share for having lost the race.
// So each heartbeat says how quickly its validator is hashing, and one that is working flat out is left to finish.
// It also says how its link is. One whose link is full, and about as wide as the others', is doing all that they could.

const (
	// effortSpan is the time over which a validator's pace is taken. It is shorter than a block's patience.
	effortSpan = 300 * time.Millisecond
	// A validator is flat out at one part in flatOutParts of what this one's workers can do. A slow link, disk or
	// processor keeps it well below that.
	flatOutParts = 3
	// A link is as good as another unless that is over widerBy times as wide.
	widerBy = 2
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
	busy := func(m member) bool { return m.backlogged || m.short || v.isFlatOut(m.pace) }
	e.burst = busy(member{backlogged: v.backlogged, pace: e.pace}) || slices.ContainsFunc(v.team, busy)
}

func (v view) isFlatOut(pace uint64) bool { return v.capacity > 0 && pace >= v.capacity/flatOutParts }

// isAsGood reports whether one link has shown that it is about as wide as another. One that has not proved narrow may be of any width.
func isAsGood(link, other intake.State) bool {
	return other.Narrow() && widerBy*link.Rate >= other.Rate
}

// leavesToClaimant reports whether a block that has waited so long should still be left to a validator that has claimed it.
// While this validator's own link is tight too, a second reading would take the place of a first.
func (v view) leavesToClaimant(t *task, waited time.Duration) bool {
	return v.leavesToResting(t) || slices.ContainsFunc(v.team, func(m member) bool {
		return m.claimed[t.id()] && (waited < maxReadTime && (v.fillsLink(m) || v.isFlatOut(m.pace)) || v.fillsLink(m) && v.link.Tight())
	})
}

// leavesToResting reports whether a validator that has stopped taking a share should finish a block all the same.
// On tight links any of them may trail the log for a moment.
func (v view) leavesToResting(t *task) bool {
	return v.link.Tight() && slices.ContainsFunc(v.resting, func(m member) bool { return m.claimed[t.id()] && v.fillsLink(m) })
}

func (v view) fillsLink(m member) bool { return m.link.Full && isAsGood(m.link, v.link) }

// repeatsAnother reports whether a fetch only takes a tight link from other blocks, as a validator whose turn comes
// first is fetching the same as well as this one could. That comes of a moment in which either took the other for dead or slow.
func (v view) repeatsAnother(t *task) bool {
	if !v.link.Tight() || t.part == shadowing {
		return false
	}
	for m := range v.team.before(t) {
		if m.claimed[t.id()] && !t.digested && v.fillsLink(m) {
			return true
		}
	}
	return false
}

// isAsGoodAsOthers reports whether this validator's link is, and there are others.
func (v view) isAsGoodAsOthers() bool {
	worse := func(m member) bool { return !m.self && !isAsGood(v.link, m.link) }
	return slices.ContainsFunc(v.team, func(m member) bool { return !m.self }) && !slices.ContainsFunc(v.team, worse)
}

// didAllItCould reports whether no other validator would have done better in this one's place.
func (v view) didAllItCould() bool { return v.link.Full && v.isAsGoodAsOthers() }

// watchShortage takes the tasks that are this validator's own and wait for room.
func (p *planner) watchShortage(ours []*task, v view) {
	waitedLong := func(t *task) bool { return t.onBranch && !t.digested && v.now.Sub(t.queued) >= longWait }
	runsLong := func(t *task) bool { return t.phase == fetching && waitedLong(t) }
	p.inFullUse = p.strain.Note(v.now, v.link, v.hashersBusy)
	if p.shortage = p.inFullUse; p.shortage != intake.Nothing && !slices.ContainsFunc(ours, waitedLong) &&
		!slices.ContainsFunc(p.queues, func(q *worklist) bool { return slices.ContainsFunc(q.tasks, runsLong) }) {
		p.shortage = intake.Nothing
	}
}
