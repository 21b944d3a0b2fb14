package digest

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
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

// consuming returns the matching of chain 1's first block, which consumes the only log of a first block of chain 0.
func consuming(t *testing.T, w *world, source api.Block) *matching {
	index, filler := filltest.Start(t, fill.Options{})
	replica := cluster.NewReplica(nil, slog.New(slog.DiscardHandler), nil)
	d := New(Options{Replica: replica, Logs: match.Logs{Index: index, Filler: filler}, Chains: func() []Chain { return nil }}, http.NewServeMux())

	w.publish(1, 1)
	at, logHash := message.Position{ChainID: w.state.Chain(0).ID(), BlockNumber: 1, Timestamp: 1}, common.Hash{7}
	_ = filler.Share(logindex.Block{Chain: at.ChainID, Number: 1, Hash: source.Hash, Time: 1}, &ethrpc.Logs{Hashes: []common.Hash{logHash}})
	return d.newMatching(&task{chain: 1, block: blockOf(1, 1)}, ethrpc.Header{Number: 1, Hash: blockOf(1, 1).Hash, Parent: blockOf(1, 0).Hash, Time: 1},
		&ethrpc.Logs{Consumed: []ethrpc.Consumed{{Claim: message.Claim{Position: at, Checksum: at.Checksum(logHash)}}}})
}

func (w *world) showFirst(b api.Block) {
	w.apply(&safety.Head{Revision: w.state.Chain(0).Revision(), Base: blockOf(0, 0), Headers: []safety.Header{{Hash: b.Hash, Time: 1}}})
}

// finalizeFar gives chain 0 more final blocks than the core remembers.
func (w *world) finalizeFar() {
	head := &safety.Head{Revision: w.state.Chain(0).Revision(), Base: blockOf(0, 0)}
	digests, batch := new(safety.Findings), safety.Batch{First: 1, Parent: blockOf(0, 0).Hash}
	for n := uint64(1); n <= 2060; n++ {
		head.Headers, batch.Hashes = append(head.Headers, safety.Header{Hash: blockOf(0, n).Hash, Time: n}), append(batch.Hashes, blockOf(0, n).Hash)
		digests.Digests = append(digests.Digests, safety.Digest{Block: blockOf(0, n), Parent: blockOf(0, n-1).Hash, Time: n})
	}
	w.apply(head)
	w.apply(digests)
	w.apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: common.Hash{9}, Batches: []safety.Batch{batch}}}, Finalized: api.Block{Number: 1, Hash: common.Hash{9}}})
}

// A validator matches a message, and is paused until the core has forgotten the source block.
func TestAMatchWithAForgottenBlockCountsOnlyIfTheIndexCallsThatFinal(t *testing.T) {
	for name, c := range map[string]struct{ invalid, marked, stands bool }{
		"invalid":                    {invalid: true, marked: true},
		"invalid, and no final mark": {invalid: true},
		"final, and no final mark":   {},
		"final":                      {marked: true, stands: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, source := newWorld(t, 1, 2), blockOf(0, 1)
			if c.invalid {
				source.Hash = common.Hash{0xdd}
			}
			w.showFirst(source)
			m := consuming(t, w, source)
			if _, matched := m.advance(w.state); !matched {
				t.Fatal("the message did not match")
			}
			if c.invalid {
				w.apply(&safety.Refutation{Block: source, Reason: api.ReasonMalformed})
			}
			if w.finalizeFar(); c.marked {
				m.Logs.Index.MarkFinal(w.state.Chain(0).ID(), 1, blockOf(0, 1).Hash)
			}
			if record, _ := m.advance(w.state); record != nil {
				w.apply(record)
			}
			if level := w.state.Chain(1).At(1).Level; level == api.CrossUnsafe != c.stands || m.outdated == c.stands {
				t.Errorf("the consumer is %v, and is to be read again: %t", level, m.outdated)
			}
		})
	}
}

// A source has had more blocks at one height than the core lists at once. The one that was consumed has the highest hash.
func TestAConsumerFallsWithItsSourceAmongAnyNumberOfSiblings(t *testing.T) {
	w := newWorld(t, 1, 2)
	var siblings []api.Block
	for k := range 2 * safety.MaxSiblings {
		siblings = append(siblings, api.Block{Number: 1, Hash: sha256.Sum256(fmt.Append(nil, k))})
	}
	m := consuming(t, w, slices.MaxFunc(siblings, func(a, b api.Block) int { return a.Hash.Cmp(b.Hash) }))
	for _, b := range siblings {
		w.showFirst(b)
		w.apply(&safety.Fall{First: b, Newest: w.state.Newest()})
	}
	for range 100 { // Each look has an even chance.
		if record, decisive := m.advance(w.state); decisive {
			if w.apply(record); w.state.Chain(1).IsLive(blockOf(1, 1)) {
				t.Error("the consumer stands")
			}
			return
		}
	}
	t.Error("the consumer still waits")
}
