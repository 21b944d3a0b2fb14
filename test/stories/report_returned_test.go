package stories

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestReport_AWaitCanOutlastAnUndo(t *testing.T) {
	n, v := alone(t)
	undone := n.A.Add(hello)
	v.shows("cross-unsafe", undone)
	told, ended := make(chan api.TransactionReport, 2), make(chan api.TransactionReport, 1)
	go func() {
		tell := func(report api.TransactionReport) { told <- report }
		report, _ := v.client.AwaitTransactionLive(t.Context(), n.A.ID, undone.Hash, api.Finalized, tell)
		ended <- report
	}()
	empty := replace(undone)
	waitFor(t, "word of the undo", func() bool { return len(told) > 0 })

	again := n.A.Move(empty.ChildRepeating(undone))
	n.S.Finalize(n.S.Add(post(empty, again)))
	waitFor(t, "the end of the wait", func() bool { return len(ended) > 0 })
	if report := <-ended; report.Standing != api.Live || report.Block.Block != again.Block || report.Block.Level != api.Finalized {
		t.Errorf("the wait ended with %+v", report)
	}
	if report := <-told; report.Standing != api.RolledBack || len(told) > 0 {
		t.Errorf("it was told of %+v, and of %d more", report, len(told))
	}
}

// A leaves its posted A1, and includes that block's transaction again, between two others.
func TestReport_ATransactionThatStoodInAPostedBlockIsNotListedAsUndone(t *testing.T) {
	n, v := alone(t)
	posted := n.A.Add(hello)
	n.S.Add(post(posted))
	v.shows("cross-safe", posted)
	n.A.Move(posted.Parent.Child(chaintest.Emit("first")).ChildRepeating(posted).Child(chaintest.Emit("last")))
	v.owes(n.A, "A1")
	v.undid(1, "A3 A1'")
}

func TestReport_ABlockOfSettlementThatIsYetToBeReadIsNotUnknown(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	unread := n.S.Head().Child(post(a1)) // The node serves it by its hash, as it would a head that it has yet to announce.
	waitFor(t, "an answer", func() bool {
		report, err := v.client.BlockByHash(t.Context(), n.S.ID, unread.Hash)
		if err == nil {
			t.Fatalf("it says %+v", report)
		}
		return strings.Contains(err.Error(), "nodes have that block")
	})
	n.S.Finalize(n.S.Move(unread))
	waitFor(t, "the word that it is finalized", func() bool {
		report, err := v.client.BlockByHash(t.Context(), n.S.ID, unread.Hash)
		return err == nil && report.Level == api.Finalized
	})
}
