package safety_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A1 and B1 each begin by consuming a later log of the other. A1's digest takes two records, and between those its
// digester is paused while A leaves A1 and returns to it. The first piece has the edge that is on the circle.
func TestACircleIsFoundThoughItsBlockLeftAndReturnedBetweenTwoPiecesOfItsDigest(t *testing.T) {
	const a, b, edges = 0, 1, 1<<15 + 1
	name := func(chain uint32, number uint64) api.Block {
		return api.Block{Number: number, Hash: common.Hash{1, byte(chain), byte(number)}}
	}
	state := new(safety.State)
	apply := func(record safety.Record) {
		t.Helper()
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatalf("%T: %v", record, err)
		}
	}
	show := func(chain uint32, top uint64) {
		head := &safety.Head{Chain: chain, Revision: state.Chain(int(chain)).Revision(), Base: name(chain, 0)}
		for n := uint64(1); n <= top; n++ {
			head.Headers = append(head.Headers, safety.Header{Hash: name(chain, n).Hash, Time: n})
		}
		apply(head)
	}
	digest := func(chain, source uint32) *safety.Digest {
		return &safety.Digest{Chain: chain, Block: name(chain, 1), Parent: name(chain, 0).Hash, Time: 1, Links: []safety.Link{{Chain: source, Block: name(source, 1)}}}
	}
	apply(&safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainID{1}, Anchor: name(a, 0)}, {ID: message.ChainID{2}, Anchor: name(b, 0)}}})
	show(a, 1)
	show(b, 1)
	ofA, ofB := digest(a, b), digest(b, a)
	for log := range uint32(edges) {
		ofA.Edges = append(ofA.Edges, safety.Edge{Log: log, Source: b, SourceBlock: 1, SourceLog: log + 1})
	}
	ofB.Edges = []safety.Edge{{Log: 0, Source: a, SourceBlock: 1, SourceLog: 1}}

	pieces := ofA.Pieces()
	apply(pieces[0])
	apply(&safety.Fall{Chain: a, First: name(a, 1), Newest: state.Newest()})
	show(a, 2)
	if next, err := state.Apply(pieces[1]); err == nil { // To refuse it is right too.
		state = next
	}
	apply(ofB)
	for chain := range 2 {
		if level := state.Chain(chain).At(1).Level; level > api.LocalUnsafe {
			t.Errorf("block 1 of chain %d is on a circle, and is %v", chain, level)
		}
	}
}
