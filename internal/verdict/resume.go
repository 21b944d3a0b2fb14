package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A conflict, or a sending back, waits for settlement's next block. A validator that is paused across that block goes
// on where it was. One that restarts would have to wait for a further block, so it is given its last process's waits.
//
// Example: a conflict is suspected at 0 s, and settlement moves at 12 s, while the validator is down. At 13 s the new
// process has its proof, and need not wait until 24 s.

// Wait is one such wait. It counts only for as long as the agreed state is as it was.
type Wait struct {
	Basis       safety.Basis
	Newest      uint64
	Retractions uint64 `json:"Lapses"` // The file keeps the name that it was first written with.
	// Posted is the batch's block in a conflict.
	// Otherwise it is the settled head, and Stray is the head of the branch that left it.
	Posted, Stray api.Block
	// Since is when it began, and Noted when it was last known to go on.
	Since, Noted time.Time
}

// Resume gives a new gate the [Ruling.Waits] of the validator's last process.
func (g *Gate) Resume(waits []Wait) { g.resumable = slices.Clone(waits) }

func (l *look) wait(posted, stray api.Block, since time.Time) Wait {
	return Wait{l.state.Basis(l.index), l.agreed.newest, l.agreed.chain.Retractions(), posted, stray, since, l.now}
}

// resume returns the last process's wait about a posted block, and for a branch if it was a sending back.
// No wait is given twice. One is too old if settlement's nodes could have moved and then frozen since it was noted.
func (l *look) resume(posted api.Block, shown *Branch) (Wait, bool) {
	k := slices.IndexFunc(l.resumable, func(w Wait) bool {
		now := l.wait(posted, w.Stray, w.Since)
		now.Noted = w.Noted
		sameState := w == now
		sameBranch := w.Stray == noBlock
		if shown != nil {
			sameBranch = w.Stray != noBlock && shown.Has(w.Stray)
		}
		return sameState && sameBranch && !l.settlement.stoodStill(Age(w.Noted, l.now))
	})
	if k < 0 {
		return Wait{}, false
	}
	w := l.resumable[k]
	l.resumable = nil
	return w, true
}
