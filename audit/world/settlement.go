package world

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// HoldFinality keeps settlement from finalizing, or not.
func (w *World) HoldFinality(on bool) { w.change(func() { w.unfinalizing = on }) }

// Settle builds a settlement block out of turn.
func (w *World) Settle() { w.change(w.settle) }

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
		s.head = w.seal(child(&s.head.Block, w.time))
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
	w.change(func() {
		published := w.truth.Now().Published[id].At(w.truth.Now().Settled[id].Number + 1)
		if rivals := w.postRivals(id, index); index == 0 && published != nil {
			w.contest = record.Contest{Published: published.Hash, Rivals: [2]common.Hash(rivals)}
		}
	})
}

// SettleUnserved posts two blocks that no node has, in place of those that the chain published. It gives the first.
func (w *World) SettleUnserved(id record.ChainID) (first common.Hash) {
	w.change(func() {
		settled := &w.truth.Now().Settled[id].Block
		hashes := w.unserved(settled, 2)
		w.settleWith(func(d *draft) { d.post(settled, hashes) })
		first = hashes[0]
	})
	return first
}

// unserved makes a branch of blocks that have no header, so any hash will do.
func (w *World) unserved(parent *record.Block, blocks int) (hashes []common.Hash) {
	for range blocks {
		d := child(parent, parent.Time+1)
		w.emit(d)
		d.Hash, d.Unserved = d.Logs[0].Payload, true
		w.blocks[d.Hash], w.built = d, append(w.built, d)
		hashes, parent = append(hashes, d.Hash), &d.Block
	}
	return hashes
}

// SettleUpTo posts a branch at once, from its chain's settled head. The chain may have left it.
func (w *World) SettleUpTo(tip common.Hash) {
	w.change(func() {
		settled, hashes := w.unposted(w.truth.Blocks[tip])
		w.settleWith(func(d *draft) { d.post(settled, hashes) })
	})
}

// SettleOffByOne posts a chain's blocks without the first, so that each is in its parent's place. Such a batch ends before it begins.
func (w *World) SettleOffByOne(id record.ChainID) {
	w.change(func() {
		settled, hashes := w.unposted(w.truth.Now().Published[id])
		w.settleWith(func(d *draft) {
			d.post(settled, hashes[1:])
			d.Batches = nil
		})
	})
}

func (w *World) unposted(tip *truth.Block) (settled *record.Block, hashes []common.Hash) {
	settled = &w.truth.Now().Settled[tip.Chain].Block
	for _, b := range tip.Above(settled.Number) {
		hashes = append(hashes, b.Hash)
	}
	return settled, hashes
}

func (w *World) postRivals(id record.ChainID, forged int) []common.Hash {
	settled := &w.truth.Now().Settled[id].Block
	tip, hashes := settled, []common.Hash(nil)
	for i := range 2 {
		d := w.plain(tip, min(tip.Time+1, w.time))
		if i == forged {
			m := w.truth.Now().Level[record.Finalized][Source].At(0).Message(0)
			Forgeries[0](&m)
			d.consume(m, common.Hash{})
		}
		tip = &w.seal(d).Block
		hashes = append(hashes, tip.Hash)
		w.decoy(d)
	}
	w.settleWith(func(d *draft) { d.post(settled, hashes) })
	return hashes
}

func (w *World) settleWith(fill func(*draft)) {
	s := w.chains[record.Settlement]
	d := child(&s.head.Block, w.time)
	fill(d)
	s.head = w.seal(d)
}

// SettleJunk posts, for a chain, batches that are empty, cut short or lead nowhere, and one for an unknown chain. Those
// count for nothing. It then posts thousands of blocks that do not exist, so reorganize that away before it is final.
func (w *World) SettleJunk(id record.ChainID) {
	w.change(func() {
		settled := &w.truth.Now().Settled[id].Block
		junk := w.unserved(settled, 20_000)
		w.settleWith(func(d *draft) {
			d.post(settled, nil)
			d.add(Inbox, []common.Hash{batchTopic, word(uint64(id))}, []byte{1, 2, 3})
			d.post(&record.Block{Chain: id, Number: math.MaxUint64 - 1, Hash: junk[0]}, junk[:3])
			d.post(&record.Block{Chain: 999}, junk[:3])
			d.Batches = nil
			d.post(settled, junk)
		})
	})
}
