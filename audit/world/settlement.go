package world

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
)

// HoldFinality keeps settlement from finalizing, or not.
func (w *World) HoldFinality(on bool) { w.change(func() { w.unfinalizing = on }) }

// AllUnfinalized is a depth that reaches down to settlement's finalized block.
const AllUnfinalized = math.MaxUint64

// Reorganize replaces settlement's last blocks with one more than there were, all empty.
// The chains then post their batches again.
func (w *World) Reorganize(depth uint64) { w.change(func() { w.reorganize(depth) }) }

func (w *World) reorganize(depth uint64) {
	s := w.chains[record.Settlement]
	old := w.truth.Blocks[s.head.Hash]
	s.head = w.blocks[old.At(old.Number-min(depth, old.Number-w.final.Number)).Hash]
	for s.head.Number <= old.Number {
		s.head = w.seal(child(&s.head.Block, s.head.Time+1))
	}
}

// SettleOthers posts two blocks other than those that the chain published.
// With a depth, settlement reorganizes first, so that they replace blocks that were cross-safe.
func (w *World) SettleOthers(id record.ChainID, depth uint64) {
	w.change(func() {
		if depth > 0 {
			w.reorganize(depth)
			w.commit(false)
		}
		w.postRivals(id, noForgery)
	})
}

const noForgery = -1

// SettleForgery posts two blocks other than those that the chain published. The one at that index, 0 or 1, has a forged message.
func (w *World) SettleForgery(id record.ChainID, index int) {
	w.change(func() { w.postRivals(id, index) })
}

func (w *World) postRivals(id record.ChainID, forged int) {
	settled := &w.truth.Now().Settled[id].Block
	tip, hashes := settled, []common.Hash(nil)
	for i := range 2 {
		d := w.plain(tip, tip.Time+1)
		if i == forged {
			m := w.truth.Now().Level[record.Finalized][Source].At(0).Message(0)
			Forgeries[0](&m)
			d.consume(m, common.Hash{})
		}
		tip = &w.seal(d).Block
		hashes = append(hashes, tip.Hash)
		w.decoy(d)
	}
	w.time = max(w.time, tip.Time)
	w.settleWith(func(d *draft) { d.post(settled, hashes) })
}

func (w *World) settleWith(fill func(*draft)) {
	s := w.chains[record.Settlement]
	d := child(&s.head.Block, s.head.Time+1)
	fill(d)
	s.head = w.seal(d)
}

// SettleJunk posts, for a chain, batches that are empty, cut short or lead nowhere, and one of thousands of blocks
// that do not exist. It posts for an unknown chain too. The truth knows nothing of them, so reorganize them away before they are final.
func (w *World) SettleJunk(id record.ChainID) {
	w.change(func() {
		junk := make([]common.Hash, 20_000)
		for i := range junk {
			junk[i] = word(w.random.Uint64())
		}
		settled := &w.truth.Now().Settled[id].Block
		w.settleWith(func(d *draft) {
			d.post(settled, nil)
			d.add(Inbox, []common.Hash{batchTopic, word(uint64(id))}, []byte{1, 2, 3})
			d.post(&record.Block{Chain: id, Number: math.MaxUint64 - 1, Hash: junk[0]}, junk[:3])
			d.post(&record.Block{Chain: 999}, junk[:3])
			d.post(settled, junk)
			d.Batches = nil
		})
	})
}
