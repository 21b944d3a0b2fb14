package safety_test

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// invalidRecords returns records about a chain that make no sense in the harness's present state.
func invalidRecords(h *harness, chain int) []observation {
	c, index, none := h.state.Chain(chain), uint32(chain), uint32(len(h.model.chains))
	top, unknown := c.At(c.Top()), api.Block{Number: c.Top() + 1, Hash: common.Hash{0xff}}
	head, _, revision := h.state.SettlementHeads()
	add := func(id message.ChainID, anchor api.Block, posted ...safety.Posting) safety.Record {
		return &safety.AddChain{ChainSpec: safety.ChainSpec{ID: id, Anchor: anchor}, Through: head, Posted: posted}
	}
	records := []observation{
		{what: "a head of no chain", record: &safety.Head{Chain: none}},
		{what: "a fall of no chain", record: &safety.Fall{Chain: none}},
		{what: "a misplaced block of no chain", record: &safety.Misplaced{Chain: none}},
		{what: "a void of no chain", record: &safety.Void{ChainID: idOf(int(none))}},
		{what: "a digest of no chain", record: &safety.Digest{Chain: none}},
		{what: "a refutation of no chain", record: &safety.Refutation{Chain: none}},
		{what: "settlement on an unknown base", record: &safety.Settlement{Revision: revision, Base: api.Block{Number: head.Number + 1}}},
		{what: "a batch of no chain, after a good one", record: &safety.Settlement{Revision: revision, Base: head, Blocks: []safety.SettlementBlock{
			{Batches: []safety.Batch{{Chain: index, First: unknown.Number, Parent: top.Hash, Hashes: []common.Hash{unknown.Hash}}, {Chain: none}}},
		}}},
		{what: "a chain ID that is taken", record: add(c.ID(), unknown)},
		{what: "settlement's chain ID", record: add(idOf(settlementChain), unknown)},
		{what: "a chain ID of zero", record: add(message.ChainID{}, unknown)},
		{what: "an anchor at the last number", record: add(idOf(int(none)), api.Block{Number: math.MaxUint64})},
		{what: "a batch in no settlement block", record: add(idOf(int(none)), unknown, safety.Posting{In: api.Block{Number: head.Number + 1}})},
		{what: "a halt with no key", record: &safety.Halt{}},
		{what: "a halt of no chain", record: &safety.Halt{Key: "k", ChainID: idOf(int(none))}},
		{what: "a halt with endless text", record: &safety.Halt{Key: strings.Repeat("k", 4096)}},
		{what: "a resume of no halt", record: &safety.Resume{Halt: uint64(len(h.state.Halts()) + 1)}},
	}
	if known := c.At(c.Known()); !c.Forced() {
		falling := []safety.Header{{Hash: unknown.Hash, Time: known.Time + 1}, {Time: known.Time}}
		records = append(records,
			observation{what: "a head on an unknown base", record: &safety.Head{Chain: index, Revision: c.Revision(), Base: unknown}},
			observation{what: "a timestamp that falls", record: &safety.Head{Chain: index, Revision: c.Revision(), Base: known.Block, Headers: falling}})
	}
	if b := h.model.chains[chain].top; h.model.readable(b) && top.Time != 0 && !c.Stale() {
		records = append(records, invalidRecordsAbout(b, none)...)
	}
	return records
}

// invalidRecordsAbout returns invalid digests and refutations of a block that awaits one.
func invalidRecordsAbout(b *block, none uint32) []observation {
	index, unknown := uint32(b.chain), api.Block{Number: b.number, Hash: common.Hash{0xff}}
	digest := func(what string, spoil func(*safety.Digest)) observation {
		d := &safety.Digest{Chain: index, Block: b.ref(), Parent: b.parent.ref().Hash, Time: b.time}
		spoil(d)
		return observation{what: what, record: d}
	}
	return []observation{
		digest("another parent", func(d *safety.Digest) { d.Parent = unknown.Hash }),
		digest("another timestamp", func(d *safety.Digest) { d.Time++ }),
		digest("a link to no chain", func(d *safety.Digest) { d.Links = []safety.Link{{Chain: none}} }),
		digest("a link to an unknown block", func(d *safety.Digest) { d.Links = []safety.Link{{Chain: index, Block: unknown}} }),
		digest("an edge with no link", func(d *safety.Digest) { d.Edges = []safety.Edge{{Source: index}} }),
		digest("an edge above its link", func(d *safety.Digest) {
			d.Links, d.Edges = []safety.Link{{Chain: index, Block: b.ref()}}, []safety.Edge{{Source: index, SourceBlock: b.number + 1}}
		}),
		digest("a wait for no chain", func(d *safety.Digest) { d.Waits = []safety.Wait{{Chain: none}} }),
		{what: "a refutation against no chain", record: &safety.Refutation{Chain: index, Block: b.ref(), Source: idOf(int(none)), Lost: unknown}},
	}
}

func TestAnInvalidRecordIsRefusedAndChangesNothing(t *testing.T) {
	s := newScript(t, 2)
	s.run("block A1", "block B1 A1.0", "block A2", "see A1 B1", "post A1", "head A2")
	state, checkpoint := s.state, s.state.Checkpoint()
	for _, o := range invalidRecords(s.harness, 0) {
		if next, err := state.Apply(o.record); !errors.Is(err, safety.ErrInvalidRecord) || next != state {
			t.Errorf("%s: got %v", o.what, err)
		}
		if !bytes.Equal(state.Checkpoint(), checkpoint) {
			t.Fatalf("%s changed the state", o.what)
		}
	}
	if _, err := new(safety.State).Apply(&safety.Head{}); !errors.Is(err, safety.ErrInvalidRecord) {
		t.Errorf("a head before the network: got %v", err)
	}
}

// A message from a chain not configured is wrong only until that chain is added.
func TestRefutationOfUnknownChainGoesStale(t *testing.T) {
	s := newScript(t, 1)
	s.run("head A1")
	refutation := &safety.Refutation{Block: s.block("A1").ref(), Source: idOf(1), Reason: api.ReasonUnknownChain}
	if next, err := s.state.Apply(refutation); err != nil || next.Chain(0).IsLive(refutation.Block) {
		t.Errorf("before the chain is added: %v", err)
	}
	s.run("add-chain B0")
	if _, err := s.state.Apply(refutation); !errors.Is(err, safety.ErrStale) {
		t.Errorf("after the chain is added: %v", err)
	}
}
