package ethrpc

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

func safeNodeOf(t *testing.T, chain config.Chain) *Node {
	chain.Derived = true
	c := New(chain, slog.New(slog.DiscardHandler))
	t.Cleanup(c.Close)
	return c.Nodes().Safe[0]
}

func wantSafeHead(t *testing.T, n *Node, want SafeHead) {
	t.Helper()
	if got, err := n.SafeHead(t.Context()); err != nil || got != want {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}

func TestAnExecutionNodeGivesItsSafeTag(t *testing.T) {
	c := chaintest.New("A", 1, 1000)
	n := safeNodeOf(t, config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}})
	final, safe := c.Add(), c.Add()
	c.Finalize(final)
	c.MakeSafe(safe)
	c.Add()
	wantSafeHead(t, n, SafeHead{Posted: safe.Block, Verified: safe.Block, Finalized: final.Block, UnvettedTime: final.Time})

	c.MakeSafe(nil)
	wantSafeHead(t, n, SafeHead{Finalized: final.Block, UnvettedTime: final.Time})
}

func TestARollupNodeGivesItsSyncStatus(t *testing.T) {
	c, settlement := chaintest.New("A", 1, 1000), chaintest.New("S", 900, 1000)
	rollup := c.ServeRollupNode(t, settlement)
	configured := config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}, RollupNodes: []string{rollup.URL}}
	n := safeNodeOf(t, configured)
	a1, a2, s1 := c.Add(), c.Add(), settlement.Add()
	settlement.Add()

	rollup.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1, s.Safe, s.LocalSafe = s1, a1, a2 })
	wantSafeHead(t, n, SafeHead{Posted: a2.Block, Verified: a1.Block, Origin: s1.Block})

	rollup.Tamper("syncStatus", func(reply string) string {
		return strings.Replace(reply, "local_safe_l2", "other", 1)
	})
	wantSafeHead(t, n, SafeHead{Posted: a1.Block, Verified: a1.Block, Origin: s1.Block})

	rollup.Tamper("syncStatus", func(reply string) string { return strings.ReplaceAll(reply, "safe_l2", "other") })
	if _, err := n.SafeHead(t.Context()); !errors.Is(err, ErrBadReply) {
		t.Errorf("a status with no safe head gave %v", err)
	}
	configured.ID = settlement.ID
	if _, err := safeNodeOf(t, configured).SafeHead(t.Context()); !errors.Is(err, ErrWrongChain) {
		t.Errorf("another chain's rollup node gave %v", err)
	}
}

func TestASafeHeadThatIsFinalizedAheadOfSettlementIsOnlyAssumed(t *testing.T) {
	c, settlement := chaintest.New("A", 1, 1000), chaintest.New("S", 900, 1000)
	rollup := c.ServeRollupNode(t, settlement)
	n := safeNodeOf(t, config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}, RollupNodes: []string{rollup.URL}})
	const status = `"result":{"safe_l2":{"number":%d},"finalized_l2":{"number":5,"timestamp":100},` +
		`"finalized_l1":{"timestamp":%d}},"was":`
	for _, one := range []struct {
		safe, settlementTime int
		assumed              bool
	}{{5, 99, true}, {5, 100, false}, {6, 99, false}, {5, 0, false}} {
		rollup.Tamper("syncStatus", func(reply string) string {
			return strings.Replace(reply, `"result":`, fmt.Sprintf(status, one.safe, one.settlementTime), 1)
		})
		if head, err := n.SafeHead(t.Context()); err != nil || head.Assumed != one.assumed {
			t.Errorf("%+v gave %+v and %v", one, head, err)
		}
	}
}
