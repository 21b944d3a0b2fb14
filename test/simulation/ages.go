package main

import (
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// firstAgeSeed is the first of the seeds with routes in which most settings are ages. They go on up to [firstIndexSeed].
const firstAgeSeed = 7_400_000

// drawAge returns the seconds of a route's next setting, or nil if that is to be a level.
func (w *world) drawAge() *hexutil.Uint64 {
	if w.seed < firstAgeSeed || w.seed >= firstIndexSeed || w.oneIn(4) {
		return nil
	}
	return new(pick[hexutil.Uint64](w, 0, 1, 1, 2, 3, 5))
}

// isTooYoung reports whether a log cannot have had the age of a route that was acknowledged before a question, and still holds.
func (w *world) isTooYoung(q question) bool {
	var seconds hexutil.Uint64
	for _, set := range q.known.routes {
		if set.age != nil && set.endedAt == never && q.isOn(set.route) {
			seconds = max(seconds, *set.age)
		}
	}
	if seconds == 0 {
		return false
	}
	if q.block.safeUntil <= 0 {
		w.count("path: a log that is not cross-safe is valid under an age")
	}
	trial := burial{world: w, question: q, seconds: uint64(seconds), young: map[*block]bool{}}
	return !slices.ContainsFunc(q.block.carriers(q.log), trial.mayBeOldEnough)
}

// burial judges one question by one age. young has the blocks that it has met.
type burial struct {
	*world
	question question
	seconds  uint64
	young    map[*block]bool
}

// mayBeOldEnough reports whether a block may be buried, with all that it depends on.
func (t burial) mayBeOldEnough(b *block) bool {
	if young, met := t.young[b]; met || b.safeUntil > 0 || b.Number <= b.chain.anchor.Number {
		return !young
	}
	t.young[b] = false // A ring is as old as its members.
	lacksOldSource := func(u *consumption) bool { return !slices.ContainsFunc(u.carriers(), t.mayBeOldEnough) }
	buried := b.everPosted || t.mayLieUnderHead(b, b.Time+t.seconds)
	t.young[b] = !buried || !t.mayBeOldEnough(b.parent) || slices.ContainsFunc(b.consumed, lacksOldSource)
	return !t.young[b]
}

// mayLieUnderHead reports whether the agreed head may be a descendant of a block, with at least some timestamp.
func (t burial) mayLieUnderHead(b *block, time uint64) bool {
	return slices.ContainsFunc(b.children, func(child *block) bool {
		knownUndone := child.undone() && child.undoneAt < t.question.known.sent && child.undoneBy > t.judge.base
		if (!child.everPublished && !child.everPosted) || (knownUndone && !child.afresh && !t.mayHaveReturned(child)) {
			return false
		}
		return child.Time >= time || t.mayLieUnderHead(child, time)
	})
}
