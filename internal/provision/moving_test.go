package provision

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

func TestABlockIsListedOnceItsChainsNodesHaveRisen(t *testing.T) {
	a, s := chaintest.New("A", 1, 0), chaintest.New("S", 900, 0)
	left, node := a.Head().Child(), a.Serve(t)
	s.Finalize(s.Add(chaintest.Post(left), chaintest.Post(a.Add())))
	node.Tamper("latest", func(reply string) string { a.Add(); return reply })
	network := config.Network{
		Settlement: config.Settlement{Chain: config.Chain{ID: s.ID, Nodes: []string{s.Serve(t).URL}}, Inbox: chaintest.BatchInbox},
		Chains:     []config.Chain{{ID: a.ID, Nodes: []string{node.URL}, BlockTime: 250 * time.Millisecond}},
	}
	if got, err := FindLeft(t.Context(), network, slog.New(slog.DiscardHandler)); err != nil || len(got) != 1 || got[0].First != left.Block {
		t.Errorf("got %+v and %v", got, err)
	}
}

// A whole site has stood still, so no chain is newer than settlement. The nodes hide the batch that replaced the block which they show.
func TestASettlementThatFrozeTogetherWithTheChainsIsNotBelieved(t *testing.T) {
	a, s := chaintest.New("A", 1, 0), chaintest.New("S", 900, 0)
	node, logger := a.Serve(t), slog.New(slog.DiscardHandler)
	network := config.Network{
		Settlement: config.Settlement{Chain: config.Chain{ID: s.ID, Nodes: []string{s.Serve(t).URL}, BlockTime: 250 * time.Millisecond}},
		Chains:     []config.Chain{{ID: a.ID, Nodes: []string{node.URL}, BlockTime: 250 * time.Millisecond}},
	}
	if err := AwaitSettlement(t.Context(), network, logger); err == nil || !strings.Contains(err.Error(), "frozen") {
		t.Errorf("with every node frozen, got %v", err)
	}
	node.Tamper("latest", func(reply string) string { a.Move(a.Head().ChildAt(a.Head().Time)); return reply })
	if err := AwaitSettlement(t.Context(), network, logger); err != nil {
		t.Errorf("with a chain that moves, and is no newer than settlement, got %v", err)
	}
}

func TestAQuickSettlementIsNotWaitedForByASlowChain(t *testing.T) {
	a, s := chaintest.New("A", 1, 0), chaintest.New("S", 900, 0)
	node := s.Serve(t)
	node.Tamper("latest", func(reply string) string { s.Add(); return reply })
	network := config.Network{
		Settlement: config.Settlement{Chain: config.Chain{ID: s.ID, Nodes: []string{node.URL}, BlockTime: time.Second}},
		Chains:     []config.Chain{{ID: a.ID, Nodes: []string{a.Serve(t).URL}, BlockTime: time.Hour}},
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := AwaitSettlement(ctx, network, slog.New(slog.DiscardHandler)); err != nil {
		t.Errorf("with settlement moving, got %v", err)
	}
}
