package safety_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// TestDerivedChainsAgreeWithTheirModel holds random histories of derived chains against the rules, followed naively.
// No level is ever too high. Once all is safe and read, just the blocks that are sound on the present branches are
// final, whatever fell on the way.
func TestDerivedChainsAgreeWithTheirModel(t *testing.T) {
	t.Parallel()
	mustOccur := []string{
		"fallen block finalized", "ring came back", "failed afresh", "posted block rolled back", "credit dropped",
		"safe block stays invalid", "late record refused",
	}
	checkHistories(t, *histories/2, mustOccur, func(t *rapid.T, counts map[string]int) {
		h := newDerivedHistory(t, counts)
		actions := []func(){
			h.grow, h.grow, h.grow, h.ring, h.replace, h.replace, h.goBack,
			h.digestAll, h.digestAll, h.credit, h.credit,
			h.keep, h.keep, h.reorganize, h.finalize, h.void, h.release, h.restart,
		}
		for range 10 + pick(t, 60) {
			actions[pick(t, uint64(len(actions)))]()
		}
		h.converge()
	})
}

type derivedHistory struct {
	*harness
	t                     *rapid.T
	counts                map[string]int
	settlement, finalized *block
	held                  []safety.Record
	// credits has the settlement blocks that each block has been credited to, and stillSafe those that may be final.
	credits                 map[*block][]*block
	stillSafe, voided, fell map[*block]bool
}

const derivedChains = 3

func newDerivedHistory(t *rapid.T, counts map[string]int) *derivedHistory {
	h := &derivedHistory{
		harness: &harness{world: world{byName: map[string]*block{}}, t: t, state: new(safety.State)},
		t:       t, counts: counts, credits: map[*block][]*block{},
		stillSafe: map[*block]bool{}, voided: map[*block]bool{}, fell: map[*block]bool{},
	}
	h.settlement = h.build(settlementChain, nil, 0)
	h.finalized = h.settlement
	network := &safety.Network{Settlement: h.settlement.spec()}
	for i := range derivedChains {
		spec := h.build(i, nil, 0).spec()
		spec.Derived = true
		network.Chains = append(network.Chains, spec)
	}
	h.deliver(network)
	return h
}

func (h *derivedHistory) oneIn(n uint64) bool { return pick(h.t, n) == n-1 }

func (h *derivedHistory) anyChain() int { return int(pick(h.t, derivedChains)) }

func (h *derivedHistory) below(b *block, depth uint64) *block {
	return b.ancestor(b.number - min(b.number, pick(h.t, depth)))
}

func (h *derivedHistory) named(b api.Block) *block { return h.byName[nameOf(b.Hash)] }

func (h *derivedHistory) head(chain int, level api.Level) *block {
	c := h.state.Chain(chain)
	return h.named(c.At(c.Height(level)).Block)
}

func (h *derivedHistory) top(chain int) *block {
	c := h.state.Chain(chain)
	return h.named(c.At(c.Top()).Block)
}

func (h *derivedHistory) count(kind string, happened bool) {
	if happened {
		h.counts[kind]++
	}
}

// sourceOf returns the block of the present branch that has a message's log, or nil.
func (h *derivedHistory) sourceOf(msg *consumed) *block {
	source := h.top(msg.from.chain).ancestor(msg.from.number)
	if msg.forged || source.original != msg.from.original {
		return nil
	}
	return source
}

// restsOnly reports whether a block, and all that it rests on, is sound on the present branches and passes a test.
func (h *derivedHistory) restsOnly(b *block, passes func(*block) bool) bool {
	seen := map[*block]bool{}
	for todo := []*block{b}; len(todo) > 0; todo = todo[1:] {
		switch b := todo[0]; {
		case b != nil && (b.parent == nil || seen[b]):
		case b == nil || h.voided[b] || !passes(b):
			return false
		default:
			seen[b], todo = true, append(todo, b.parent)
			for _, msg := range b.logs[1:] {
				todo = append(todo, h.sourceOf(msg))
			}
		}
	}
	return true
}

func (h *derivedHistory) mayHave(level api.Level) func(*block) bool {
	return func(b *block) bool {
		switch level {
		case api.CrossSafe:
			return slices.ContainsFunc(h.credits[b], h.settlement.extends)
		case api.Finalized:
			return slices.ContainsFunc(h.credits[b], h.finalized.extends) && h.stillSafe[b]
		default:
			return true
		}
	}
}

// deliver applies a record, and holds every level to the model.
func (h *derivedHistory) deliver(record safety.Record) (applied bool) {
	before := h.state
	if err := h.apply(record); errors.Is(err, safety.ErrInvalidRecord) {
		h.t.Fatalf("%T %+v: %v", record, record, err)
	} else if err != nil {
		return false
	}
	h.note(record, before)
	for i := range derivedChains {
		for _, level := range api.Levels[1:] {
			if head := h.head(i, level); !h.restsOnly(head, h.mayHave(level)) {
				h.t.Fatalf("after %T %+v, %v is %v", record, record, head, level)
			}
		}
		for b := h.top(i); b != h.head(i, api.LocalUnsafe); b = b.parent {
			h.fell[b] = true
		}
	}
	return true
}

func (h *derivedHistory) note(record safety.Record, before *safety.State) {
	switch r := record.(type) {
	case *safety.Safe:
		for _, b := range h.named(r.Block).path() {
			h.credits[b] = append(h.credits[b], h.named(r.In))
		}
	case *safety.StillSafe:
		for _, b := range h.named(r.Block).path() {
			h.stillSafe[b] = true
		}
	case *safety.Void:
		h.voided[h.named(api.Block{Hash: r.Hash})] = true
	case *safety.Unpost:
		h.count("posted block rolled back", r.First.Number <= before.Chain(int(r.Chain)).Posted())
	case *safety.Refutation:
		h.count("failed afresh", r.Afresh > 0)
	case *safety.Settlement:
		h.count("credit dropped", h.state.Chain(0).Posted() < before.Chain(0).Posted())
	case *safety.Afresh:
		other := (int(r.Chain) + 1) % derivedChains
		h.count("ring came back", h.state.Chain(other).Newest() != before.Chain(other).Newest())
	}
}

// send delivers a record, and may keep a copy to deliver late.
func (h *derivedHistory) send(record safety.Record) bool {
	if h.oneIn(4) {
		h.held = append(h.held, record)
	}
	return h.deliver(record)
}

func (h *derivedHistory) release() {
	for _, record := range h.held {
		h.count("late record refused", !h.deliver(record))
	}
	h.held = nil
}

// show has a chain go over to a branch, unless that would leave a final block. Its nodes may call all of it safe.
func (h *derivedHistory) show(tip *block, safe bool) {
	i, base := tip.chain, fork(tip, h.top(tip.chain))
	if base == tip || !base.extends(h.head(i, api.Finalized)) {
		return
	}
	if first := h.head(i, api.LocalUnsafe).ancestor(base.number + 1); first.number > base.number {
		fall := safety.Fall{
			Chain: uint32(i), Settlement: h.state.Basis(i).Settlement, First: first.ref(), Newest: h.state.Newest(),
		}
		h.same("whether a rival rolls a block back", h.send(&safety.Unpost{Fall: fall}), true)
	}
	head := &safety.Head{Chain: uint32(i), Revision: h.state.Chain(i).Revision(), Base: base.ref()}
	for _, b := range tip.path()[base.number+1:] {
		head.Headers = append(head.Headers, safety.Header{Hash: b.ref().Hash, Time: b.time})
	}
	if safe {
		head.Safe = tip.number
	}
	if h.send(head); safe {
		h.same("the top, once its nodes call it safe", h.top(i).name, tip.name)
	}
}

// child builds a block with a plain log, which is all that others consume.
func (h *derivedHistory) child(parent *block) *block {
	b := h.build(parent.chain, parent, parent.number+1)
	b.logs = []*consumed{nil}
	return b
}

func (h *derivedHistory) grow() {
	b := h.child(h.top(h.anyChain()))
	if from := h.top(h.anyChain()).ancestor(b.number); from.parent != nil {
		b.logs = append(b.logs, &consumed{from: from, forged: h.oneIn(20)})
	}
	h.show(b, false)
}

func (h *derivedHistory) ring() {
	one := h.anyChain()
	other := (one + 1) % derivedChains
	for h.top(one).number != h.top(other).number {
		h.show(h.child(slices.MinFunc([]*block{h.top(one), h.top(other)}, byNumber)), false)
	}
	a, b := h.child(h.top(one)), h.child(h.top(other))
	a.logs, b.logs = append(a.logs, &consumed{from: b}), append(b.logs, &consumed{from: a})
	h.show(a, false)
	h.show(b, false)
}

func byNumber(a, b *block) int { return int(a.number) - int(b.number) }

// replace has a chain build rivals of its newest blocks, often with the same logs.
func (h *derivedHistory) replace() {
	old := h.top(h.anyChain())
	tip := h.below(old, 4)
	for tip.number < old.number {
		if tip = h.child(tip); !h.oneIn(3) {
			tip.original = old.ancestor(tip.number).original
		}
	}
	h.show(tip, false)
}

// goBack has the batch land of a branch that its chain had left.
func (h *derivedHistory) goBack() {
	if b := h.blocks[pick(h.t, uint64(len(h.blocks)))]; b.chain != settlementChain {
		h.show(b, true)
	}
}

func (h *derivedHistory) digestAll() {
	for i := range derivedChains {
		for _, b := range h.head(i, api.LocalUnsafe).path()[h.state.Chain(i).Matched()+1:] {
			h.send(h.judge(b))
		}
	}
}

// judge compares a block's message with its source, as a validator does.
func (h *derivedHistory) judge(b *block) safety.Record {
	digest := &safety.Digest{Chain: uint32(b.chain), Block: b.ref(), Parent: b.parent.ref().Hash, Time: b.time}
	for _, msg := range b.logs[1:] {
		i := msg.from.chain
		c, source := h.state.Chain(i), h.sourceOf(msg)
		refutation := &safety.Refutation{
			Chain: uint32(b.chain), Block: b.ref(), Log: 1, Source: idOf(i), Basis: new(h.state.Basis(i)),
			Afresh: h.state.Chain(b.chain).Afresh(b.ref()),
		}
		switch {
		case c.Top() < msg.from.number:
			digest.Waits = []safety.Wait{{Chain: uint32(i), Number: msg.from.number}}
		case source == nil:
			if refutation.Against = h.top(i).ancestor(msg.from.number).ref(); !msg.forged && c.IsGone(msg.from.ref()) {
				refutation.Lost = msg.from.ref()
			}
			return refutation
		case source.number > c.Height(api.LocalUnsafe):
			refutation.Lost = source.ref()
			return refutation
		case source.number > c.Height(api.Finalized):
			digest.Links = linksTo(source)
		}
	}
	return digest
}

func (h *derivedHistory) moveSettlement(base *block) {
	record := &safety.Settlement{Revision: h.state.Basis(0).Settlement, Base: base.ref(), Finalized: h.finalized.ref()}
	if base != h.settlement {
		record.Replaces = h.settlement.ref()
	}
	h.settlement = h.build(settlementChain, base, 0)
	record.Blocks = []safety.SettlementBlock{{Hash: h.settlement.ref().Hash}}
	h.deliver(record)
}

func (h *derivedHistory) reorganize() {
	if base := h.below(h.settlement, 3); base.extends(h.finalized) {
		h.moveSettlement(base)
	}
}

func (h *derivedHistory) credit() { h.creditUpTo(h.below(h.top(h.anyChain()), 2)) }

func (h *derivedHistory) creditUpTo(b *block) {
	h.moveSettlement(h.settlement)
	revision := h.state.Basis(0).Settlement
	h.send(&safety.Safe{Chain: uint32(b.chain), Settlement: revision, Block: b.ref(), In: h.settlement.ref()})
}

// keep has some chains stay on their invalid blocks, and call those safe.
func (h *derivedHistory) keep() {
	for i := range derivedChains {
		if h.oneIn(2) {
			h.keepOn(i)
		}
	}
}

func (h *derivedHistory) keepOn(i int) {
	first := h.top(i).ancestor(h.head(i, api.LocalUnsafe).number + 1)
	h.send(&safety.Afresh{Chain: uint32(i), Revision: h.state.Chain(i).Revision(), Block: first.ref()})
}

func (h *derivedHistory) finalize() {
	h.finalized = h.settlement
	h.moveSettlement(h.settlement)
	h.sayStillSafe(h.anyChain())
}

func (h *derivedHistory) sayStillSafe(i int) {
	c := h.state.Chain(i)
	h.send(&safety.StillSafe{Chain: uint32(i), Block: c.At(c.PostedBy(h.finalized.number)).Block})
}

func (h *derivedHistory) void() {
	if b := h.below(h.top(h.anyChain()), 3); h.oneIn(3) {
		h.send(&safety.Void{ChainID: idOf(b.chain), Hash: b.ref().Hash})
	}
}

// converge makes every block safe, and judges until nothing changes.
func (h *derivedHistory) converge() {
	for rounds, before := 0, (*safety.State)(nil); before != h.state; rounds++ {
		if before = h.state; rounds > len(h.blocks) {
			h.t.Fatalf("blocks are judged afresh without end: %q", describeChains(h.state))
		}
		for i := range derivedChains {
			h.keepOn(i)
		}
		h.digestAll()
	}
	for i := range derivedChains {
		h.creditUpTo(h.top(i))
	}
	h.finalize()
	for i := range derivedChains {
		h.sayStillSafe(i)
	}
	for i := range derivedChains {
		sound := h.top(i)
		for !h.restsOnly(sound, h.mayHave(api.CrossUnsafe)) {
			sound = sound.parent
		}
		h.same("the finalized head", h.head(i, api.Finalized).name, sound.name)
		h.count("fallen block finalized", slices.ContainsFunc(sound.path(), func(b *block) bool { return h.fell[b] }))
		h.count("safe block stays invalid", h.head(i, api.LocalUnsafe) != h.top(i))
	}
	h.restart()
}

// The chain's nodes bear out its branch after the restore, and die before they have said how far it is safe.
func TestAnAbandonInvalidatesNoWaiterOfARestoredDerivedChainThatIsBelowItsGoal(t *testing.T) {
	h := &harness{world: world{byName: map[string]*block{}}, t: t, state: new(safety.State)}
	settlement, source, other := h.build(settlementChain, nil, 0), h.build(0, nil, 0), h.build(1, nil, 0)
	network := &safety.Network{Settlement: settlement.spec(), Chains: []safety.ChainSpec{source.spec(), other.spec()}}
	network.Chains[0].Derived = true
	s := mustApply(t, h.state, network, &safety.Restored{NoticeBase: 1000}, &safety.ConfirmChains{NoticeBase: 1000})
	s = mustApply(t, s, &safety.Settlement{Revision: s.Basis(0).Settlement, Base: settlement.ref(), Whole: true})
	consumer := h.build(1, other, 1).ref()
	s = mustApply(t, s,
		&safety.Head{Revision: s.Chain(0).Revision(), Base: source.ref()},
		&safety.Head{Chain: 1, Revision: s.Chain(1).Revision(), Base: other.ref(), Headers: []safety.Header{{Hash: consumer.Hash, Time: 1}}},
		&safety.Digest{Chain: 1, Block: consumer, Parent: other.ref().Hash, Time: 1, Waits: []safety.Wait{{Number: 1}}},
	)
	if s.Chain(0).Stale() {
		t.Fatal("the source is still stale, which would spare its waiter anyway")
	}
	s = mustApply(t, s, &safety.Abandon{Basis: s.Basis(0), Force: true, Retire: true})
	if !s.Chain(1).IsLive(consumer) {
		t.Error("the waiter has fallen, and the lost log may have finalized it")
	}
}
