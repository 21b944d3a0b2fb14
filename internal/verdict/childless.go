package verdict

import "github.com/meridian-network/belay/api"

// A rival proves nothing until it has a child: see doubt.go. But the child shows that the chain had left the block ever
// since it came to that rival. So settlement is read meanwhile, and the two waits overlap.
//
// Example: the nodes show A5' at 0 s. Settlement is read at 1 s, and has no batch of A5. A6' comes at 2 s, and A5 falls
// at once. Had the nodes shown anything but A5' in between, settlement would be read again at 3 s.

// awaitChild notes since when the nodes have been on such a rival, and has settlement read as of then.
func (l *look) awaitChild() {
	s, agreed := &l.childless, l.agreed
	if s.raised() && (!l.replaced.raised() || !l.nodes.Concur(Lately(l.now), l.stayedOnRival)) {
		*s = Suspicion{}
	}
	if !s.raised() && l.replaced.raised() {
		asked := l.replaced.evidence(RivalLasts, l.now)
		shown, _ := l.nodes.Concurred(agreed, asked)
		rival := shown.Head()
		onlyLacksChild := func(r *Reading) bool {
			childless := r.Tip == rival && r.mayBeRewinding(agreed) && !agreed.mayBeObeying(rival, rival)
			return childless && !r.onOldBranch(agreed) && l.cameFrom(r, agreed.At(rival.Number), rival)
		}
		if rival.Number > agreed.Firm && rival.Number <= agreed.Live && l.nodes.Concur(asked, onlyLacksChild) {
			s.note(rival, l.now)
		}
	}
	if !s.raised() || s.About.Number <= agreed.Firm || s.About.Number > agreed.Live {
		*s = Suspicion{}
		return
	}
	// Most such rivals get a child. One that has had none for long is only a doubt, and settlement is left alone.
	if l.now.Sub(s.Since) < overdueAfter {
		wait := *s
		wait.About = agreed.At(s.About.Number)
		l.warn(wait.About)
		l.Unposted(&wait)
		s.answered, l.AskSettlement = wait.answered, append(l.AskSettlement, wait.ReadDue())
	}
}

// stayedOnRival reports whether a node has been watched without a break since it came to the childless rival, and has
// shown only that block and its descendants.
func (l *look) stayedOnRival(r *Reading) bool {
	rival := l.childless
	for s := range r.stays {
		if s.tip.Number < rival.About.Number || !r.Has(s.tip) {
			return false
		} else if s.tip == rival.About {
			return !s.shown.After(rival.Since) && !r.watched.After(rival.Since)
		}
	}
	return false
}

// droppedSince returns the wait for settlement of the blocks from one up, which a rival has just proven dropped.
func (l *look) droppedSince(first api.Block) Suspicion {
	s := Suspicion{About: first, Since: l.now, overdue: l.rivalCameLate()}
	if l.childless.raised() && l.childless.About.Number == first.Number {
		s.Since, s.answered = l.childless.Since, l.childless.answered
	}
	return s
}
