package stories

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// unheardReorganization has settlement drop A1's batch while its node refuses requests. B1 consumes from A1.
func unheardReorganization(t *testing.T) (v *node, batch, b1 *block) {
	n, v := alone(t)
	a1, b1 := n.pair()
	batch = n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	v.shows("cross-unsafe", b1)
	saysSlowDown(v.endpoints[n.S])
	replace(batch)
	time.Sleep(2500 * time.Millisecond)
	return v, batch, b1
}

func TestReport_ADroppedBatchDoesNotCountAsPosted(t *testing.T) {
	v, _, b1 := unheardReorganization(t)
	report, err := v.client.BlockByHash(t.Context(), b1.Chain.ID, b1.Hash)
	if err == nil && report.UnpostedSources != nil && len(report.UnpostedSources) == 0 {
		t.Error("B1 is said to have no unposted source")
	}
	if exposures, err := v.client.Exposures(t.Context()); !isRetry(err) {
		t.Errorf("the exposures are %v (%v)", exposures, err)
	}
}

func TestReport_ADroppedBlockOfSettlementIsNotLive(t *testing.T) {
	v, batch, _ := unheardReorganization(t)
	if report, err := v.client.BlockByHash(t.Context(), batch.Chain.ID, batch.Hash); !isRetry(err) {
		t.Errorf("%v is %s (%v)", batch, report.Standing, err)
	}
}

// A batch repeats the hash of a finalized block, which the node and the index have lost.
func TestReport_AFinalizedBlockKeepsItsHeight(t *testing.T) {
	n, v := alone(t)
	final := n.finalize(20, hello)
	old, head := final[4], final[19]
	v.shows("finalized", head, old)
	v.stop()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	n.A.Forget(final[:10]...)
	v.start()
	n.S.Finalize(n.S.Add(misnumbered(head, old)))
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(lookPace) {
		report, err := v.client.BlockByHash(t.Context(), n.A.ID, old.Hash)
		if err == nil && report.Standing != api.Unknown && report.Block != old.Block {
			t.Fatalf("%v was finalized, and now has the number %d", old, report.Block.Number)
		}
	}
}

func TestReport_ABlockBelowTheAnchorKeepsItsHeight(t *testing.T) {
	n := newNetwork(t)
	old, anchor := n.A.Add(), n.A.Add()
	v := n.configure("validator-0")
	n.A.Forget(old)
	v.start()
	n.S.Add(misnumbered(anchor, old))
	v.hasRead(n.S.Head())
	if report, err := v.client.BlockByHash(t.Context(), n.A.ID, old.Hash); err == nil && report.Block != old.Block {
		t.Errorf("%v has the number %d", old, report.Block.Number)
	}
}

// The index cannot get the final blocks, so only the node can say that the hash is none of theirs.
func TestReport_AWithheldBlockIsFoundByHashThoughTheIndexLacksOldBlocks(t *testing.T) {
	n, v := alone(t)
	final := n.finalize(20, hello)
	v.shows("finalized", final[19])
	v.stop()
	n.A.Pause()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	v.endpoints[n.A].Tamper(chaintest.Calls("eth_getBlockReceipts"), func(string) string { return "" })
	v.start()
	withheld := &block{Chain: n.A, Parent: final[19], Block: api.Block{Number: 21, Hash: common.Hash{1}}}
	n.S.Add(post(withheld))
	waitFor(t, "its report", func() bool {
		report, _ := v.client.BlockByHash(t.Context(), n.A.ID, withheld.Hash)
		return report.Block == withheld.Block && report.Standing == api.Live
	})
}

func TestReport_AHaltHidesNoMessagesFate(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.shows("invalid", b1)
	v.says(a1.Message(0), "invalid rolled-back")
	messages := func() any {
		var report api.TransactionReport
		waitFor(t, "the report", func() bool {
			var err error
			report, err = v.client.Transaction(t.Context(), n.B.ID, b1.Hash, 0)
			return err == nil && len(report.Messages) > 0
		})
		return report.Messages
	}
	before := messages()
	v.halt("an incident")
	wantSame(t, "the messages", messages(), before)
}
