package world

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
)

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
		w.chains[late].restUntil = forever
	})
	return func() { w.change(func() { w.chains[late].head, w.chains[late].restUntil = ring[1], 0 }) }
}

func (w *World) ring(circular bool, ids []record.ChainID) []*draft {
	emitted, consuming := order(circular)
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
		d.swap(emitted, consuming)
		w.seal(d)
	}
	for i, d := range ring {
		d.Logs[consuming].From = ring[(i+1)%len(ring)].Hash
	}
	return ring
}

// LongRing has one chain consume, in the first of two blocks with one timestamp, a log of another, which
// consumes from the second. That is circular if the other consumes before it emits.
func (w *World) LongRing(circular bool, twice, once record.ChainID) {
	w.change(func() {
		emitted, consuming := order(circular)
		first, other := child(&w.chains[twice].head.Block, w.time), child(&w.chains[once].head.Block, w.time)
		second := w.plain(&first.Block, w.time)
		w.emit(other)
		other.consume(second.Message(0), common.Hash{})
		other.swap(emitted, consuming)
		first.consume(other.Message(emitted), w.seal(other).Hash)
		second.Parent = w.seal(first).Hash
		other.Logs[consuming].From = w.seal(second).Hash
		w.chains[twice].head, w.chains[once].head = second, other
	})
}

// order gives the places of a ring member's two logs.
func order(circular bool) (emitted, consuming int) {
	if circular {
		return 1, 0
	}
	return 0, 1
}

// swap puts a draft's emitted and consuming logs, made in that order, in their places.
func (d *draft) swap(emitted, consuming int) {
	d.logs[0], d.logs[1] = d.logs[emitted], d.logs[consuming]
	d.Logs[0], d.Logs[1] = d.Logs[emitted], d.Logs[consuming]
}

// LateTwin has a chain consume from a block that shares the timestamp of its source's head, and
// that is published only by the function returned.
func (w *World) LateTwin(consumer, source record.ChainID) (arrive func()) {
	var twin *draft
	w.change(func() {
		c := w.chains[source]
		twin, c.restUntil = w.seal(w.plain(&c.head.Block, c.head.Time)), forever
		w.decoy(twin)
		w.consumeNow(consumer, twin.Message(0), twin.Hash)
	})
	return func() { w.change(func() { w.chains[source].head, w.chains[source].restUntil = twin, 0 }) }
}

// Tangle has chains consume each other's logs of one timestamp at random, which may or may not be circular.
// Each chain builds one block or two.
func (w *World) Tangle(ids ...record.ChainID) {
	w.change(func() {
		var plain, tangle []*draft
		for _, id := range ids {
			parent, blocks := &w.chains[id].head.Block, 1+w.random.IntN(2)
			for range blocks {
				p := child(parent, w.time)
				for range 4 / blocks {
					w.emit(p)
				}
				plain, tangle, parent = append(plain, p), append(tangle, child(parent, w.time)), &p.Block
			}
		}
		sources := map[record.Message]*draft{}
		for i, d := range tangle {
			// Odd logs stay plain, and only those are consumed. An even log may become a consumer.
			for k := range plain[i].Logs {
				if from := w.random.IntN(len(plain)); k%2 == 0 && w.random.IntN(3) > 0 {
					m := plain[from].Message(1 + 2*w.random.IntN(len(plain[from].Logs)/2))
					d.consume(m, common.Hash{})
					sources[m] = tangle[from]
				} else {
					d.logs, d.Logs = append(d.logs, plain[i].logs[k]), append(d.Logs, plain[i].Logs[k])
				}
			}
			d.Parent = w.chains[d.Chain].head.Hash
			w.chains[d.Chain].head = w.seal(d)
		}
		for _, d := range tangle {
			for k, log := range d.Logs {
				if log.Consumes != nil {
					d.Logs[k].From = sources[*log.Consumes].Hash
				}
			}
		}
	})
}
