package world

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
)

// Freeze stops all building and posting, or starts it again. Chains still obey.
func (w *World) Freeze(on bool) { w.change(func() { w.frozen, w.frozenAt = on, w.ticks }) }

// Ignore makes a chain deaf to notices, or not.
func (w *World) Ignore(id record.ChainID, on bool) { w.change(func() { w.chains[id].deaf = on }) }

// Withhold keeps a chain from posting, or not.
func (w *World) Withhold(id record.ChainID, on bool) {
	w.change(func() { w.chains[id].withholding = on })
}

// Shun keeps the other chains from consuming a chain's newer blocks, or not.
func (w *World) Shun(id record.ChainID, on bool) { w.change(func() { w.chains[id].shunned = on }) }

// Rest keeps a chain from building, or not.
func (w *World) Rest(id record.ChainID, on bool) {
	w.change(func() {
		if w.chains[id].restUntil = 0; on {
			w.chains[id].restUntil = forever
		}
	})
}

const forever = ^uint64(0)

// Detour has a chain rewind as the OP Stack does, by way of a made-up sibling of the block to build on, or not.
func (w *World) Detour(id record.ChainID, on bool) { w.change(func() { w.chains[id].detouring = on }) }

// Abandon has a chain's unposted blocks count as rolled back, or no longer.
func (w *World) Abandon(id record.ChainID, on bool) { w.change(func() { w.chains[id].abandoned = on }) }

// Void makes a block invalid.
func (w *World) Void(hash common.Hash) { w.change(func() { w.voided = hash }) }

// Regrowth is what follows a rollback.
type Regrowth int

// The kinds of regrowth.
const (
	Lower     Regrowth = iota // nothing, for a second
	Different                 // as many blocks at once, with other logs
	Identical                 // as many blocks at once, with the same logs
)

// RollBack undoes up to depth blocks that are not posted, and gives the head that the chain left.
// Only Source can regrow identically.
func (w *World) RollBack(id record.ChainID, depth int, then Regrowth) (left common.Hash) {
	w.change(func() {
		c := w.chains[id]
		old := w.truth.Blocks[c.head.Hash]
		base := old
		for ; depth > 0 && base.Number > 0 && !w.truth.Now().Posted(base); depth-- {
			base = base.Below()
		}
		left = old.Hash
		w.leave(c, w.blocks[base.Hash])
		if then == Lower {
			w.detour(c)
			c.restUntil = max(c.restUntil, w.ticks+4)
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

// LeavePosted has a chain build a rival of its settled head, and as many blocks on it as it had.
func (w *World) LeavePosted(id record.ChainID) {
	w.change(func() {
		c, v := w.chains[id], w.truth.Now()
		base := v.Settled[id].Below()
		w.leave(c, w.blocks[base.Hash])
		for _, b := range v.Published[id].Above(base.Number) {
			c.head = w.seal(w.plain(&c.head.Block, b.Time))
		}
	})
}

// Return takes a chain back to a head that it had left, and gives the one that it leaves now.
func (w *World) Return(head common.Hash) (left common.Hash) {
	w.change(func() {
		c := w.chains[w.blocks[head].Chain]
		left = c.head.Hash
		w.leave(c, w.blocks[head])
	})
	return left
}

// Extend has a chain build one block that consumes nothing, even while it rests or the world is frozen.
func (w *World) Extend(id record.ChainID) { w.change(func() { w.extend(id) }) }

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

// ForgeFrom has a chain consume a log that a given block does not have.
func (w *World) ForgeFrom(id record.ChainID, source common.Hash) {
	w.change(func() {
		m := w.blocks[source].Message(0)
		Forgeries[0](&m)
		w.consumeNow(id, m, common.Hash{})
	})
}

// ConsumeLate has a chain consume from a block that was rolled back.
func (w *World) ConsumeLate(id record.ChainID, source common.Hash) {
	w.change(func() { w.consumeNow(id, w.blocks[source].Message(0), source) })
}

func (w *World) consumeNow(id record.ChainID, m record.Message, from common.Hash) {
	c := w.chains[id]
	d := w.plain(&c.head.Block, w.time)
	d.consume(m, from)
	c.head = w.seal(d)
}

// Flap takes a chain back and forth between two branches of its newest block, and then has it go on.
func (w *World) Flap(id record.ChainID, times int, every time.Duration) {
	w.Rest(id, true)
	defer w.Rest(id, false)
	left := w.RollBack(id, 1, Different)
	for range times {
		time.Sleep(every)
		left = w.Return(left)
	}
}

// Burst has a chain publish that many blocks at once, each consuming a log of its parent.
// Their timestamps run ahead of the clock, so the chain must rest until they are rolled back.
func (w *World) Burst(id record.ChainID, blocks int) {
	w.change(func() {
		c := w.chains[id]
		for range blocks {
			d := w.plain(&c.head.Block, c.head.Time+1)
			d.consume(c.head.Message(0), c.head.Hash)
			c.head = w.seal(d)
		}
	})
}

// Misdate has a chain publish a block whose timestamp is in milliseconds. The chain must rest until that is rolled back.
func (w *World) Misdate(id record.ChainID) {
	w.change(func() { w.chains[id].head = w.seal(w.plain(&w.chains[id].head.Block, 1000*w.time)) })
}

// Bloat has a chain publish a block with more logs than the validators take.
func (w *World) Bloat(id record.ChainID) {
	w.change(func() {
		d := child(&w.chains[id].head.Block, w.time)
		for range record.MaxBlockLogs + 1 {
			w.emit(d)
		}
		w.chains[id].head = w.seal(d)
	})
}
