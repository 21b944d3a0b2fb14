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
	return standing{}, ""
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
		b.fallProposedAt, b.fallLastProposedAt = cmp.Or(b.fallProposedAt, now()), now()
	}
}

// batchReader is a validator that has read a block of settlement, in the life that began at a time.
type batchReader struct {
	*machine
	since  time.Duration
	readAt time.Duration
}

// readersLost reports whether each validator that read a block of settlement has stopped since, or lacked a quorum from just before a block's
// fall was proposed. One whose records are only held up can still say what it has read.
func (b *block) readersLost(fallen *block) bool {
	since := cmp.Or(fallen.fallProposedAt, now()) - heardWithin
	return !b.recorded && !slices.ContainsFunc(b.readBy, func(r batchReader) bool {
		return r.process != nil && r.startedAt == r.since && r.lackedQuorumAt < since
	})
}
