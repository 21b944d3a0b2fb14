// Package world is the audit's own network: four rollups and a settlement
// chain, served by standard Ethereum JSON-RPC. Its sequencers obey notices but
// never ask before they consume, and they misbehave on demand.
package world

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// Tick is every rollup's block time.
const Tick = 300 * time.Millisecond

const (
	ticksPerSettlement = 3
	finalityBlocks     = 4
	heldBackBlocks     = 5 // never posted yet, so that there is something to roll back
	genesisTime        = 1_700_000_000
)

// Source is the chain that consumes nothing, so no cascade comes back to it.
const Source = record.FirstChain

// chain is a sequencer's state.
type chain struct {
	head        *draft
	restUntil   uint64 // builds nothing before this timestamp
	rebuilding  bool   // its next block consumes nothing
	lag         uint64 // of its node, in blocks
	deaf        bool
	withholding bool
	shunned     bool // only its final blocks are consumed from
	lying       bool
	subscribers map[chan struct{}]bool
}

// World is the chains. Each change is one recorded moment, made under the lock that RPC takes.
type World struct {
	recorder *record.Recorder

	mu     sync.RWMutex
	random *rand.Rand
	truth  *truth.Truth
	chains map[record.ChainID]*chain
	blocks map[common.Hash]*draft
	built  []*draft // since the last moment
	final  *draft
	time   uint64
	frozen bool
	fallen []*truth.Block // blocks that a chain left, for clients to ask about
}

// New makes the anchors.
func New(recorder *record.Recorder, seed uint64) *World {
	w := &World{
		recorder: recorder, random: rand.New(rand.NewPCG(seed, 1)), truth: truth.New(),
		chains: map[record.ChainID]*chain{}, blocks: map[common.Hash]*draft{}, time: genesisTime,
	}
	for id := record.Settlement; id <= record.LastChain; id++ {
		anchor := &draft{Block: record.Block{Chain: id, Time: w.time}}
		w.emit(anchor)
		w.chains[id] = &chain{head: w.seal(anchor), subscribers: map[chan struct{}]bool{}}
	}
	w.final = w.chains[record.Settlement].head
	w.commit(false)
	return w
}

// Run builds blocks until the context ends.
func (w *World) Run(ctx context.Context) {
	for ticks := time.Tick(Tick); ctx.Err() == nil; <-ticks {
		w.change(func() {
			if !w.frozen {
				w.tick()
			}
		})
	}
}

func (w *World) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
	w.commit(false)
}

func (w *World) commit(obeying bool) {
	m := record.Moment{At: w.recorder.Now(), Heads: map[record.ChainID]common.Hash{}, Final: w.final.Hash, Obeying: obeying}
	for _, d := range w.built {
		m.Built = append(m.Built, d.Block)
	}
	w.built = nil
	for id, c := range w.chains {
		m.Heads[id] = c.head.Hash
		for wake := range c.subscribers {
			select {
			case wake <- struct{}{}:
			default:
			}
		}
	}
	w.truth.Apply(m)
	w.recorder.Write(func(r *record.Record) { r.Moments = append(r.Moments, m) })
}

func (w *World) tick() {
	w.time++
	for _, id := range record.Chains {
		if c := w.chains[id]; w.time >= c.restUntil {
			c.head = w.seal(w.ordinary(c))
		}
	}
	if w.time%ticksPerSettlement == 0 {
		w.settle()
	}
}

// ordinary drafts a block that consumes a few sound logs, most of them fresh.
func (w *World) ordinary(c *chain) *draft {
	d := w.plain(&c.head.Block, w.time)
	if d.Chain == Source || c.rebuilding {
		c.rebuilding = false
		return d
	}
	for range w.random.IntN(4) {
		from := record.Chains[w.random.IntN(len(record.Chains))]
		head := w.truth.Now().Level[record.CrossUnsafe][from]
		if from == d.Chain || w.chains[from].shunned {
			head = w.truth.Now().Level[record.Finalized][from]
		}
		source := head.At(head.Number - min(head.Number, w.random.Uint64N(4)))
		d.consume(source.Message(w.random.IntN(len(source.Logs))), source.Hash)
		w.emit(d)
	}
	return d
}

func (w *World) plain(parent *record.Block, time uint64) *draft {
	d := child(parent, time)
	for range 2 + w.random.IntN(4) {
		w.emit(d)
	}
	return d
}

// settle builds a settlement block with each chain's batch, from its settled head.
func (w *World) settle() {
	s, v := w.chains[record.Settlement], w.truth.Now()
	d := child(&s.head.Block, s.head.Time+1)
	for _, id := range record.Chains {
		if w.chains[id].withholding || !v.Published.Covers(v.Settled[id]) {
			continue
		}
		var hashes []common.Hash
		for _, b := range v.Published[id].Above(v.Settled[id].Number) {
			if b.Number+heldBackBlocks <= v.Published[id].Number {
				hashes = append(hashes, b.Hash)
			}
		}
		if len(hashes) > 0 {
			d.post(&v.Settled[id].Block, hashes)
		}
	}
	if d.Number > w.final.Number+finalityBlocks {
		w.final = w.blocks[v.Published[record.Settlement].At(d.Number-finalityBlocks).Hash]
	}
	s.head = w.seal(d)
}

// Obey rewinds a chain as it is told, if the replaced block is still on its branch.
func (w *World) Obey(id record.ChainID, r record.Rebuild) {
	if r.RebuildOn.Null() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	c, onto := w.chains[id], w.blocks[r.RebuildOn.Hash]
	if c == nil || c.deaf || onto == nil || !w.truth.Now().Published.Covers(w.truth.Blocks[r.FirstReplaced.Hash]) {
		return
	}
	w.leave(c, onto)
	c.rebuilding = true
	w.commit(true)
}

// leave moves a head to another branch.
func (w *World) leave(c *chain, to *draft) {
	if old := w.truth.Blocks[c.head.Hash]; old != nil {
		w.fallen = append(w.fallen, old.Above(to.Number)...)
	}
	c.head = to
}

// Look runs f while nothing changes. Fallen has the blocks that chains left, oldest first.
func (w *World) Look(f func(t *truth.Truth, fallen []*truth.Block)) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f(w.truth, w.fallen)
}

// Now gives the present truth.
func (w *World) Now() *truth.View {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.truth.Now()
}
