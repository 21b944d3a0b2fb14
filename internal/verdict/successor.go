package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// A source may replace its blocks so often that none stands for as long as a refutation takes. But the evidence for one
// that has stood need not be fresh. It is enough that it stood after the consumer, and that settlement has been read since.
//
// Example: B3 is seen at 0 s, and names A5. At 2.4 s the nodes show A5', with a timestamp of 2 s, and at 2.5 s they have
// left it. Once settlement is read as of 2.4 s, and has no batch that high, B3 cannot have drawn on a later A5.

// Successor finds a block of a source that stood so late that a consumer cannot have drawn on a later one.
type Successor struct {
	// seen dates from when the consumer was first seen.
	seen Suspicion
	// stood is about an agreed block that the nodes had shown by its time, late and moving. It is kept if that
	// block falls, as the fall may wait for the same reading of settlement, and come first.
	stood Suspicion
	// revision is settlement's when that was noted. A batch that has been dropped since may have had the log, and
	// have made the chain only off the posted branch.
	revision uint64
	found    api.Block
}

// SuccessorOf returns the search for a consumer that was seen by some time.
func SuccessorOf(seen time.Time) Successor { return Successor{seen: Suspicion{Since: seen}} }

// Found returns the block, or zero until there is one.
func (s *Successor) Found() api.Block { return s.found }

// Look looks for one at a height that is live and unposted.
func (s *Successor) Look(c safety.Chain, number uint64, nodes *Nodes, settlement Settlement, now time.Time) {
	b := c.At(number)
	if s.seen.Refutes(Finding{Outcome: Absent, Block: b}, c, nodes, settlement, now) {
		s.found = b.Block
		return
	}
	agreed := AgreedChain(c)
	if s.stood.About.Number != number || s.revision != settlement.Agreed.Revision {
		shown, concur := nodes.builtOnSince(agreed, number, s.seen.Since.Add(MaxLag))
		if !concur {
			return
		}
		s.stood, s.revision = Suspicion{About: b.Block, Since: shown}, settlement.Agreed.Revision
	}
	// Only a derived chain's nodes know what it has posted. In the other cases a batch may yet change the branch.
	undisputed := !c.Derived() && !c.Pending() && !c.InDoubt(number) && !c.HasStandIn(number) && !agreed.offBranch()
	if s.stood.Read(settlement, now) && undisputed {
		s.found = s.stood.About
	}
}

// builtOnSince returns a time by which Agree nodes had each moved to an agreed head, from a height up, that was built
// after some time. The head must be agreed, as nodes that lie in turn could make one up.
func (n *Nodes) builtOnSince(agreed Agreed, number uint64, since time.Time) (shown time.Time, concur bool) {
	count := 0
	for _, r := range n.Readings {
		var first time.Time
		for s := range r.stays {
			head := stay{built: s.built, newest: s.built, shown: s.shown} // It may have gone back from newer blocks.
			moved := !s.moved.Before(since) && !s.behind && n.builtSince(&head, since.Add(slowBeyondLag))
			dated := !s.shown.Before(n.Clock.RunsSince())
			if moved && dated && s.tip.Number >= number && agreed.Has(s.tip) {
				first = s.shown
			}
		}
		if !first.IsZero() {
			count, shown = count+1, later(shown, first)
		}
	}
	return shown, count >= n.Agree
}
