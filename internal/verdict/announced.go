package verdict

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// An announcement proves that its blocks are dropped, and the chain's nodes have no say. Unless it says unsent, which
// the core acts on by itself, the gate must still prove that they are unposted.
//
// Example: A announces that it has dropped A5 to A7. A second later settlement has a batch of A5. A6 and A7 fall.

// announcement is one that waits in the agreed state. Its wait dates from when this validator learnt of it.
type announcement struct {
	safety.Rewind
	wait Suspicion
}

// announced returns the record for the deepest announcement that has settlement's word, or nil. It also returns the
// first block that would fall, or zero. One that undoes blocks comes before any that does not.
func (l *look) announced() (ready *safety.Rewind, falls api.Block) {
	c := l.agreed.chain
	l.noteAnnouncements()
	var asOf time.Time
	for _, a := range l.announcements {
		r, first := a.Rewind, c.FirstUnposted(a.Rewind)
		a.wait.About = first
		l.warn(first)
		credited := c.Derived() && first.Number <= l.agreed.Posted
		unposted := l.unposted(&a.wait) && (credited || !c.MayBePosted(first))
		// A restore may have lost the number that this one has, and the child by which its blocks came to stand.
		if !unposted || c.Stale() {
			continue
		}
		r.InPart = c.SeemsPosted(r) && !a.wait.Read(l.settlement, l.now)
		undoes := first.Number > l.agreed.Posted && c.Has(first)
		deepest := falls == noBlock || first.Number < falls.Number
		if undoes && deepest {
			ready, falls, asOf = &r, first, a.wait.unpostedAsOf
		} else if ready == nil && !r.InPart {
			ready, asOf = &r, a.wait.unpostedAsOf
		}
	}
	if ready != nil {
		ready.Basis, ready.Newest = new(l.state.Basis(l.index)), l.arrivals.by(asOf)
	}
	return ready, falls
}

// noteAnnouncements lists those that the agreed state has. Any that the gate knew already keep their waits.
func (l *look) noteAnnouncements() {
	known := l.announcements
	l.announcements = nil
	for _, r := range l.agreed.chain.Announcements() {
		a := &announcement{Rewind: r, wait: Suspicion{Since: l.now}}
		if k := slices.IndexFunc(known, func(a *announcement) bool { return a.Rewind == r }); k >= 0 {
			a = known[k]
		}
		l.announcements = append(l.announcements, a)
	}
}
