package world

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
)

// Freeze stops all building and posting, or starts it again. Chains still obey.
func (w *World) Freeze(on bool) { w.change(func() { w.frozen = on }) }

// Ignore makes a chain deaf to notices, or not.
func (w *World) Ignore(id record.ChainID, on bool) { w.change(func() { w.chains[id].deaf = on }) }

// Withhold keeps a chain from posting, or not.
func (w *World) Withhold(id record.ChainID, on bool) {
	w.change(func() { w.chains[id].withholding = on })
}

// Shun keeps the other chains from consuming a chain's newer blocks, or not.
func (w *World) Shun(id record.ChainID, on bool) { w.change(func() { w.chains[id].shunned = on }) }

// Lie makes a chain's node serve receipts that do not match their root, or not.
func (w *World) Lie(id record.ChainID, on bool) { w.change(func() { w.chains[id].lying = on }) }

// Lag makes settlement's node show the heads of that many blocks ago, as one that is catching up does.
func (w *World) Lag(blocks uint64) { w.change(func() { w.chains[record.Settlement].lag = blocks }) }

// Regrowth is what follows a rollback.
type Regrowth int

// The kinds of regrowth.
const (
	Lower     Regrowth = iota // nothing, for a second
	Different                 // as many blocks at once, with other logs
	Identical                 // as many blocks at once, with the same logs
)

// RollBack undoes up to depth blocks that were never posted, and gives the head that the chain left.
// Only Source can regrow identically.
func (w *World) RollBack(id record.ChainID, depth int, then Regrowth) (left common.Hash) {
	w.change(func() {
		c := w.chains[id]
		old := w.truth.Blocks[c.head.Hash]
		base := old
		for ; depth > 0 && base.Number > 0 && base.Posted == record.Never; depth-- {
			base = base.Below()
		}
		left = old.Hash
		w.leave(c, w.blocks[base.Hash])
		if then == Lower {
			c.restUntil = w.time + 4
			return
		}
		for _, b := range old.Above(base.Number) {
			d := w.plain(&c.head.Block, b.Time)
			if then == Identical {
				d.Logs, d.logs = b.Logs, w.blocks[b.Hash].logs
			}
			c.head = w.seal(d)
		}
	})
	return left
}

// Return takes a chain back to a head that it had left.
func (w *World) Return(head common.Hash) {
	w.change(func() { w.leave(w.chains[w.blocks[head].Chain], w.blocks[head]) })
}

// Extend has a chain build one block that consumes nothing, even while the world is frozen.
func (w *World) Extend(id record.ChainID) {
	w.change(func() {
		w.time++
		w.chains[id].head = w.seal(w.plain(&w.chains[id].head.Block, w.time))
	})
}

// Forgeries are the ways to spoil a message.
var Forgeries = []func(*record.Message){
	func(m *record.Message) { m.Payload[31] ^= 1 },
	func(m *record.Message) { m.Origin[0] ^= 1 },
	func(m *record.Message) { m.Index += 1000 },
	func(m *record.Message) { m.Time-- },
	func(m *record.Message) { m.Number += 1 << 40 },
	func(m *record.Message) { m.Chain = 999 },
}

// Forge has a chain consume a log that never existed.
func (w *World) Forge(id record.ChainID, spoil func(*record.Message)) {
	w.change(func() {
		m := w.chains[Source].head.Message(0)
		spoil(&m)
		w.consumeNow(id, m, common.Hash{})
	})
}

// ConsumeLate has a chain consume from a block that was rolled back.
func (w *World) ConsumeLate(id record.ChainID, source common.Hash) {
	w.change(func() { w.consumeNow(id, w.blocks[source].Message(0), source) })
}

func (w *World) consumeNow(id record.ChainID, m record.Message, from common.Hash) {
	w.time++
	c := w.chains[id]
	d := w.plain(&c.head.Block, w.time)
	d.consume(m, from)
	c.head = w.seal(d)
}

// Ring has each chain consume, at one timestamp, a log of the next. In a
// circular ring each consumes before it emits. A ring of one consumes from itself.
func (w *World) Ring(circular bool, ids ...record.ChainID) {
	w.change(func() {
		for _, d := range w.ring(circular, ids) {
			w.chains[d.Chain].head = d
		}
	})
}

// LateRing makes a sound ring of two, whose second block is published only by the function returned.
func (w *World) LateRing(early, late record.ChainID) (arrive func()) {
	var ring []*draft
	w.change(func() {
		ring = w.ring(false, []record.ChainID{early, late})
		w.chains[early].head = ring[0]
		w.chains[late].restUntil = ^uint64(0)
	})
	return func() { w.change(func() { w.chains[late].head, w.chains[late].restUntil = ring[1], 0 }) }
}

func (w *World) ring(circular bool, ids []record.ChainID) []*draft {
	w.time++
	emitted, consuming := 0, 1
	if circular {
		emitted, consuming = 1, 0
	}
	ring := make([]*draft, len(ids))
	for i, id := range ids {
		ring[i] = child(&w.chains[id].head.Block, w.time)
		w.emit(ring[i])
	}
	for i, d := range ring {
		m := ring[(i+1)%len(ring)].Message(0)
		m.Index = uint64(emitted)
		d.consume(m, common.Hash{})
	}
	for _, d := range ring {
		d.logs[0], d.logs[1] = d.logs[emitted], d.logs[consuming]
		d.Logs[0], d.Logs[1] = d.Logs[emitted], d.Logs[consuming]
		w.seal(d)
	}
	for i, d := range ring {
		d.Logs[consuming].From = ring[(i+1)%len(ring)].Hash
	}
	return ring
}

// Tangle has chains consume each other's logs of one timestamp at random, which may or may not be circular.
func (w *World) Tangle(ids ...record.ChainID) {
	const logs = 4
	w.change(func() {
		w.time++
		var plain, tangle []*draft
		for _, id := range ids {
			p := child(&w.chains[id].head.Block, w.time)
			for range logs {
				w.emit(p)
			}
			plain, tangle = append(plain, p), append(tangle, child(&w.chains[id].head.Block, w.time))
		}
		// Odd logs stay plain, and only those are consumed. An even log may become a consumer.
		for i, d := range tangle {
			for k := range logs {
				if k%2 == 0 && w.random.IntN(3) > 0 {
					d.consume(plain[w.random.IntN(len(ids))].Message(1+2*w.random.IntN(logs/2)), common.Hash{})
				} else {
					d.logs, d.Logs = append(d.logs, plain[i].logs[k]), append(d.Logs, plain[i].Logs[k])
				}
			}
			w.chains[d.Chain].head = w.seal(d)
		}
		for _, d := range tangle {
			for k, log := range d.Logs {
				if log.Consumes != nil {
					d.Logs[k].From = w.chains[log.Consumes.Chain].head.Hash
				}
			}
		}
	})
}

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
		s, v := w.chains[record.Settlement], w.truth.Now()
		settled := &v.Settled[id].Block
		first := w.seal(w.plain(settled, settled.Time+1))
		second := w.seal(w.plain(&first.Block, settled.Time+2))
		w.time = max(w.time, second.Time)
		d := child(&s.head.Block, s.head.Time+1)
		d.post(settled, []common.Hash{first.Hash, second.Hash})
		s.head = w.seal(d)
	})
}
