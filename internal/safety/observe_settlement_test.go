package safety_test

import (
	"fmt"

	"github.com/meridian-network/belay/internal/safety"
)

// observeSettlement reports settlement's heads, which must not contradict its finality.
func (h *harness) observeSettlement(head, finalized *block) observation {
	return h.observePartOfSettlement(head, head.number, finalized, 0)
}

// observePartOfSettlement reports a branch up to a number, without the batches of the chains with a bit in omitted.
func (h *harness) observePartOfSettlement(tip *block, through uint64, finalized *block, omitted uint64) observation {
	m, upsets, base := h.model, h.model.upsets, fork(tip, h.model.settlement)
	head := tip.ancestor(max(through, base.number))
	var replaces *block
	if base != tip && base != m.settlement {
		replaces = m.settlement
	}
	record := &safety.Settlement{
		Revision: h.state.Basis(0).Settlement, Base: base.ref(), Replaces: replaces.ref(), Finalized: finalized.ref(),
		Whole: head == tip && !m.settlement.extends(tip) || m.settlement == tip,
	}
	for _, b := range head.path()[base.number+1:] {
		record.Blocks = append(record.Blocks, settlementBlock(b, len(m.chains), omitted))
	}
	return observation{
		what:   fmt.Sprintf("settlement %s%v, replaces %v, finalized %s, omitted %b", head, head.batches, replaces != nil, finalized, omitted),
		record: record,
		stale: func() bool {
			leaves := !head.extends(m.settlement) && !m.settlement.extends(head)
			return upsets != m.upsets || base.number < m.finalized.number || replaces != m.settlement && (replaces != nil || leaves)
		},
		event: func() {
			if replaces != nil {
				m.seeReorganization(base)
			}
			m.seeSettlement(head, finalized, omitted)
			m.stale = m.stale && !record.Whole
		},
	}
}

func settlementBlock(b *block, chains int, omitted uint64) safety.SettlementBlock {
	posted := safety.SettlementBlock{Hash: b.ref().Hash}
	for _, batch := range batchesOf(b, 0, chains) {
		if omitted&(1<<batch.Chain) == 0 {
			posted.Batches = append(posted.Batches, batch)
		} else {
			posted.Omitted = append(posted.Omitted, batch.Chain)
		}
	}
	return posted
}

// observeMisplaced says that a posted block's header does not fit its place.
func (h *harness) observeMisplaced(b *block) observation {
	m := h.model
	return observation{
		what:   "misplaced " + b.name,
		record: &safety.Misplaced{Chain: uint32(b.chain), Block: b.ref(), Parent: b.parent.ref().Hash},
		stale: func() bool {
			_, isRival := m.secondRival(b)
			return !m.live(b) && m.chains[b.chain].conflict != b && !isRival || m.live(b) && m.of(b).read
		},
		event: func() { m.seeMisplaced(b) },
	}
}

// firstUnread returns the first settlement block whose batches of a chain are missing, or nil.
func (h *harness) firstUnread(chain int) *block {
	for _, in := range h.model.settlement.path() {
		if h.model.of(in).unread&(1<<chain) != 0 {
			return in
		}
	}
	return nil
}

// observePosting brings the next batch that is missing of a chain.
func (h *harness) observePosting(chain int) observation {
	m, in, read := h.model, h.firstUnread(chain), h.model.chains[chain].read
	batches := batchesOf(in, chain, chain+1)
	return observation{
		what:   fmt.Sprintf("posting %v in %v", in.batchesOf(chain)[read], in),
		record: &safety.Postings{Chain: uint32(chain), In: in.ref(), Skipped: uint64(read), Batches: batches[read : read+1], More: read+1 < len(batches)},
		stale:  func() bool { return h.firstUnread(chain) != in || m.chains[chain].read != read },
		event:  func() { m.seePosting(chain, in) },
	}
}

// batchesOf returns a settlement block's batches of the chains from first up to limit.
func batchesOf(in *block, first, limit int) (batches []safety.Batch) {
	for _, blocks := range in.batches {
		batch := safety.Batch{Chain: uint32(blocks[0].chain), First: blocks[0].number, Parent: blocks[0].parent.ref().Hash}
		for _, b := range blocks {
			batch.Hashes = append(batch.Hashes, b.ref().Hash)
		}
		if first <= blocks[0].chain && blocks[0].chain < limit {
			batches = append(batches, batch)
		}
	}
	return batches
}

// observeNewChain adds the next chain, with what it has posted so far.
func (h *harness) observeNewChain(anchor *block) observation {
	m := h.model
	record := &safety.AddChain{ChainSpec: anchor.spec(), Through: m.settlement.ref()}
	for _, in := range m.settlement.path() {
		for _, batch := range batchesOf(in, anchor.chain, anchor.chain+1) {
			record.Posted = append(record.Posted, safety.Posting{Batch: batch, In: in.ref()})
		}
	}
	return observation{
		what: "add chain " + anchor.name, record: record,
		stale: func() bool { return m.of(anchor).seen || record.Through != m.settlement.ref() },
		event: func() {
			m.addChain(anchor)
			m.chains[anchor.chain].floorOpen = true
			m.upsets++
		},
	}
}
