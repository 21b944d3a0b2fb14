// Package world is the audit's own network: four rollups and a settlement
// chain, whose nodes serve standard Ethereum JSON-RPC. Its sequencers obey notices
// but never ask before they consume. They and the nodes misbehave on demand.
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
	ticksPerHeartbeat  = 16 // of a frozen world, well within the time after which a node counts as frozen
	finalityBlocks     = 4
	heldBackBlocks     = 5  // never posted yet, so that there is something to roll back
	maxDecoys          = 20 // of one rewind
)

// Source is the chain that consumes nothing, so no cascade comes back to it.
const Source = record.FirstChain

// chain is a sequencer's state.
type chain struct {
	head        *draft
	restUntil   uint64 // builds nothing before this tick
	rebuilding  bool   // its next block consumes nothing
	deaf        bool
	withholding bool
	shunned     bool // only its final blocks are consumed from
	detouring   bool // it rewinds by way of a sibling
	abandoned   bool
}

// World is the chains. Each change is one recorded moment, made under the lock that RPC takes.
type World struct {
	recorder *record.Recorder

	mu           sync.RWMutex
	random       *rand.Rand
	truth        *truth.Truth
	chains       map[record.ChainID]*chain
	nodes        map[record.Node]*node
	blocks       map[common.Hash]*draft
	built        []*draft       // since the last moment
	voided       common.Hash    // likewise
	contest      record.Contest // likewise
	final        *draft
	time         uint64 // the time of day of the present change, in seconds
	ticks        uint64
	frozen       bool
	frozenAt     uint64 // a tick
	unfinalizing bool
	decoys       []common.Hash // blocks that a chain left, or never had, for clients to ask about
}

// New makes the anchors.
func New(recorder *record.Recorder, seed uint64) *World {
	w := &World{
		recorder: recorder, random: rand.New(rand.NewPCG(seed, 1)), truth: truth.New(),
		chains: map[record.ChainID]*chain{}, blocks: map[common.Hash]*draft{}, time: uint64(time.Now().Unix()),
		nodes: map[record.Node]*node{},
	}
	for _, id := range record.AllNodes() {
		w.nodes[id] = &node{Node: id, subscribers: map[chan struct{}]bool{}}
	}
	for id := record.Settlement; id <= record.LastChain; id++ {
		anchor := &draft{Block: record.Block{Chain: id, Time: w.time}}
		w.emit(anchor)
		w.chains[id] = &chain{head: w.seal(anchor)}
	}
	w.final = w.chains[record.Settlement].head
	w.commit(false)
	return w
}

// Run builds blocks until the context ends.
func (w *World) Run(ctx context.Context) {
	for ticks := time.Tick(Tick); ctx.Err() == nil; <-ticks {
		w.change(w.tick)
	}
}

func (w *World) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.time = max(w.time, uint64(time.Now().Unix()))
	f()
	w.commit(false)
}

func (w *World) commit(obeying bool) {
	w.growForks()
	w.writeMoment(obeying)
	w.remindTrailing()
}

func (w *World) writeMoment(obeying bool) {
	m := record.Moment{At: w.recorder.Now(), Heads: map[record.ChainID]common.Hash{}, Final: w.final.Hash, Obeying: obeying}
	for _, d := range w.built {
		m.Built = append(m.Built, d.Block)
	}
	m.Voided, m.Contest = w.voided, w.contest
	w.built, w.voided, w.contest = nil, common.Hash{}, record.Contest{}
	for id, c := range w.chains {
		m.Heads[id] = c.head.Hash
		if c.abandoned {
			m.Abandoned = append(m.Abandoned, id)
		}
	}
	w.truth.Apply(m)
	m.Shown = w.show(m.At)
	w.recorder.Write(func(r *record.Record) { r.Moments = append(r.Moments, m) })
}

// tick builds a block on each chain. Seven in ten share their parent's timestamp.
func (w *World) tick() {
	w.ticks++
	if w.frozen {
		w.heartbeat()
		return
	}
	for _, id := range record.Chains {
		if c := w.chains[id]; w.ticks >= c.restUntil {
			c.head = w.seal(w.ordinary(c))
		}
	}
	if w.ticks%ticksPerSettlement == 0 {
		w.settle()
	}
}

// heartbeat gives a frozen world blocks that consume and post nothing. Notices wait for settlement's next block,
// and the nodes of a rollup that stood still would count as frozen.
func (w *World) heartbeat() {
	if w.ticks%ticksPerSettlement == 0 {
		w.extend(record.Settlement)
	}
	if (w.ticks-w.frozenAt)%ticksPerHeartbeat == 0 {
		for _, id := range record.Chains {
			w.extend(id)
		}
	}
}

func (w *World) extend(id record.ChainID) {
	c := w.chains[id]
	c.head = w.seal(w.plain(&c.head.Block, w.time))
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

// settle builds a settlement block, and finalizes an older one.
func (w *World) settle() {
	s := w.chains[record.Settlement]
	d := child(&s.head.Block, w.time)
	w.postAll(d, heldBackBlocks)
	if d.Number > w.final.Number+finalityBlocks && !w.unfinalizing {
		w.final = w.blocks[w.truth.Blocks[s.head.Hash].At(d.Number-finalityBlocks).Hash]
	}
	s.head = w.seal(d)
}

// postAll adds each chain's batch, from its settled head.
func (w *World) postAll(d *draft, heldBack uint64) {
	v := w.truth.Now()
	for _, id := range record.Chains {
		if w.chains[id].withholding || !v.Published.Covers(v.Settled[id]) {
			continue
		}
		var hashes []common.Hash
		for _, b := range v.Published[id].Above(v.Settled[id].Number) {
			if b.Number+heldBack <= v.Published[id].Number {
				hashes = append(hashes, b.Hash)
			}
		}
		if len(hashes) > 0 {
			d.post(&v.Settled[id].Block, hashes)
		}
	}
}

// Obey rewinds a chain as it is told, if the replaced block is still on its branch and it can get the one to build on.
func (w *World) Obey(id record.ChainID, r record.Rebuild) {
	if r.RebuildOn.Null() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	c, onto := w.chains[id], w.blocks[r.RebuildOn.Hash]
	if c == nil || c.deaf || onto == nil || onto.Unserved || !w.truth.Now().Published.Covers(w.truth.Blocks[r.FirstReplaced.Hash]) {
		return
	}
	w.leave(c, onto)
	c.rebuilding = true
	w.detour(c)
	w.commit(true)
}

// leave moves a head to another branch.
func (w *World) leave(c *chain, to *draft) {
	if old := w.truth.Blocks[c.head.Hash]; old != nil {
		for _, b := range old.Above(max(to.Number, old.Number-min(old.Number, maxDecoys))) {
			w.decoy(w.blocks[b.Hash])
		}
	}
	c.head = to
}

func (w *World) decoy(d *draft) {
	if d.Chain != record.Settlement {
		w.decoys = append(w.decoys, d.Hash)
	}
}

// Look runs f while nothing changes. Decoys are the blocks that chains left, have yet to publish, or never had, oldest first.
func (w *World) Look(f func(t *truth.Truth, decoys []common.Hash)) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f(w.truth, w.decoys)
}

// Block gives a block that has been built.
func (w *World) Block(hash common.Hash) *truth.Block {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.truth.Blocks[hash]
}

// Now gives the present truth.
func (w *World) Now() *truth.View {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.truth.Now()
}
