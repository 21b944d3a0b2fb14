package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// A announces that it has dropped A1 to A3, and builds nothing. A1 is posted, and no node ever showed A3.
func TestAnnouncement_BlocksBetweenAPostedOneAndAnUnseenOneDoNotStayValid(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	n.S.Add(post(a1))
	a2, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.shows("cross-safe", a1)
	for _, e := range nodes {
		e.Lag(a2)
	}
	a3 := n.A.Add(hello)
	n.A.Move(a1.Parent)
	nodes[0].Lag(nil)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a3.End()))
	time.Sleep(10 * time.Second)
	v.neverSays(2*time.Second, "valid", a2.Message(0), api.LocalUnsafe)
	v.neverSays(2*time.Second, "valid", b1.Message(0), api.LocalUnsafe)
}

// A replaces A1 with two blocks, and at once drops the second. Its replicas keep that one, as real ones do.
// So every node shows a rival of A1 that has never fallen.
func TestAnnouncement_AnAnnouncedHeadHidesNoRivalBelowIt(t *testing.T) {
	n, v, nodes := replicated(t)
	sequencer := v.sequencerOf(n.A)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	rival := a1.Parent.Child()
	second := n.A.Move(rival.Child())
	rewind(nodes, second, rival)
	announcesUnsent(t, sequencer, second, second, api.OutcomeRolledBack)
	v.fallsSoon(b1)
}
