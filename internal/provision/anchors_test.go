package provision

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/chaintest"
)

// history is two chains and their settlement, and the batches in each block of that.
type history struct {
	t          *testing.T
	settlement *chaintest.Chain
	// blocks has each chain's by number.
	blocks  [2][]*chaintest.Block
	records []safety.SettlementBlock
	network config.Network
	trusted uint64
}

func newHistory(t *testing.T, length int) *history { return newHistoryAt(t, length, 0) }

// newHistoryAt gives settlement a genesis time. The chains' is 1,000,000.
func newHistoryAt(t *testing.T, length int, begun uint64) *history {
	h := &history{t: t, settlement: chaintest.New("S", 900, begun)}
	h.network.Settlement = config.Settlement{Chain: config.Chain{ID: h.settlement.ID, Nodes: []string{h.settlement.Serve(t).URL}}, Inbox: chaintest.BatchInbox}
	for i := range h.blocks {
		c := chaintest.New(fmt.Sprint(i, "/"), uint64(i+1), 1_000_000)
		for h.blocks[i] = append(h.blocks[i], c.Head()); len(h.blocks[i]) <= length; {
			h.blocks[i] = append(h.blocks[i], c.Add())
		}
		h.network.Chains = append(h.network.Chains, config.Chain{ID: c.ID, Nodes: []string{c.Serve(t).URL}})
	}
	return h
}

// post adds a settlement block with one batch.
func (h *history) post(chain, first, last int) {
	batch := safety.Batch{Chain: uint32(chain), First: uint64(first), Parent: h.blocks[chain][first-1].Hash}
	for _, b := range h.blocks[chain][first : last+1] {
		batch.Hashes = append(batch.Hashes, b.Hash)
	}
	in := h.settlement.Add(chaintest.Post(h.blocks[chain][first : last+1]...))
	h.records = append(h.records, safety.SettlementBlock{Hash: in.Hash, Batches: []safety.Batch{batch}})
}

func (h *history) idle(blocks int) {
	for range blocks {
		h.records = append(h.records, safety.SettlementBlock{Hash: h.settlement.Add().Hash})
	}
}

func (h *history) finalize() { h.settlement.Finalize(h.settlement.Head()) }

func (h *history) findAnchors() error {
	return FindAnchors(h.t.Context(), &h.network, AnyTime, h.trusted, slog.New(slog.DiscardHandler))
}

// settledByTheCore returns each chain's settled head, in a core that begins at the anchors.
func (h *history) settledByTheCore() [2]int {
	spec := func(c config.Chain) safety.ChainSpec {
		s := safety.ChainSpec{ID: c.ID, AnchorTime: c.Anchor.Timestamp}
		s.Anchor.Number, s.Anchor.Hash = c.Anchor.Number, c.Anchor.Hash
		return s
	}
	settlement := spec(h.network.Settlement.Chain)
	state, err := new(safety.State).Apply(&safety.Network{
		ExpiryWindowSeconds: 1000, Settlement: settlement, Chains: []safety.ChainSpec{spec(h.network.Chains[0]), spec(h.network.Chains[1])},
	})
	if blocks := h.records[settlement.Anchor.Number:]; err == nil && len(blocks) > 0 {
		state, err = state.Apply(&safety.Settlement{Base: settlement.Anchor, Blocks: blocks})
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return [2]int{int(state.Chain(0).Posted()), int(state.Chain(1).Posted())}
}

// want finds the anchors. None may be above what is final, and a core that begins at them must settle just what is settled.
func (h *history) want(final, settled [2]int) {
	h.t.Helper()
	if err := h.findAnchors(); err != nil {
		h.t.Fatal(err)
	}
	anchors := [2]int{int(h.network.Chains[0].Anchor.Number), int(h.network.Chains[1].Anchor.Number)}
	if got := h.settledByTheCore(); got != settled || anchors[0] > final[0] || anchors[1] > final[1] {
		h.t.Errorf("%v are final and %v are settled, but the anchors are %v, from which the core settles %v", final, settled, anchors, got)
	}
}

func TestACoreThatBeginsAtTheAnchorsSettlesWhatOneFromGenesisWould(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newHistory(t, 60), rand.New(rand.NewPCG(seed, 0))
			h.post(0, 1, 2)
			h.post(1, 1, 2)
			settled, final := [2]int{2, 2}, [2]int{}
			for range 12 {
				if random.IntN(3) == 0 {
					h.finalize()
					final = settled
				}
				chain := random.IntN(2)
				first := settled[chain] + 1
				if random.IntN(2) == 0 { // It repeats, overlaps or skips.
					first = max(1, first-4+random.IntN(9))
				}
				last := first + random.IntN(4)
				if h.post(chain, first, last); first == settled[chain]+1 {
					settled[chain] = last
				}
			}
			h.want(final, settled)

			for i, chain := range h.network.Chains { // as a restore finds them
				since, err := SettledBy(t.Context(), h.network.Settlement, chain, slog.New(slog.DiscardHandler))
				header := h.settlement.Head()
				for header.Number > since {
					header = header.Parent
				}
				h.network.Settlement.Anchor = config.Anchor{Number: since, Hash: header.Hash}
				if got := h.settledByTheCore()[i]; got != settled[i] || err != nil {
					t.Errorf("from settlement's block %d, chain %d settles %d and not %d: %v", since, i, got, settled[i], err)
				}
			}
		})
	}
}

func TestABatchThatSettledNothingIsFoundOutThoughItIsTheOldestThatIsReadAtFirst(t *testing.T) {
	h := newHistory(t, 20)
	h.post(0, 1, 3)
	h.idle(2 * blocksPerStep)
	h.post(0, 6, 9)
	h.idle(searchBlocks - 10)
	h.post(1, 1, 20)
	h.finalize()
	h.want([2]int{3, 20}, [2]int{3, 20})
}

func TestAChainsFirstBatchMayBeTheOneThatSkipsBlocks(t *testing.T) {
	h := newHistory(t, 20)
	h.post(1, 1, 20)
	h.post(0, 6, 7)
	h.post(0, 1, 3)
	h.finalize()
	if err := h.findAnchors(); err == nil || !strings.Contains(err.Error(), "Try again once it has posted more") {
		t.Errorf("nothing shows whether block 5 was ever settled, and the anchor is %d: %v", h.network.Chains[0].Anchor.Number, err)
	}
	h.post(0, 4, 9)
	h.finalize()
	h.want([2]int{9, 20}, [2]int{9, 20})
}

func TestAChainWhoseNodesAreBehindItsBatchesIsNotTakenForNew(t *testing.T) {
	h := newHistory(t, 20)
	h.post(0, 6, 9)
	h.post(1, 1, 20)
	h.finalize()
	h.blocks[0][0].Chain.Move(h.blocks[0][2])
	if err := h.findAnchors(); err == nil || !strings.Contains(err.Error(), "once they have caught up") {
		t.Errorf("the anchor is %d, which no batch follows: %v", h.network.Chains[0].Anchor.Number, err)
	}
}

// In each history chain 0 has settled its blocks up to 3, and no more. That batch is older than the search goes.
func TestNoUnpostedBlockIsAnchoredHoweverOldTheLastBatchThatCounted(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name string
		then func(*history)
	}{
		{"its next batch skips blocks", func(h *history) { h.post(0, 6, 9) }},
		{"its node calls unposted blocks finalized", func(h *history) { h.blocks[0][0].Chain.Finalize(h.blocks[0][9]) }},
	} {
		h := newHistory(t, 20)
		h.post(0, 1, 3)
		h.idle(searchBlocks + 2*blocksPerStep)
		c.then(h)
		h.post(1, 1, 20)
		h.finalize()
		if err := h.findAnchors(); err == nil && h.network.Chains[0].Anchor.Number > 3 {
			t.Errorf("%s: the anchor is %d", c.name, h.network.Chains[0].Anchor.Number)
		}
	}
}

// The nodes have dropped their oldest blocks, so the first batch that can be compared with them need not be the first that counted.
func TestAGapIsFoundAmongBatchesThatAreOlderThanTheNodesHistory(t *testing.T) {
	pruned := func(batches ...[2]int) *history {
		h := newHistory(t, 20)
		for _, b := range batches {
			h.post(0, b[0], b[1])
		}
		h.post(1, 1, 20)
		h.finalize()
		h.blocks[0][0].Chain.Forget(h.blocks[0][:8]...)
		return h
	}
	pruned([2]int{1, 3}, [2]int{6, 7}, [2]int{4, 9}, [2]int{10, 12}, [2]int{1, 3}).want([2]int{12, 20}, [2]int{12, 20})
	for _, h := range []*history{pruned([2]int{1, 3}, [2]int{10, 12}), pruned([2]int{1, 3}, [2]int{6, 9}, [2]int{10, 12})} {
		if err := h.findAnchors(); err == nil || !strings.Contains(err.Error(), "nodes lack") {
			t.Errorf("block 4 was never posted, and the anchor is %d: %v", h.network.Chains[0].Anchor.Number, err)
		}
	}
}

// Chain 0 has left block 2, which was sound and final. Had an operator voided it, settlement and the nodes would show just the same.
func TestNoRivalOfASoundFinalBlockIsAnchored(t *testing.T) {
	h := newHistory(t, 20)
	h.post(0, 1, 3)
	h.finalize()
	for k := 2; k <= 20; k++ {
		h.blocks[0][k] = h.blocks[0][0].Chain.Move(h.blocks[0][k-1].Child())
	}
	h.post(0, 2, 9)
	h.post(1, 1, 20)
	h.finalize()
	if err := h.findAnchors(); err == nil && h.network.Chains[0].Anchor.Number > 1 {
		t.Errorf("the anchor is %d, on the rival branch", h.network.Chains[0].Anchor.Number)
	}
}
