package provision

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestOnlyPostedBranchesThatAChainHasLeftAreListed(t *testing.T) {
	a, s, post := chaintest.New("A", 1, 0), chaintest.New("S", 900, 0), chaintest.Post
	for range 60 { // more than is read at once
		s.Add(post(a.Add()))
	}
	a60 := a.Head()
	kept, dropped := a60.Child(), a60.Child()
	s.Add(post(a60, kept))
	above := kept.Child()
	s.Add(post(above, above.Child()), post(dropped))
	s.Add(post(kept)) // again
	a.Forget(dropped)
	a61, a62 := a.Add(), a.Add()
	offByOne := &chaintest.Block{Chain: a, Parent: a60, Block: api.Block{Number: 61, Hash: a62.Hash}}
	s.Add(post(offByOne), post(a60.Child().Child()), post(a61, a62, a62.Child()))

	truthful, liar := a.Serve(t), a.Serve(t)
	liar.Lag(above)
	network := config.Network{
		Settlement: config.Settlement{Chain: config.Chain{ID: s.ID, Nodes: []string{s.Serve(t).URL}}, Inbox: chaintest.BatchInbox},
		Chains:     []config.Chain{{ID: a.ID, Nodes: []string{liar.URL, truthful.URL, a.Serve(t).URL}}},
	}
	lists := func(want ...string) {
		t.Helper()
		left, err := FindLeft(t.Context(), network, slog.New(slog.DiscardHandler))
		var got []string
		for _, l := range left {
			got = append(got, fmt.Sprintf("%s to %d, in S%d", a.NameOf(l.First), l.Last, l.PostedIn))
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
	lists("A61 to 63, in S61", "A61' to 61, in S62")
	network.Chains[0].Anchor.Number = 61
	lists()

	network.Chains[0].Anchor.Number = 0
	truthful.Restart(s)
	if left, err := FindLeft(t.Context(), network, slog.New(slog.DiscardHandler)); err == nil {
		t.Errorf("nodes that do not agree gave %v", left)
	}
}

// If the list were empty, a restored cluster would finalize the first block, and undo the one that replaced it.
func TestNodesThatAreBehindTwoPostedRivalsAreWaitedFor(t *testing.T) {
	a, s := chaintest.New("A", 1, 0), chaintest.New("S", 900, 0)
	a1, a2 := a.Add(), a.Add()
	s.Add(chaintest.Post(a1, a2, a2.Child()))
	s.Add(chaintest.Post(a.Add()))
	node := a.Serve(t)
	network := config.Network{
		Settlement: config.Settlement{Chain: config.Chain{ID: s.ID, Nodes: []string{s.Serve(t).URL}}, Inbox: chaintest.BatchInbox},
		Chains:     []config.Chain{{ID: a.ID, Nodes: []string{node.URL}}},
	}
	for _, head := range []*chaintest.Block{a1.Parent, a2} {
		node.Lag(head)
		time.AfterFunc(300*time.Millisecond, func() { node.Lag(nil) })
		if left, err := FindLeft(t.Context(), network, slog.New(slog.DiscardHandler)); err != nil || len(left) != 1 {
			t.Errorf("a node that was at %v gave %v and %v", head, left, err)
		}
	}
}

// The batches that are read begin above the anchor, so none extends what such a node shows.
func TestNodesThatAreBelowWhatIsFinalAreNotCompared(t *testing.T) {
	a, s := chaintest.New("A", 1, 0), chaintest.New("S", 900, 0)
	a1, a2 := a.Add(), a.Add()
	s1 := s.Add(chaintest.Post(a1, a2))
	s.Add(chaintest.Post(a2.Child()), chaintest.Post(a.Add()))
	node, ofSettlement := a.Serve(t), s.Serve(t)
	network := config.Network{
		Settlement: config.Settlement{Chain: config.Chain{ID: s.ID, Nodes: []string{ofSettlement.URL}, Anchor: config.Anchor{Number: 1}}, Inbox: chaintest.BatchInbox},
		Chains:     []config.Chain{{ID: a.ID, Nodes: []string{node.URL}, Anchor: config.Anchor{Number: 2}}},
	}
	node.Lag(a1)
	time.AfterFunc(300*time.Millisecond, func() { node.Lag(nil) })
	if left, err := FindLeft(t.Context(), network, slog.New(slog.DiscardHandler)); err != nil || len(left) != 1 {
		t.Errorf("a node that was at A1 gave %v and %v", left, err)
	}
	ofSettlement.Lag(s1.Parent)
	if left, err := FindLeft(t.Context(), network, slog.New(slog.DiscardHandler)); err == nil {
		t.Errorf("a node that is at S0 gave %v", left)
	}
}
