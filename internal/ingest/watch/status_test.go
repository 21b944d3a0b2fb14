package watch

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

func TestABlockOfAnOlderBranchIsNoReplacement(t *testing.T) {
	sound, invalid := common.Hash{3}, api.Block{Number: 2, Hash: common.Hash{4}}
	batch := safety.Batch{First: 1, Parent: genesis.Hash, Hashes: []common.Hash{sound, {5}}}
	shared := agreedOn(t,
		&safety.Head{Base: genesis, Headers: []safety.Header{{Hash: sound, Time: 1}, {Hash: invalid.Hash, Time: 2}}},
		&safety.Settlement{Base: settlement, Blocks: []safety.SettlementBlock{{Hash: common.Hash{6}, Batches: []safety.Batch{batch}}}})
	replacement := api.Block{Number: 2, Hash: batch.Hashes[1]}
	before := shared.Replica.Load().State
	_, _, revision := before.SettlementHeads()
	state, err := before.Apply(&safety.Fall{Settlement: revision, First: invalid, Posted: replacement, Newest: before.Newest()})
	if err != nil {
		t.Fatal(err)
	}
	source := uselessNodes(t)
	w := NewChain(0, source, NewSettlement(shared, source, quiet), quiet)
	for k, hashes := range [][2]common.Hash{{{7}, {8}}, {sound, replacement.Hash}} {
		headers := []ethrpc.Header{{Number: 2, Hash: hashes[1], Parent: hashes[0]}, {Number: 1, Hash: hashes[0], Parent: genesis.Hash}}
		branch, ok := verdict.Branch{}.Graft(headers, 0, w.agreed(state))
		if !ok {
			t.Fatalf("node %d has no branch", k)
		}
		w.publish(w.watched.Load().pollers[k], verdict.Reply{Branch: branch, Tip: branch.Head(), Asked: time.Now()}, w.agreed(state))
	}
	nodes := w.Source(state, time.Now()).Nodes
	if got := nodes[0].Replacement; got != nil {
		t.Errorf("the stale node's block %v is called a replacement", got)
	}
	if got := nodes[1].Replacement; got == nil || *got != replacement {
		t.Errorf("the rebuilt node's replacement is %v, want %v", got, replacement)
	}
}
