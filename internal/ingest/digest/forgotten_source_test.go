package digest

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/logindex/fill/filltest"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A validator matches a message, and is paused or cut off before that is recorded. At its next look the
// source has been rolled back, and finality has gone so far that the core has forgotten the old block.
func TestAMatchWithABlockThatWasRolledBackAndForgottenCompletesNoDigest(t *testing.T) {
	const source, consumer, later = 0, 1, 2060
	w := newWorld(t, 1, 2)
	index, filler := filltest.Start(t, fill.Options{})
	replica := cluster.NewReplica(nil, slog.New(slog.DiscardHandler), nil)
	d := New(Options{Replica: replica, Logs: match.Logs{Index: index, Filler: filler}, Chains: func() []Chain { return nil }}, http.NewServeMux())

	lost, b, logHash := api.Block{Number: 1, Hash: common.Hash{0xdd}}, blockOf(consumer, 1), common.Hash{7}
	w.apply(&safety.Head{Chain: source, Base: blockOf(source, 0), Headers: []safety.Header{{Hash: lost.Hash, Time: 1}}})
	w.publish(consumer, 1)
	at := message.Position{ChainID: w.state.Chain(source).ID(), BlockNumber: 1, Timestamp: 1}
	_ = filler.Share(logindex.Block{Chain: at.ChainID, Number: 1, Hash: lost.Hash, Time: 1}, &ethrpc.Logs{Hashes: []common.Hash{logHash}})
	m := d.newMatching(&task{chain: consumer, block: b}, ethrpc.Header{Number: 1, Hash: b.Hash, Parent: blockOf(consumer, 0).Hash, Time: 1},
		&ethrpc.Logs{Consumed: []ethrpc.Consumed{{Claim: message.Claim{Position: at, Checksum: at.Checksum(logHash)}}}})
	if _, matched := m.advance(w.state); !matched {
		t.Fatal("the message did not match")
	}

	w.apply(&safety.Rewind{Chain: source, First: lost, Last: lost})
	w.publish(source, later)
	var digests safety.Findings
	batch := safety.Batch{Chain: source, First: 1, Parent: blockOf(source, 0).Hash}
	for n := uint64(1); n <= later; n++ {
		digests.Digests = append(digests.Digests, safety.Digest{Chain: source, Block: blockOf(source, n), Parent: blockOf(source, n-1).Hash, Time: n})
		batch.Hashes = append(batch.Hashes, blockOf(source, n).Hash)
	}
	w.apply(&digests)
	posted := []safety.Batch{batch, {Chain: consumer, First: 1, Parent: blockOf(consumer, 0).Hash, Hashes: []common.Hash{b.Hash}}}
	w.apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: common.Hash{9}, Batches: posted}}, Finalized: api.Block{Number: 1, Hash: common.Hash{9}}})

	if record, _ := m.advance(w.state); record != nil {
		w.state, _ = w.state.Apply(record)
	}
	if level := w.state.Chain(consumer).At(1).Level; level > api.LocalUnsafe {
		t.Errorf("the consumer of a log that was rolled back is %v", level)
	}
}
