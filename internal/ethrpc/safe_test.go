package ethrpc

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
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

func TestARollupNodeGivesItsSyncStatus(t *testing.T) {
	c, settlement := chaintest.New("A", 1, 1000), chaintest.New("S", 900, 1000)
	rollup := c.ServeRollupNode(t, settlement)
	configured := config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}, RollupNodes: []string{rollup.URL}}
	n := safeNodeOf(t, configured)
	a1, a2, s1 := c.Add(), c.Add(), settlement.Add()
	settlement.Add()

	rollup.Distort(func(s *chaintest.SyncStatus) { s.CurrentL1, s.Safe, s.LocalSafe, s.Finalized = s1, a1, a2, a1 })
	wantSafeHead(t, n, SafeHead{Posted: a2.Block, PostedTime: a2.Time, Verified: a1.Block, Finalized: a1.Block, Origin: s1.Block, Reached: a2.Time})

	rollup.Tamper("syncStatus", func(reply string) string {
		return strings.Replace(reply, "local_safe_l2", "other", 1)
	})
	wantSafeHead(t, n, SafeHead{Posted: a1.Block, PostedTime: a1.Time, Verified: a1.Block, Finalized: a1.Block, Origin: s1.Block, Reached: a2.Time})

	rollup.Tamper("syncStatus", func(reply string) string { return strings.ReplaceAll(reply, "safe_l2", "other") })
	if _, err := n.SafeHead(t.Context()); !errors.Is(err, ErrBadReply) {
		t.Errorf("a status with no safe head gave %v", err)
	}
	configured.ID = settlement.ID
	if _, err := safeNodeOf(t, configured).SafeHead(t.Context()); !errors.Is(err, ErrWrongChain) {
		t.Errorf("another chain's rollup node gave %v", err)
	}
}

func TestAnExecutionNodeGivesNoSafeHead(t *testing.T) {
	c := chaintest.New("A", 1, 1000)
	c.MakeSafe(c.Add())
	if head, err := safeNodeOf(t, config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}}).SafeHead(t.Context()); err == nil {
		t.Errorf("its tags gave %+v", head)
	}
}

func TestASuperRootShowsWhatItsNodeHasDerived(t *testing.T) {
	c := chaintest.New("A", 10, 1000)
	rollup := c.ServeRollupNode(t, chaintest.New("S", 900, 1000))
	n := safeNodeOf(t, config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}, RollupNodes: []string{rollup.URL}})
	block, root, other := common.Hash{0xb1}, common.Hash{0xaa}, common.Hash{0xcc}
	batch, verified := api.Block{Number: 17, Hash: common.Hash{0x17}}, api.Block{Number: 19, Hash: common.Hash{0x19}}
	optimistic := func(chain, number string) string {
		return fmt.Sprintf(`"optimistic_at_timestamp":{"%s":{"output":{"blockHash":"%v"},"output_root":"%v",`+
			`"required_l1":{"number":%s,"hash":"%v"}}}`, chain, block, root, number, batch.Hash)
	}
	data := func(output common.Hash) string {
		return fmt.Sprintf(`,"data":{"verified_required_l1":{"number":19,"hash":"%v"},`+
			`"super":{"chains":[{"chainID":"10","output":"%v"}]}}`, verified.Hash, output)
	}
	derived := Derivation{Hash: block, From: batch}
	for result, want := range map[string]Derivation{
		optimistic("10", "17") + `,"data":null`: derived,
		optimistic("0xa", `"0x11"`):             derived,
		optimistic("10", "17") + data(root):     derived,
		optimistic("10", "17") + data(other):    {Hash: block, Replaced: true, From: verified},
		optimistic("11", "17") + data(root):     {},
		`"optimistic_at_timestamp":{}`:          {},
	} {
		rollup.Tamper("superroot", func(reply string) string {
			return strings.Replace(reply, `"result":`, `"result":{`+result+`},"was":`, 1)
		})
		if got, err := n.DerivedAt(t.Context(), 1000); err != nil || got != want {
			t.Errorf("%s gave %+v and %v", result, got, err)
		}
	}
}
