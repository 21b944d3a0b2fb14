package verdict

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// Any reader may be asked to relay. It is believed, but whatever it says must not end the asker.
func TestNoRelayedReplyMakesTheGatePanic(t *testing.T) {
	const anchor, blocks = 3, 6
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0)
	hashOf := func(number uint64) common.Hash { return common.Hash{1, byte(number), byte(random.IntN(5) / 4)} }
	number := func() uint64 { return random.Uint64N(anchor+blocks+5) - 1 }
	block := func(n uint64) api.Block { return api.Block{Number: n, Hash: common.Hash{1, byte(n)}} }
	head, grown := &safety.Head{Base: block(anchor)}, &safety.Settlement{Base: block(anchor)}
	for n := uint64(anchor + 1); n <= anchor+blocks; n++ {
		head.Headers = append(head.Headers, safety.Header{Hash: block(n).Hash, Time: n})
		grown.Blocks = append(grown.Blocks, safety.SettlementBlock{Hash: block(n).Hash})
	}
	grown.Blocks[1].Batches = []safety.Batch{{First: anchor + 1, Parent: block(anchor).Hash, Hashes: []common.Hash{block(anchor + 1).Hash}}}
	state := new(safety.State)
	for _, record := range []safety.Record{&safety.Network{
		Settlement: safety.ChainSpec{ID: message.ChainID{9}, Anchor: block(anchor)},
		Chains:     []safety.ChainSpec{{ID: message.ChainID{1}, Anchor: block(anchor), AnchorTime: anchor}},
	}, head, grown} {
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatal(err)
		}
	}
	answer := func() Relayed {
		made := Relayed{Agree: random.IntN(4), BlockTime: []time.Duration{0, -1, time.Second, math.MaxInt64}[random.IntN(4)], Sequencer: random.IntN(2) == 0}
		for range random.IntN(4) {
			n := number()
			relayed, hash := RelayedReply{Node: random.Uint32N(3), Stood: time.Duration(random.Int64()) >> random.IntN(64)}, hashOf(n)
			if relayed.Tip = (api.Block{Number: n, Hash: hash}); random.IntN(4) == 0 {
				relayed.Tip = block(number())
			}
			for range random.IntN(blocks) {
				header := ethrpc.Header{Number: n, Hash: hash, Parent: hashOf(n - 1), Time: number()}
				relayed.Headers, n, hash = append(relayed.Headers, header), n-1, header.Parent
			}
			made.Replies = append(made.Replies, relayed)
		}
		return made
	}
	records := 0
	for range 500 {
		var gate Gate
		var ofChain, ofSettlement *Nodes
		for range 20 {
			now = now.Add(time.Duration(random.Int64N(int64(2 * time.Second))))
			ofChain, ofSettlement = ofChain.WithRelayed(answer(), now, now, AgreedChain(state.Chain(0))), ofSettlement.WithRelayed(answer(), now, now, AgreedSettlement(state))
			if ofChain == nil || ofSettlement == nil {
				continue
			}
			settlement := Settlement{Nodes: ofSettlement, Agreed: AgreedSettlement(state)}
			if gate.Chain(state, 0, ofChain, settlement, now).Record != nil {
				records++
			}
			suspicion := Suspicion{Since: now.Add(-5 * time.Second)}
			suspicion.Refutes(Finding{Outcome: Absent, Block: state.Chain(0).At(anchor + random.Uint64N(blocks))}, state.Chain(0), ofChain, settlement, now)
		}
	}
	if records == 0 {
		t.Error("no relayed reply led to a record, so the gate was not reached")
	}
}
