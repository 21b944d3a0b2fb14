package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A chain and its batches can differ in two ways:
//
//   - A batch displaces agreed blocks. Example: A published A5, and posts A5'. A5 falls.
//   - The chain is off the posted branch. Example: A posted A5, and its nodes show A5'. A is sent back: told to rebuild on A5.
//
// Either way the batch may have been dropped since, and nodes of settlement that trail or have frozen would still show
// it. So settlement must hold the batch, late and moving, however slow its next block is.

// displacedFrom returns the first live block that a batch displaces, or 0.
func (l *look) displacedFrom() uint64 {
	posted, _ := l.agreed.chain.Conflict()
	l.displaced.note(posted, l.now)
	if posted == noBlock {
		return 0
	}
	before, resumed := l.resume(posted, nil)
	if resumed {
		l.displaced.Since = before.Since
	}
	l.Waits = append(l.Waits, l.wait(posted, noBlock, l.displaced.Since))
	stillPosted := l.settlement.Stands(l.batchOf(posted), l.settlementLive(&l.displaced, 0))
	proven := stillPosted && l.proven(&l.displaced, l.nodes, l.settlement.Nodes)
	if !proven {
		l.noteWait(&Suspicion{About: l.agreed.At(posted.Number), Since: l.displaced.Since})
		return 0
	}
	return posted.Number
}

// placed reports whether a posted block's header has been read, and fits its place in its batch. If not, it asks.
//
// Example: a batch lists the hash of A6 under the number 5. That looks like a rival of A5, and must displace nothing.
// Only the header tells the two apart.
func (l *look) placed(posted api.Block) bool {
	parent := l.agreed.At(posted.Number - 1)
	shows := func(r *Reading) bool { return r.Has(posted) && r.Has(parent) }
	read := slices.ContainsFunc(l.nodes.Readings, shows) || l.agreed.chain.WasShownOn(posted, parent)
	if read || l.Placed == nil || l.Placed(posted, parent) {
		return true
	}
	l.Unplaced = posted
	return false
}

// leftPlaced is [look.placed] for the first posted block that a branch has left.
func (l *look) leftPlaced(shown Branch) bool {
	first := shown.rival(l.agreed).Number
	return first <= l.agreed.known || l.placed(l.agreed.At(first))
}

// batchOf returns the block of settlement that must stand, for a posted block to.
// Settlement may keep replacing those above it.
func (l *look) batchOf(posted api.Block) api.Block {
	in := l.agreed.chain.PostedIn(posted)
	if final := l.settlement.Agreed.Final; in.Number < final {
		return l.settlement.Agreed.At(final)
	}
	return in
}

// settlementLive has settlement asked, and returns the window of its nodes that have moved since they could no longer
// trail a suspicion. Its cause may have been there for some time before it.
func (l *look) settlementLive(s *Suspicion, before time.Duration) Window {
	return l.settlement.moving(l.ask(&l.AskSettlement, s, MaxLag), s.Since.Add(MaxLag-before))
}

// stray is a branch that the nodes showed in place of posted blocks. About is the settled head of that time.
type stray struct {
	Suspicion
	Branch
	// settled is about the present settled head.
	settled Suspicion
	// shownFor is how long the nodes had been on it when the suspicion arose, as the batch had yet to be agreed.
	shownFor time.Duration
	// resumed is set if the validator's last process had begun this wait.
	resumed bool
}

// sentBack returns the branch that the chain is to be told to leave for its settled blocks, or nil.
//
// A sequencer ignores a notice of a branch that it has left, so the present one is named if that is proven.
// If it is not, the oldest is, or a chain that keeps changing its rival would never be told.
func (l *look) sentBack() (proven *stray) {
	agreed := l.agreed
	latest, concur := l.nodes.Concurred(agreed, lastReplies)
	if !concur {
		return nil // There is no reply since the last fall. That must not begin the wait for settlement again.
	}
	if !l.untold(latest) || l.state.NeverSendsBack(agreed.chain) {
		l.strays = nil
		l.resumable = slices.DeleteFunc(l.resumable, func(w Wait) bool { return w.Stray != noBlock })
		return nil
	}
	isPresent := func(s *stray) bool { return s.Has(latest.rival(agreed)) }
	l.strays = slices.DeleteFunc(l.strays, func(s *stray) bool { return !l.untold(s.Branch) })
	if !slices.ContainsFunc(l.strays, isPresent) {
		present := &stray{Suspicion: Suspicion{About: agreed.At(agreed.Posted), Since: l.now}, Branch: latest}
		present.shownFor = l.shownOffBranchFor()
		l.strays = append(l.strays[:min(1, len(l.strays))], present)
	}
	assert(len(l.strays) == 1 || len(l.strays) == 2, "the oldest stray branch is kept, and the present one")
	l.resumeStray(latest)
	for _, s := range l.strays {
		if !l.mayBeOldSibling(s, latest) {
			l.Waits = append(l.Waits, l.wait(s.About, s.Head(), s.Since))
		}
		placed, offBranch := l.leftPlaced(s.Branch), l.stillOffBranch(s, latest)
		preferred := proven == nil || isPresent(s)
		if offBranch && placed && preferred {
			proven = s
		}
	}
	return proven
}

// shownOffBranchFor returns for how long the nodes have been seen off the agreed branch, up to maxShownOffBranch. A block
// that settlement built in that time shows that the batch was there while the chain was off the posted branch.
//
// Example: the nodes show A5' at 0 s. Settlement is far away, and its batch of A5 is agreed only at 3 s. Its block
// of 2 s is a sign of life, and the chain need not wait for that of 5 s.
func (l *look) shownOffBranchFor() time.Duration {
	if l.away {
		return 0
	}
	return min(l.now.Sub(l.nodes.leftSince(l.agreed, l.now)), maxShownOffBranch)
}

// sendBack returns the record for such a branch.
func (l *look) sendBack(offBranch *stray) *safety.SendBack {
	return &safety.SendBack{
		Head: *l.head(offBranch.Branch), RebuildOn: l.agreed.At(l.agreed.Posted),
		Settlement: l.state.Basis(l.index).Settlement, Retractions: l.agreed.chain.Retractions(),
	}
}

// resumeStray puts the last process's wait in place of the newest stray branch. A new process cannot itself see for how
// long the nodes have stood still, so they must be known to have moved.
func (l *look) resumeStray(latest Branch) {
	known, settled, rival := Lately(l.now), l.agreed.At(l.agreed.Posted), latest.rival(l.agreed)
	known.ForAnswer = true
	if len(l.resumable) == 0 || !l.nodes.Stands(rival, known) {
		return
	}
	before, resumed := l.resume(settled, &latest)
	if resumed && before.Stray.Number >= rival.Number {
		l.strays[len(l.strays)-1] = &stray{
			Suspicion: Suspicion{About: settled, Since: before.Since},
			Branch:    latest.upTo(before.Stray.Number, l.agreed),
			resumed:   true,
		}
	}
}

// untold reports whether a branch has a rival of a posted block, from which the chain has not been sent back.
func (l *look) untold(shown Branch) bool {
	rival := shown.rival(l.agreed)
	offBranch := rival != noBlock && rival.Number <= l.agreed.Firm
	return offBranch && !l.agreed.chain.SentBackFrom(rival) && !l.agreed.mayBeObeying(shown.Head(), rival)
}

// stillOffBranch reports whether settlement held the posted blocks after a stray branch was seen, and the chain is still
// off them.
func (l *look) stillOffBranch(s *stray, latest Branch) bool {
	shown, _ := l.nodes.Concurred(l.agreed, l.strayEvidence(s, latest))
	borneOut := l.settlement.HeadStands(l.settlementLive(&s.Suspicion, s.shownFor)) && l.untold(shown)
	unpostedHaveFallen := l.agreed.Live == l.agreed.Posted
	// A chain does right to leave a posted block that is invalid. It may have come back since an old stray branch, and
	// have left a higher block now.
	left := max(s.rival(l.agreed).Number, shown.rival(l.agreed).Number)
	leftSound := borneOut && s.hearing(l.settlement, l.now).sound(l.agreed.chain, left)
	return leftSound && unpostedHaveFallen && l.proven(&s.Suspicion, l.nodes, l.settlement.Nodes)
}

// mayBeOldSibling reports whether the nodes are on a childless rival, and were not seen to come to it after the batch.
// The chain may have been on its way back to the block that it has since posted.
func (l *look) mayBeOldSibling(s *stray, latest Branch) bool {
	cameSinceBatch := func(r *Reading) bool {
		return r.Has(latest.Head()) && (s.resumed || !r.stay.first) && !r.stay.shown.Before(l.gainedBatch)
	}
	return latest.Head() == latest.rival(l.agreed) && !l.nodes.Concur(lastReplies, cameSinceBatch)
}

// strayEvidence has the chain's nodes asked about a stray branch, and returns the window of the replies that count.
// They may have frozen on a branch that the chain left long ago, or before it posted more. If so, they must move.
func (l *look) strayEvidence(s *stray, latest Branch) Window {
	agreed, w := l.agreed, l.ask(&l.Ask, &s.Suspicion, MaxLag)
	s.settled.note(agreed.At(agreed.Posted), l.now)
	postedMore := s.About != s.settled.About
	// The core forgets the rivals of final blocks, so only the rebuild that is owed may show that a head is old.
	toldToLeave := agreed.Owed != nil && agreed.Owed.FirstReplaced == latest.Head()
	switch {
	case postedMore:
		w = l.nodes.moving(l.ask(&l.Ask, &s.settled, MaxLag), s.settled.Since.Add(MaxLag))
		w.Since = later(w.Since, s.Due(MaxLag))
	case agreed.dropped(latest.Head()) || toldToLeave || l.mayBeOldSibling(s, latest):
		w = l.nodes.moving(w, s.Since.Add(MaxLag))
	case agreed.dropped(latest.rival(agreed)):
		w = l.nodes.moving(w, s.Since.Add(-2*MaxLag)) // It is enough that they were seen to build on it.
	}
	return w
}
