package digest

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

func TestABlockFallsWithOneSourceThoughAnotherWasFinalizedMeanwhile(t *testing.T) {
	const fallen, final, consumer = 0, 1, 2
	block := func(chain uint32, number uint64) api.Block {
		return api.Block{Number: number, Hash: common.Hash{1, byte(chain), byte(number)}}
	}
	state := new(safety.State)
	apply := func(record safety.Record) {
		t.Helper()
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatal(err)
		}
	}
	publish := func(chain uint32, number uint64) {
		header := safety.Header{Hash: block(chain, number).Hash, Time: number}
		apply(&safety.Head{Chain: chain, Base: block(chain, number-1), Headers: []safety.Header{header}})
	}
	network := new(safety.Network)
	for chain := range uint32(3) {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: message.ChainID{byte(chain + 1)}, Anchor: block(chain, 0)})
	}
	apply(network)
	publish(fallen, 1)
	publish(consumer, 1)
	batch := safety.Batch{Chain: final, First: 1, Parent: block(final, 0).Hash}
	for number := uint64(1); number <= 2; number++ {
		publish(final, number)
		apply(&safety.Digest{Chain: final, Block: block(final, number), Parent: block(final, number-1).Hash, Time: number})
		batch.Hashes = append(batch.Hashes, block(final, number).Hash)
	}

	// Both sources had matched, and nothing could be reported, when one was finalized and the other fell.
	var fromFallen ethrpc.Consumed
	fromFallen.ChainID = network.Chains[fallen].ID
	m := &matching{
		chain: consumer, header: ethrpc.Header{Number: 1, Hash: block(consumer, 1).Hash, Parent: block(consumer, 0).Hash, Time: 1},
		sources: []*sourceMatch{fallen: {link: block(fallen, 1), linked: fromFallen}, final: {link: block(final, 1)}},
	}
	s1 := block(9, 1)
	apply(&safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: s1.Hash, Batches: []safety.Batch{batch}}}, Finalized: s1})
	apply(&safety.Rewind{Chain: fallen, First: block(fallen, 1), Last: block(fallen, 1)})

	record, _ := m.advance(state)
	if apply(record); state.Chain(consumer).IsLive(block(consumer, 1)) {
		t.Error("the consumer stands")
	}
}
