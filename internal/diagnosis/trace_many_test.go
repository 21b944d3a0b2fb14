package diagnosis

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// linked returns a tracer of chains with one block each, in no doubt. A chain with no sources has not been digested.
func linked(t testing.TB, chains int, sourcesOf func(chain int) []int) tracer {
	block := func(chain int, number uint64) api.Block {
		return api.Block{Number: number, Hash: common.BigToHash(big.NewInt(int64(2*chain) + int64(number) + 1))}
	}
	network := &safety.Network{Settlement: safety.ChainSpec{ID: message.ChainIDFromUint64(1 << 20), Anchor: block(chains, 0)}}
	var heads, digests []safety.Record
	for i := range chains {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: message.ChainIDFromUint64(uint64(i + 1)), Anchor: block(i, 0)})
		heads = append(heads, &safety.Head{Chain: uint32(i), Base: block(i, 0), Headers: []safety.Header{{Hash: block(i, 1).Hash, Time: uint64(1 + chains - i)}}})
		digest := &safety.Digest{Chain: uint32(i), Block: block(i, 1), Parent: block(i, 0).Hash, Time: uint64(1 + chains - i)}
		for _, source := range sourcesOf(i) {
			digest.Links = append(digest.Links, safety.Link{Chain: uint32(source), Block: block(source, 1)})
		}
		if digest.Links != nil {
			digests = append(digests, digest)
		}
	}
	state := new(safety.State)
	for _, record := range slices.Concat([]safety.Record{network}, heads, digests) {
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatal(err)
		}
	}
	ones := slices.Repeat(safety.Cut{1}, chains)
	return tracer{State: state, stands: ones, shown: ones, vouched: make(safety.Cut, chains), traced: map[int]tracedBlock{}}
}

func (t tracer) traceAll() (holds []*Hold) {
	clear(t.traced)
	for i := range t.stands {
		holds = append(holds, t.hold(i, 1))
	}
	return holds
}

func TestAHoldIsPutDownToItsOwnSourceBeforeAnyFurtherOne(t *testing.T) {
	sources := [][]int{0: {3}, 1: {2, 5}, 2: {4}, 3: {4}, 4: nil, 5: nil}
	for i, hold := range linked(t, len(sources), func(chain int) []int { return sources[chain] }).traceAll() {
		root := message.ChainIDFromUint64(1 + []uint64{4, 5, 4, 4, 4, 5}[i])
		if hold == nil || hold.Root != root || hold.Lacks != Receipts || hold.Void.ChainID != root {
			t.Errorf("chain %d has the hold %+v, and its root is %v", i, hold, root)
		}
	}
}

// Each chain consumes from the next 24, and the last has not been digested.
func BenchmarkTraceOf600Chains(b *testing.B) {
	const chains = 600
	all := linked(b, chains, func(chain int) (sources []int) {
		for source := chain + 1; source < min(chains, chain+25); source++ {
			sources = append(sources, source)
		}
		return sources
	})
	for b.Loop() {
		all.traceAll()
	}
}
