package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// explainFalse is for a notice that is true of no moment. It looks for one of which it is true but for a listed bug.
func (w *world) explainFalse(k claim, earliest time.Duration) (standing, listedBug) {
	unseen := k
	unseen.readersLost = true
	if s, found := w.momentOf(unseen, earliest); found {
		return s, lostBatch
	}
	k.lowHeadsHide = true
	if s, found := w.momentOf(k, earliest); found && k.fellsDrawerOnTwin() {
		return s, bugHiddenTwin
	}
	return standing{}, ""
}

// fellsDrawerOnTwin reports whether a notice fells a block that has always been sound, and that drew on a log which had reappeared.
func (k claim) fellsDrawerOnTwin() bool {
	return slices.ContainsFunc(k.falls, func(f fall) bool {
		return f.invalid && f.first.doubtedUntil <= f.first.born && slices.ContainsFunc(f.first.consumed, func(u *consumption) bool { return len(u.spared) > 0 })
	})
}

// withLowHeads returns a moment in which each chain ends where its nodes had then stayed for 8 s.
func (w *world) withLowHeads(m moment) moment {
	m.heads = slices.Clone(m.heads)
	for _, c := range w.chains {
		if c.dippedTo != nil && c.dippedUntil >= m.at {
			m.heads[c.index] = c.dippedTo
		}
	}
	return m
}

// noteProposal dates the first record that would undo a block.
func (w *world) noteProposal(data []byte) {
	var first api.Block
	switch r := undated(data).(type) {
	case *safety.Fall:
		first = r.First
	case *safety.Rewind:
		first = r.First
	}
	if b := w.byName[first]; b != nil {
		b.fallProposedAt = cmp.Or(b.fallProposedAt, now())
	}
}

// batchReader is a validator that has read a block of settlement, in the life that began at a time.
type batchReader struct {
	*machine
	since time.Duration
}

// readersLost reports whether each validator that read a block of settlement has stopped since, or lacked a quorum from just before a block's
// fall was proposed. One whose records are only held up can still say what it has read.
func (b *block) readersLost(fallen *block) bool {
	since := cmp.Or(fallen.fallProposedAt, now()) - heardWithin
	return !b.recorded && !slices.ContainsFunc(b.readBy, func(r batchReader) bool {
		return r.process != nil && r.startedAt == r.since && r.lackedQuorumAt < since
	})
}
