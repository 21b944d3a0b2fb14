package chain

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func batchOf(n *Node, first, last uint64) traffic.Batch {
	batch := traffic.Batch{FirstNumber: first, ParentHash: n.At(first).Parent}
	for number := first; number <= last; number++ {
		batch.BlockHashes = append(batch.BlockHashes, n.At(number).Hash)
	}
	return batch
}

// finalBatches returns a settlement that has finalized some batches.
func finalBatches(batches ...traffic.Batch) *feed.Branch {
	settlement := new(feed.Branch)
	for i, batch := range batches {
		block := feed.Block{Block: traffic.Block{Number: uint64(i + 1)}, Batches: []traffic.Batch{batch}}
		settlement.Blocks = append(settlement.Blocks, block)
	}
	settlement.Blocks = append(settlement.Blocks, feed.Block{Block: traffic.Block{Number: 1000}})
	return settlement
}

func TestANodeThatWasBehindTakesAFinalBatchLater(t *testing.T) {
	ahead, behind := open(t, t.TempDir(), testPlan), open(t, t.TempDir(), testPlan)
	grow(t, ahead, 8)
	settlement := finalBatches(batchOf(ahead, 2, 4), batchOf(ahead, 2, 8), batchOf(ahead, 5, 6))
	checkpoint := Checkpoint{Block: ahead.At(1).Hash}
	for _, step := range []struct{ head, settled uint64 }{{3, 3}, {8, 6}} {
		grow(t, behind, step.head)
		if got := behind.Settle(&checkpoint, settlement, nil).Number; got != step.settled {
			t.Errorf("with a head of %d, %d is settled, want %d", step.head, got, step.settled)
		}
	}
}

func TestWhatADerivedChainsNodeCallsSafe(t *testing.T) {
	for _, c := range []struct {
		distortion
		want uint64
	}{
		{distortion{Do: workload.Lie, How: workload.LieReceipts}, 4},
		{distortion{Do: workload.Freeze}, 2},
		{distortion{Do: workload.Lag, Delay: time.Hour}, 2},
		{distortion{Do: workload.Reset}, 1},
		{distortion{Do: workload.Lie, How: workload.LieLower}, 3},
		{distortion{Do: workload.Lie, How: workload.LieFinality}, 6},
	} {
		n := open(t, t.TempDir(), planWith(func(w *workload.Workload) { w.Network.Derived = []int{0} }))
		grow(t, n, 6)
		client := dial(t, n, "http")
		derive := func(safe uint64, at time.Time) {
			must(0, n.derived(derivation{at: at, safe: n.At(safe), finalized: n.At(1)}))
		}
		c.From, c.Until = time.Now(), time.Now().Add(time.Hour)
		derive(2, c.From)
		must(0, n.distort(c.distortion))
		derive(4, time.Now())
		var status map[string]struct{ Hash common.Hash }
		must(0, client.Client().Call(&status, "optimism_syncStatus"))
		tagged := must(client.HeaderByNumber(t.Context(), big.NewInt(rpc.SafeBlockNumber.Int64())))
		if want := n.At(c.want).Hash; tagged.Hash() != want || status["safe_l2"].Hash != want {
			t.Errorf("%s %s: the safe tag is on %d, want %d; the status is %v", c.Do, c.How, tagged.Number, c.want, status)
		}
	}
}
